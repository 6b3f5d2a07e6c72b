package detect

import (
	"time"

	"example.com/levee/internal/proto/roster"
)

// A relay that is short of budget refuses repeats, which are resends and couriers' reports, and still
// carries first sendings. That is just what a dropper seems to do, so the relay says that it is
// shedding, and repeats then count in no test. Its word cannot be checked, and is taken for the whole
// subregion, since a loss is charged to those who had the sending earlier too. A liar gains little
// time by it: the first sendings of alarming readings always count.

// shedFor is how long that word holds.
const shedFor = time.Minute

// sheds reports whether repeats sent at t are left out. So are all that are still being judged when
// the word comes, since it can be a period behind the refusals.
func (s *subregion) sheds(t roster.Time) bool { return t < s.shedUntil }

// takeShedding takes the word of a sensor in the subregion that it was shedding at the given time.
func (d *Detector) takeShedding(s *subregion, at roster.Time) {
	if !s.sheds(at) {
		for _, r := range d.traces {
			r.changed = r.changed || r.home == s
		}
	}
	s.shedUntil = max(s.shedUntil, at.Add(shedFor))
}
