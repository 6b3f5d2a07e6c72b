package control

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

func TestNoPartIsVouchedForUntilAFreshReportFitsTheClock(t *testing.T) {
	r := newRig(t)
	r.allReport(50)
	r.audit()
	r.checkClock(r.now(), 0)
	for _, want := range []api.Label{api.Unavailable, api.Complete} {
		pending := r.Begin(r.now(), r.pressure(50, 50), func() {})
		if r.replied(0, 1, 2); pending.Answer().Label != want {
			t.Errorf("it is %s, not %s", pending.Answer().Label, want)
		}
		r.at(r.now())
	}
}

func TestClientsAreCalledOnlyAfterAWaitForAFreshReport(t *testing.T) {
	for name, waits := range map[string]func(*rig) bool{
		"a start": func(r *rig) bool { r.startup.checkReady(); return !r.Ready() },
		"a cut":   func(r *rig) bool { r.startup.watchIsolation(); return r.Rejoining() },
	} {
		r := starting(t, -1)
		for _, sub := range r.layout.ownedSubregions() {
			r.auditedTo(sub, roster.Never)
		}
		began := r.now()
		r.startup.cutOffAt = began
		r.startup.rejoining.Store(true)
		for r.checkClock(began, 0); waits(r) && r.now().Sub(began) < time.Minute; {
			r.checkClock(r.now().Add(time.Second), 0)
		}
		if waited := r.now().Sub(began); waited != witnessWait {
			t.Errorf("after %s it waits %v", name, waited)
		}
	}
}

func TestStorageIsToldOnlyATimeThatAFreshReportFits(t *testing.T) {
	for _, heard := range []bool{false, true} {
		r := newRig(t)
		if r.checkClock(r.now(), 0); heard {
			r.at(r.now())
		}
		if r.probes.probe(r.primary); (r.sent[0].Probe.Now != 0) != heard {
			t.Errorf("with a sensor heard: %v, the probe has the time %v", heard, r.sent[0].Probe.Now)
		}
	}
}
