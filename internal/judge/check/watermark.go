package check

import "example.com/levee/api"

// keepsUp checks that nothing has held the watermark back beyond lag. now is
// what the clock may have read that set it.
func (j *judge) keepsUp(a *asked, now interval) {
	if lag := millis(j.history.options.Lag); lag > 0 && a.answer.Watermark < now.from-lag-1 {
		j.breach(watermarkKeepsUp, a.received, "sent at %v: %v", a.flight.from, a)
	}
}

// notHasty checks that a gap is not there only because the watermark moved up too far.
func (j *judge) notHasty(p *part, s *sensor, g *api.Gap) {
	// An order or a second version may come to light just after the watermark is set.
	ordinary := s.captured == 0 && s.orders.revoked == 0 && len(s.orders.retired)+len(s.orders.enrolled) == 0
	if lag := millis(j.history.options.Lag); lag > 0 && ordinary && !p.unsent && p.healthy && g.To > j.history.controlClock(p.asked).to-lag {
		j.broke(watermarkKeepsUp, p, "%v is newer than lag", gapText{g})
	}
}
