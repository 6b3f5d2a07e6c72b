package control

import (
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/proto/roster"
)

// The time is agreed for so many periods after most sensors have reported.
const recentPeriods, expiryCause = 3, "expiry"

func keepsFiveMinutes(c *roster.Config) { c.Retention, c.SealAfter = 5*time.Minute, time.Minute }

func TestAgreementOnTheTimeLapsesWithEitherOfItsWitnesses(t *testing.T) {
	const recent = recentPeriods*10*time.Second + 18*time.Second
	for name, tc := range map[string]struct {
		change       func(*rig)
		agreed, told bool
	}{
		"nothing changes":            {func(*rig) {}, true, false},
		"the reports are just fresh": {func(r *rig) { r.at(r.ledger.Reported().Add(recent)) }, true, false},
		"the reports are stale":      {func(r *rig) { r.at(r.ledger.Reported().Add(recent + 1)) }, false, true},
		"the clock is wrong":         {func(r *rig) { r.setClock(r.now(), time.Hour) }, false, false},
		"it has just been held up":   {func(r *rig) { r.after(time.Minute); r.startup.blindAt = r.now() }, false, false},
		"it has just started":        {func(r *rig) { r.after(time.Minute); r.startup.began = r.steady().Add(-recentPeriods * r.Plan.Period) }, false, false},
		"nothing is due to expire":   {func(r *rig) { r.after(time.Minute); r.Plan.Retention = r.now().Sub(r.Plan.Start) }, false, false},
	} {
		r := newRig(t, keepsFiveMinutes)
		r.allReport(59)
		r.history.WatchAgreement()
		tc.change(r)
		r.history.WatchAgreement()
		agreed, told := r.history.Agreed() != 0, r.layout.keeper().alarms.Standing(api.Clock, expiryCause) != nil
		if agreed != tc.agreed || told != tc.told {
			t.Errorf("%s: agreed %v, alarm %v", name, agreed, told)
		}
	}
}

func TestAWideOutageHoldsBackNoAlarmForReadingsThatCannotExpire(t *testing.T) {
	r := newRig(t, keepsFiveMinutes)
	r.allReport(59)
	toldAfter := func(d time.Duration) bool {
		r.after(d)
		r.history.WatchAgreement()
		return r.layout.keeper().alarms.Standing(api.Clock, expiryCause) != nil
	}
	for _, s := range []int{1, 2} {
		r.office.Raise(r.layout.subregion(s).view, alarm.Finding{Kind: api.NodeDown})
	}
	if toldAfter(0) || r.history.Agreed() == 0 {
		t.Fatal("the reports are recent, and confirm no time")
	}
	if !toldAfter(2*time.Minute) || r.history.Agreed() != 0 {
		t.Error("no alarm in the outage")
	}
	if r.office.End(r.layout.subregion(2).view, api.NodeDown, ""); !toldAfter(2 * time.Minute) {
		t.Error("no alarm with one node of five down")
	}
}

// Until it has caught up, a process knows neither what most sensors say nor all the orders.
func TestAProcessThatHasNotCaughtUpDeletesNothing(t *testing.T) {
	r := newRig(t, keepsFiveMinutes)
	r.allReport(59)
	r.startup.ready.Store(false)
	if r.history.WatchAgreement(); r.history.Agreed() != 0 {
		t.Error("it agrees on the time")
	}
	if r.history.Expire(r.sub.view, r.now()); r.ledger.Floor() != 0 {
		t.Error("its ledger expires")
	}
}

func TestNoHorizonIsSignedBeforeAnythingIsDue(t *testing.T) {
	r := newRig(t, keepsFiveMinutes)
	for _, agreed := range []roster.Time{0, r.Plan.PeriodStart(31)} {
		if r.history.Expire(r.sub.view, agreed); len(r.sent) > 0 {
			t.Fatalf("it sends %+v", r.sent[0].Message)
		}
	}
}

func TestABatchExpiresOnlyOnceItIsRipeHoweverOftenThatIsAsked(t *testing.T) {
	r := newRig(t, keepsFiveMinutes)
	logged, head := r.now(), r.log(readingOf(21, 0)).Head
	for ; !r.sub.data.Expired(head); r.after(heartbeat) {
		agreed := r.now().Add(9 * r.now().Sub(logged)) // a new period each time
		if r.history.Expire(r.sub.view, agreed); r.now().Sub(logged) > 2*ripeAfter {
			t.Fatal("it does not expire")
		}
	}
	if held := r.now().Sub(logged); held <= ripeAfter {
		t.Errorf("it expired after %v", held)
	}
}

func TestNoOutageExcusesALackOfAgreementForGood(t *testing.T) {
	for dead, lasting := range map[int]time.Duration{1: time.Hour, 2: 25 * time.Hour} {
		r := newRig(t, keepsFiveMinutes, func(c *roster.Config) { c.Sensors = c.Sensors[:3] })
		r.allReport(59)
		for s := range dead {
			r.office.Raise(r.layout.subregion(s).view, alarm.Finding{Kind: api.NodeDown})
		}
		r.after(lasting)
		if r.history.WatchAgreement(); r.layout.keeper().alarms.Standing(api.Clock, expiryCause) == nil {
			t.Errorf("no alarm after %v, with %d nodes of three down", lasting, dead)
		}
	}
}

func TestAnIsolatedProcessLeavesExpiryToAReplicaThatHasTheNodes(t *testing.T) {
	for nodes, told := range map[byte]bool{0b00011: true, 0b00111: false} {
		r := newRig(t, keepsFiveMinutes, func(c *roster.Config) { c.Replicas = 2 })
		r.allReport(59)
		r.after(2 * time.Minute)
		r.probes.isolated.Store(true)
		r.startup.watchIsolation()
		twin := r.peers.all[0]
		twin.heardAt, twin.last.Nodes = r.steady(), []byte{nodes}
		if r.history.WatchAgreement(); r.startup.Settled() || told != (r.layout.keeper().alarms.Standing(api.Clock, expiryCause) != nil) {
			t.Errorf("the twin reaches the nodes %05b, and an alarm is wanted: %v", nodes, told)
		}
	}
}

func TestAProcessThatMayBeCutOffDoesNotSpeakForItsReplica(t *testing.T) {
	r := newRig(t, keepsFiveMinutes, func(c *roster.Config) { c.Replicas = 2 })
	r.allReport(59)
	r.probes.isolated.Store(true)
	toldAfter := func(d time.Duration) *alarm.Episode {
		r.at(r.ledger.Reported().Add(d))
		r.startup.watchIsolation()
		r.history.WatchAgreement()
		return r.layout.keeper().alarms.Standing(api.Clock, expiryCause)
	}
	if e := toldAfter(110 * time.Second); e != nil {
		t.Errorf("a short cut raises %q", e.LastRaise(expiryCause).Reason)
	}
	if e := toldAfter(2 * time.Minute); e == nil || !strings.Contains(e.LastRaise(expiryCause).Reason, "may be the one that is cut off") {
		t.Errorf("a long cut raises %+v", e)
	}
}
