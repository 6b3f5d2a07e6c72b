package roster

import "time"

// relayingTime is what one report costs the busiest relays in a storm, with its repeats and its receipt.
const relayingTime = 25 * time.Millisecond

// DetourLoad returns how many transmit budgets the sensors beside a backup's node need, if it stands in for primary s. They carry half of
// their own subregion, and all of any in between. Of s they carry half if its other backup takes the rest, and otherwise all.
func (d Density) DetourLoad(s, backup int, shared bool) float64 {
	p := d.Plan
	if p.TransmitBudget <= 0 {
		return 0
	}
	reports := -float64(d.In(backup)) / 2
	for n := range (Span{min(s, backup), max(s, backup)}).All {
		reports += float64(d.In(n))
	}
	if shared {
		reports -= float64(d.In(s)) / 2
	}
	relays := float64(max(1, d.In(backup))) * min(1, p.Range/p.Length)
	return reports / relays * relayingTime.Seconds() / (p.Period.Seconds() * p.TransmitBudget)
}
