package control

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/control/catalog"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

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
		r.expirer.watchAgreement()
		tc.change(r)
		r.expirer.watchAgreement()
		agreed, told := r.expirer.agreement.time != 0, r.layout.keeper().alarms.Standing(api.Clock, expiryCause) != nil
		if agreed != tc.agreed || told != tc.told {
			t.Errorf("%s: agreed %v, alarm %v", name, agreed, told)
		}
	}
}

func TestOnlyAWideOutageExcusesALackOfAgreementAndNotForLongAfterIt(t *testing.T) {
	r := newRig(t, keepsFiveMinutes)
	r.allReport(59)
	toldAfter := func(d time.Duration) bool {
		r.after(d)
		r.expirer.watchAgreement()
		return r.layout.keeper().alarms.Standing(api.Clock, expiryCause) != nil
	}
	for _, s := range []int{1, 2} {
		r.office.raise(r.layout.subregion(s), alarm.Finding{Kind: api.NodeDown})
	}
	if toldAfter(time.Hour) {
		t.Fatal("an alarm in the outage")
	}
	if r.office.end(r.layout.subregion(2), api.NodeDown, ""); toldAfter(time.Minute) {
		t.Fatal("an alarm before the sensors could report")
	}
	if !toldAfter(time.Minute) {
		t.Error("no alarm with one node of five down")
	}
}

// Until it has caught up, a process knows neither what most sensors say nor all the orders.
func TestAProcessThatHasNotCaughtUpDeletesNothing(t *testing.T) {
	r := newRig(t, keepsFiveMinutes)
	r.allReport(59)
	r.startup.ready.Store(false)
	if r.expirer.watchAgreement(); r.expirer.agreement.time != 0 {
		t.Error("it agrees on the time")
	}
	r.expirer.agreement.time = r.now()
	if r.expirer.expire(r.sub); r.ledger.Floor() != 0 {
		t.Error("its ledger expires")
	}
}

func TestNoHorizonIsSignedBeforeAnythingIsDue(t *testing.T) {
	r := newRig(t, keepsFiveMinutes)
	for _, r.expirer.agreement.time = range []roster.Time{0, r.Plan.PeriodStart(31)} {
		if r.expirer.expire(r.sub); len(r.sent) > 0 {
			t.Fatalf("it sends %+v", r.sent[0].Message)
		}
	}
}

func TestABatchExpiresOnlyOnceItIsRipeHoweverOftenThatIsAsked(t *testing.T) {
	r := newRig(t, keepsFiveMinutes)
	logged, head := r.now(), r.log(readingOf(21, 0)).Head
	for ; !r.sub.data.Expired(head); r.after(heartbeat) {
		r.expirer.agreement.time = r.now().Add(9 * r.now().Sub(logged)) // a new period each time
		if r.expirer.expire(r.sub); r.now().Sub(logged) > 2*ripeAfter {
			t.Fatal("it does not expire")
		}
	}
	if held := r.now().Sub(logged); held <= ripeAfter {
		t.Errorf("it expired after %v", held)
	}
}

func TestALongLogExpiresInStepsUpToWhatIsNeeded(t *testing.T) {
	r := newRig(t, keepsFiveMinutes)
	for range 3 {
		r.logIn(2, make([]byte, expiryBytes))
	}
	absurd := r.log(readingOf(21, r.ledger.Ceiling(r.now())+1))
	r.log(readingOf(21, r.ledger.Ceiling(r.now())))
	r.expirer.agreement.time, r.sub.expiry.ripening = r.now(), r.sub.data.Vector()
	for range 5 {
		r.expirer.expire(r.sub)
	}
	if horizon, _ := r.sub.data.Horizon(); horizon.Floor.Of(live) != absurd.Head {
		t.Errorf("the floor is at %d", horizon.Floor.Of(live).Seq)
	}
}

func TestOnlyTheEntriesOfExpiredSegmentsLeaveTheOfficeLog(t *testing.T) {
	r := newRig(t)
	file := func(chain signedlog.Incarnation, filed record) signedlog.Head {
		return r.sub.office.Append(r.Authority.Signer(), chain, [][]byte{codec.Encode(filed)}).Head
	}
	entry := func(last roster.Period) record {
		return record{Segment: &catalog.Entry{ID: segment.ID{Interval: segment.Interval{Subregion: 2, Last: last}}}}
	}
	old, current, action := file(1, entry(9)), file(1, entry(10)), file(2, record{Action: &api.Action{}})
	r.expirer.expireEntries(r.sub, 10)
	if log := r.sub.office; !log.Expired(old) || log.Expired(current) || log.Expired(action) {
		t.Errorf("expired: %v, %v and %v", log.Expired(old), log.Expired(current), log.Expired(action))
	}
}
