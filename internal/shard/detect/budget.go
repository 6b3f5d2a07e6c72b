package detect

import "time"

// The bound on false alarms.
//
// Each test is a sequential likelihood-ratio test, written as a bet (an e-process). It puts a
// small stake on a hypothesis, multiplies that by the likelihood ratio of each observation,
// and raises the alarm when the result, its wealth, reaches 1. If all nodes are honest, wealth
// does not grow on average. So by Ville's inequality the expected number of false alarms is at
// most the sum of the stakes.
//
// All stakes come out of an allowance of FalseAlarmsADay. The bound therefore holds however
// long the detector runs, and however many readings a flood brings. A test may choose when to
// stake, provided that it does not look at the outcome on which it bets.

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

// budget is allowance that has been saved and not yet staked. It is measured in the time that
// it takes to save, and starts full, at saveFor.
type budget struct {
	// Spent is how far the budget is from full.
	Spent time.Duration
}

func (p *budget) save(d time.Duration)  { p.Spent = max(0, p.Spent-d) }
func (p *budget) spend(d time.Duration) { p.Spent += d }

// share returns a fraction of what the budget holds.
func (p *budget) share(of float64) time.Duration {
	return time.Duration(of * float64(max(0, saveFor-p.Spent)))
}
