package detect

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// hold has the relays keep each alarming reading for the given time.
func (l *levee) hold(d time.Duration, relays ...roster.SensorID) {
	l.delay = func(relay roster.SensorID, r *report.Report) time.Duration {
		if !r.Alarming(l.plan) || !slices.Contains(relays, relay) {
			return 0
		}
		l.dropped++
		return d
	}
}

func TestARelayThatHoldsAlarmingReadingsIsNamedLikeOneThatDropsThem(t *testing.T) {
	for _, held := range []time.Duration{2 * time.Second, 10 * time.Second} {
		l := newLevee(t, 1)
		l.run(3 * time.Minute)
		l.hold(held, relay0)
		l.run(40 * time.Minute)
		if got := l.named(); !slices.Equal(got, []string{"sensor 380"}) || l.droppedAtAlarm > 25 {
			t.Errorf("held for %v: named %v, with the first alarm at hold %d", held, got, l.droppedAtAlarm)
		}
	}
}

func TestHoldingIsFoundWithoutNotes(t *testing.T) {
	l := newLevee(t, 1)
	l.loss, l.edit = 0.01, func(r *report.Report) { r.Trail.Notes = nil }
	l.run(3 * time.Minute)
	l.hold(2*time.Second, relay0, relay0+1, relay0+2, relay0+3)
	if l.run(10 * time.Minute); len(l.alarms()) == 0 || l.droppedAtAlarm > 25 {
		t.Errorf("%d alarms, the first at hold %d", len(l.alarms()), l.droppedAtAlarm)
	}
}

// Every receipt is late, so every sensor resends.
func TestDelayAfterStorageHasHeardAReadingCountsAgainstNobody(t *testing.T) {
	l := newLevee(t, 1)
	l.loss, l.alarming = 0.01, 0.5
	var unread []*report.Report
	read := l.deliver
	l.deliver = func(r *report.Report) {
		resend := *r
		resend.Attempt++
		resend.Trail.Notes = nil
		unread = append(unread, r, &resend)
	}
	for range 200 {
		l.run(time.Duration(1+l.random.IntN(10)) * time.Second)
		for _, r := range unread {
			read(r)
		}
		unread = nil
	}
	l.wantQuiet(t)
	if got := (desk{l, t}).counted()[alarming]; got.Lost > got.Sent/20 {
		t.Errorf("%d of %d alarming readings count as lost", got.Lost, got.Sent)
	}
}

// Sensors whose clocks are slow look late, but get their receipts in time.
func TestAlarmingReadingsThatOnlySeemLateAccuseNobody(t *testing.T) {
	l := newLevee(t, 1)
	l.loss = 0.01
	var behind []*report.Report
	read := l.deliver
	l.deliver = func(r *report.Report) {
		if r.Alarming(l.plan) {
			behind = append(behind, r)
			return
		}
		for read(r); len(behind) > 0 && l.plan.TimeOf(r.Slot).Sub(l.plan.TimeOf(behind[0].Slot)) > 2*time.Second; behind = behind[1:] {
			read(behind[0])
		}
	}
	l.run(20 * time.Minute)
	l.wantQuiet(t)
}

func TestWhatIsLate(t *testing.T) {
	const beside, farthest = 128, 0
	for name, c := range map[string]struct {
		x uint8
		// newer is how much newer the readings are that the log has first.
		newer []time.Duration
		late  bool
	}{
		"from beside the node":            {beside, []time.Duration{600 * time.Millisecond, 700 * time.Millisecond}, true},
		"as long from far away":           {farthest, []time.Duration{600 * time.Millisecond, 700 * time.Millisecond}, false},
		"longer from far away":            {farthest, []time.Duration{1200 * time.Millisecond, 1100 * time.Millisecond}, true},
		"after one that is ahead of time": {beside, []time.Duration{3 * time.Second, 0, 3 * time.Second}, false},
	} {
		k, r := newDesk(t), reading(gauge, 0, true, 0)
		r.X = c.x
		for _, by := range c.newer {
			k.sub().clock.note(k.plan.TimeOf(r.Slot).Add(by))
		}
		if got := k.detector.timingOf(k.sub(), &r.Header, k.plan.TimeOf(r.Slot)) == late; got != c.late {
			t.Errorf("%s: late is %v", name, got)
		}
	}
}

func TestALateFirstSendingCountsOnceItsSensorHasResent(t *testing.T) {
	const resend = notYet
	for _, c := range []struct {
		arrivals []timing
		lost     int
	}{
		{[]timing{late}, 0},
		{[]timing{late, resend}, 1},
		{[]timing{resend, late}, 1},
		{[]timing{late, late, resend}, 1},
		{[]timing{inTime, resend, late}, 0},
	} {
		k := newDesk(t)
		k.take(reading(gauge, 0, false, 0))
		for _, arrival := range c.arrivals {
			r := reading(gauge, 1, true, 0)
			switch arrival {
			case late:
				k.sub().clock.second = k.plan.TimeOf(r.Slot).Add(2 * time.Second)
			case resend:
				r.Attempt = 1
			}
			k.take(r)
		}
		if got := k.counted()[alarming]; got != (sample{1, c.lost}) {
			t.Errorf("%v: counted %+v", c.arrivals, got)
		}
	}
}

func TestALateCourierCountsOnlyIfItsStartIsKnown(t *testing.T) {
	for name, c := range map[string]struct {
		readingResent, courierResent bool
		lost                         int
	}{
		"held":                          {false, true, 1},
		"answered in time":              {false, false, 0},
		"perhaps asked in a later plea": {true, true, 0},
	} {
		k, r := newDesk(t), reading(gauge, 1, true, 0)
		k.take(r)
		if c.readingResent {
			k.take(reading(gauge, 1, true, 1))
		}
		k.sub().clock.second = k.plan.TimeOf(r.Slot).Add(2 * time.Second)
		carried := reading(gauge+1, 0, false, 0)
		carried.HasReading = false
		k.take(carried, r)
		if carried.Attempt = 1; c.courierResent {
			k.take(carried, r)
		}
		k.after(time.Second)
		if got := k.counted()[courier]; got != (sample{1, c.lost}) {
			t.Errorf("%s: counted %+v", name, got)
		}
	}
}

func TestALateCourierIsEvidenceButNamesNobody(t *testing.T) {
	k := newDesk(t)
	held := &reportTrace{traceID: traceID{courier: true}, home: k.sub(), arrived: 3, made: 2, loss: 0.02}
	held.courierReports = []courierReport{{first: sending{lost: true}, timing: late}}
	var trials []*trial
	for n := range 20 {
		trial := lostAt(7, n)
		trial.Courier = true
		trial.Parts[0] = k.detector.part(held, handoff{from: trial.Origin, to: 7})
		trials = append(trials, trial)
	}
	if !trials[0].Parts[0].Failed || k.detector.part(held, handoff{from: 7, toPrimary: true}).Failed {
		t.Error("the delay must count for the relays on its way, and not for the primary")
	}
	if suspects := blame(trials); len(suspects) > 0 {
		t.Errorf("blamed %v", suspects)
	}
}

func TestABacklogThatANewChainHasPassedIsNotLate(t *testing.T) {
	k := newDesk(t)
	old := signedlog.Incarnation(1)
	k.detector.BeginBatch(watched, old)
	k.take(reading(gauge, 0, false, 0))
	k.detector.BeginBatch(watched, old.Next())
	k.take(reading(gauge+2, 2, false, 0))
	k.take(reading(gauge+4, 2, false, 0))
	k.detector.BeginBatch(watched, old)
	k.take(reading(gauge, 1, true, 0))
	k.take(reading(gauge, 1, true, 1))
	if got := k.counted()[alarming]; got != (sample{1, 0}) {
		t.Errorf("counted %+v", got)
	}
}
