package detect

import "time"

// The bound on false alarms.
//
// Every test is a gambler. It stakes a little on a hypothesis, multiplies that
// by the likelihood ratio of each thing that happens, and raises the alarm if it
// comes to hold 1. Against honest luck no such bet is better than fair, so by
// Ville's inequality the false alarms are on average no more than the stakes.
// All the stakes come out of an allowance of FalseAlarmsADay, so the bound holds
// however long the detector watches, and however many readings a flood brings.
// When to stake is free, so long as the choice does not look at what is bet on.

// FalseAlarmsADay is the allowance of a network of fullNetwork subregions or
// more. A smaller one gets less in proportion.
const (
	FalseAlarmsADay = 1
	fullNetwork     = 200
)

// allowance is a rate of false alarms, in alarms a second.
type allowance float64

func (a allowance) over(d time.Duration) float64 { return float64(a) * d.Seconds() }

// saveFor is how much of its allowance a budget can hold.
const saveFor = 2 * time.Hour

// budget is allowance that has been saved, and not yet staked. It begins full.
type budget struct {
	// Spent is what it lacks, as time in which to save that again.
	Spent time.Duration
}

func (p *budget) save(d time.Duration)  { p.Spent = max(0, p.Spent-d) }
func (p *budget) spend(d time.Duration) { p.Spent += d }

// share returns so much of what the budget holds, as time.
func (p *budget) share(of float64) time.Duration {
	return time.Duration(of * float64(max(0, saveFor-p.Spent)))
}
