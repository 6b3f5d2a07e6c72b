package detect

import (
	"time"

	"example.com/levee/internal/proto/roster"
)

// A captured primary can feign a moment's trouble around its drops, and the tests then pass over them. But real trouble takes
// readings whatever they say. So one more comparison passes over nothing. It accuses nobody, since nothing bounds honest luck in trouble.

// unexcused is that comparison, and the start of its next round.
type unexcused struct {
	bets comparisons
	next roster.Time
	// wonAt is when its bets last won.
	wonAt roster.Time
}

// compareUnexcused leaves out couriers' reports, which a node that is cut off does not log.
func (d *Detector) compareUnexcused(now roster.Time, s *subregion) {
	u := &s.unexcused
	u.next = max(min(u.next, cellAfter(now)), cellAfter(max(d.began, s.dismissed, s.logged.Add(-traceFor))))
	for wait := min(d.plan.Period, time.Minute) + cellSettle; u.next.Add(cellTime+wait) <= s.logged; u.next = u.next.Add(cellTime) {
		u.bets[0].play(contrasts[0].round(d.plan, &s.census, u.next), d.income)
		if wealth, _, _ := u.bets.best(); wealth >= 1 {
			u.bets.dismiss(roster.Never)
			u.wonAt = now
		}
	}
}

// Excused reports whether the last review has found that an owned subregion loses too many
// alarming readings, but only by counting what its storage node's trouble excuses.
func (d *Detector) Excused(index int) bool {
	s := d.subregion(index)
	return s.unexcused.wonAt != 0 && s.unexcused.wonAt == d.asked && s.toldAt == 0
}
