package routing

import "testing"

func TestASensorThatStraysFromItsCourseSaysSoWhileHopsFail(t *testing.T) {
	for name, c := range map[string]struct {
		topSpeed, strays float64
		fails            bool
		beacons          int
	}{
		"strayed":      {5, 14, true, 1},
		"on course":    {5, 2, true, 0},
		"hops succeed": {5, 14, false, 0},
		"slow":         {1.5, 14, true, 0},
	} {
		r := newRelay(t)
		r.plan.TopSpeed = c.topSpeed
		r.Broadcast(r.now, Beacon{})
		r.sent, r.x = nil, r.x+c.strays
		if c.fails {
			r.faded.add(r.now, 1)
		}
		for end := r.now.Add(r.plan.Period); r.Due() < end; {
			r.Wake(r.Due())
		}
		if len(r.sent) != c.beacons {
			t.Errorf("%s: %d beacons, want %d", name, len(r.sent), c.beacons)
		}
	}
}
