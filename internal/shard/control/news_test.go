package control

import "testing"

// Servers that start together may share a wrong time. An id or an arrival with such a date would hide a backlog from a stream that resumes.
func TestNoArrivalIsDatedUntilAFreshReportFitsTheClock(t *testing.T) {
	r := newRig(t)
	r.checkClock(r.now(), 0)
	if r.dateArrivals(); r.Level().At != 0 || r.Arrivals().Begun() {
		t.Errorf("by the servers' word alone, arrivals are dated %v", r.Level().At)
	}
	r.at(r.now())
	if r.dateArrivals(); r.Level().At != r.now().Stamp() {
		t.Errorf("after a fresh report at %v, arrivals are dated %v", r.now(), r.Level().At)
	}
}
