package danger

import "example.com/levee/internal/proto/roster"

// Discount changes some readings to calm ones, so that the rule can be tried on what the others show.
// To leave them out instead would swell the others' share.
func (r *Rule) Discount(readings []Reading, which func(Reading) bool) {
	calm := roster.Range{Min: roster.MinValue, Max: roster.MinValue}
	if r.Below != nil {
		calm = roster.Range{Min: roster.MaxValue, Max: roster.MaxValue}
	}
	for i := range readings {
		if which(readings[i]) {
			readings[i].Value = calm
		}
	}
}

// HalfMet reports whether twice as many readings beyond the limit would meet the rule.
func (r *Rule) HalfMet(readings []Reading) bool {
	return r.anywhere(readings, func(here, _ tally) bool { return r.enough(2*here.beyond, here.all()) })
}
