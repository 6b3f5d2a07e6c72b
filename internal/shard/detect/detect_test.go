package detect

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

func (l *levee) capture(relays ...roster.SensorID) {
	l.drops = func(relay roster.SensorID, r *report.Report) bool {
		return r.Alarming(l.plan) && slices.Contains(relays, relay)
	}
}

func TestDropperIsNamedInOneAlarmThatCloses(t *testing.T) {
	l := newLevee(t, 1)
	l.run(3 * time.Minute)
	began := l.now
	l.capture(relay0)
	l.run(40 * time.Minute)
	l.drops = nil
	stopped := len(l.findings)
	l.run(quietFor + 2*time.Minute)

	alarms := l.alarms()
	if len(alarms) == 0 || l.droppedAtAlarm > 25 {
		t.Fatalf("%d alarms, the first at drop %d", len(alarms), l.droppedAtAlarm)
	}
	for _, f := range alarms {
		if f.Subregion != watched || !slices.Equal(f.Suspects, []message.Name{"sensor 380"}) || f.Weights["sensor 380"] < 0.9 || !strings.Contains(f.Reason, "sensor 380") {
			t.Errorf("wrong finding: %+v", f)
		}
	}
	if since := alarms[0].Since.Sub(began); since.Abs() > 3*time.Minute {
		t.Errorf("the attack is dated %v from its start", since)
	}
	opened := slices.IndexFunc(l.findings, func(f Finding) bool { return !f.Over })
	if closed := opened + slices.IndexFunc(l.findings[opened:], func(f Finding) bool { return f.Over }); closed < stopped || closed != len(l.findings)-1 {
		t.Errorf("of %d findings, %d came during the attack, and number %d closed it", len(l.findings), stopped, closed)
	}
}

func TestAClearedAlarmNeedsNewEvidence(t *testing.T) {
	l := newLevee(t, 1)
	l.run(3 * time.Minute)
	l.capture(relay0)
	l.run(40 * time.Minute)
	l.drops = nil
	l.run(2 * time.Minute)
	l.detector.Dismiss(watched, l.now)
	l.findings, l.loss = nil, 0.3
	l.run(5 * time.Minute)
	l.wantQuiet(t)

	l.capture(relay0)
	if l.run(40 * time.Minute); len(l.alarms()) == 0 {
		t.Error("a second attack raised no alarm")
	}
}

func TestRelaysThatShareTheWorkAreFoundTogether(t *testing.T) {
	l := newLevee(t, 2)
	l.loss, l.twoHops = 0.01, true
	l.run(2 * time.Minute)
	l.capture(relay0, relay0+1, relay0+2)
	l.run(15 * time.Minute)
	alarms := l.alarms()
	if len(alarms) == 0 {
		t.Fatal("no alarm")
	}
	if got := slices.Sorted(slices.Values(alarms[len(alarms)-1].Suspects)); !slices.Equal(got, []message.Name{"sensor 380", "sensor 381", "sensor 382"}) {
		t.Errorf("suspects %v", got)
	}
}

func TestAnAccompliceCannotClearADropper(t *testing.T) {
	const accomplice = first + 2
	l := newLevee(t, 14)
	l.twoHops = true
	var arrived []report.Note
	deliver := l.deliver
	l.deliver = func(r *report.Report) {
		if deliver(r); r.Alarming(l.plan) && len(arrived) < report.MaxNotes {
			arrived = append(arrived, report.Note{Slot: r.Slot, Attempt: r.Attempt, To: relay0})
		}
	}
	l.edit = func(r *report.Report) {
		if r.Sensor == accomplice {
			r.Trail.Notes, arrived = arrived, nil
		}
	}
	l.capture(relay0)
	l.run(30 * time.Minute)
	alarms := l.alarms()
	if !slices.Contains(l.named(), "sensor 380") || !strings.Contains(alarms[0].Reason, "sensor 202") {
		t.Errorf("after %d drops: %+v", l.dropped, alarms)
	}
}

func TestWeatherRaisesNoAlarm(t *testing.T) {
	l := newLevee(t, 3)
	l.alarming = 0.5
	for _, loss := range []float64{0.01, 0.6, 0.12, 0.9, 0.05, 0.4} {
		l.loss = loss
		l.run(5 * time.Minute)
	}
	// One end of the subregion loses every first sending, whatever its value.
	l.loss, l.drops = 0.01, func(_ roster.SensorID, r *report.Report) bool { return r.X < 96 && r.Attempt == 0 }
	l.run(10 * time.Minute)
	l.wantQuiet(t)
}

// Relays that lead into a jam lose all that they carry for a while.
func TestAJamInAFloodRaisesNoAlarm(t *testing.T) {
	l := newLevee(t, 15)
	l.loss, l.alarming = 0.01, 1
	l.run(3 * time.Minute)
	l.capture(relay0, relay0+1)
	l.run(40 * time.Second)
	l.drops = nil
	if l.run(3 * time.Minute); l.dropped < 10 {
		t.Fatalf("only %d losses", l.dropped)
	}
	l.wantQuiet(t)

	l.capture(relay0)
	if l.run(10 * time.Minute); len(l.alarms()) == 0 {
		t.Error("a flood hides a dropper for ten minutes")
	}
}

func TestHeir(t *testing.T) {
	const origin, before, relay, next, last = 1, 2, 3, 4, 5
	path := []handoff{{from: origin, to: before}, {from: before, to: relay}}
	for name, c := range map[string]struct {
		more []handoff
		want transceiver.Addr
	}{
		"silent":              {nil, relay},
		"unconfirmed":         {[]handoff{{from: relay, to: next}}, relay},
		"confirmed":           {[]handoff{{from: relay, to: next}, {from: next, toPrimary: true}}, next},
		"confirmed twice":     {[]handoff{{from: relay, to: next}, {from: next, to: last}, {from: last, to: 9}}, last},
		"of another sending":  {[]handoff{{from: relay, to: next}, {from: next, to: last, attempt: 1}}, relay},
		"names its sender":    {[]handoff{{from: relay, to: before}}, relay},
		"names the origin":    {[]handoff{{from: relay, to: origin}}, relay},
		"accomplices' circle": {[]handoff{{from: relay, to: next}, {from: next, to: relay}}, next},
	} {
		r := reportTrace{traceID: traceID{Slot: roster.Slot{Sensor: origin}}, handoffs: slices.Concat(path, c.more)}
		if got := r.lastHolder(path[1]); got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}

func TestAnAccompliceCannotTakeTheBlameForEver(t *testing.T) {
	const accomplice = first + 2
	l := newLevee(t, 16)
	l.drops = func(relay roster.SensorID, r *report.Report) bool {
		if relay != relay0 || !r.Alarming(l.plan) {
			return false
		}
		l.notes[relay0] = append(l.notes[relay0], report.Note{Slot: r.Slot, Attempt: r.Attempt, To: accomplice})
		l.notes[accomplice] = append(l.notes[accomplice], report.Note{Slot: r.Slot, Attempt: r.Attempt, ToPrimary: true})
		return true
	}
	l.run(30 * time.Minute)
	if alarms := l.alarms(); len(alarms) == 0 || l.droppedAtAlarm > 25 || len(l.named()) == 0 {
		t.Errorf("after %d drops: %+v", l.droppedAtAlarm, alarms)
	}
}

func TestLossesWhileStorageIsUnwellAreNoEvidence(t *testing.T) {
	l := newLevee(t, 4)
	l.unwell = true
	l.capture(relay0)
	l.run(30 * time.Minute)
	if l.dropped < 20 {
		t.Fatalf("only %d drops", l.dropped)
	}
	l.wantQuiet(t)
}

// frame has some sensors blame an honest one for alarming readings of their
// own that they never sent.
func (l *levee) frame(framers int) {
	l.loss, l.edit = 0, func(r *report.Report) {
		if r.Sensor%2 == 1 && r.Sensor < first+2*roster.SensorID(framers) && r.Period > 0 {
			r.Value, r.Trail.Notes = 900, nil
			for attempt := uint8(1); attempt <= report.MaxNotes; attempt++ {
				r.Trail.Notes = append(r.Trail.Notes, report.Note{Slot: roster.Slot{Sensor: r.Sensor, Period: r.Period - 1}, Attempt: attempt, To: first + 100})
			}
		}
	}
}

func TestThreeSensorsCannotFrameAnother(t *testing.T) {
	l := newLevee(t, 5)
	l.frame(3)
	l.run(30 * time.Minute)
	l.wantQuiet(t)
}

func TestFourSensorsWhoFrameAnotherAreNamedInsteadOfIt(t *testing.T) {
	l := newLevee(t, 5)
	l.frame(4)
	l.run(5 * time.Minute)
	if named := l.named(); !slices.Contains(named, "sensor 201") || slices.Contains(named, "sensor 300") {
		t.Errorf("named %v", named)
	}
}

func TestHonestNotesOfDoomedSendingsFrameNobody(t *testing.T) {
	for name, origin := range map[string]func(*report.Report) roster.SensorID{
		// Relays cannot tell a spoofed report from a real one.
		"spoofed": func(r *report.Report) roster.SensorID {
			return first + 1 + 2*roster.SensorID((int(r.Sensor)+int(r.Period))%90)
		},
		// A captured sensor vouches for copies that it gave bad tags.
		"bad tags": func(*report.Report) roster.SensorID { return first + 1 },
	} {
		t.Run(name, func(t *testing.T) {
			l := newLevee(t, 6)
			l.loss, l.edit = 0, func(r *report.Report) {
				switch {
				case r.Sensor == first+1:
					r.Value, r.Attempt = 900, report.MaxNotedAttempts
				case r.Sensor >= relay0 && r.Period > 0:
					slot := roster.Slot{Sensor: origin(r), Period: r.Period - 1}
					r.Trail.Notes = []report.Note{{Slot: slot, Attempt: uint8(r.Sensor%7) + 1, ToPrimary: true}, {Slot: roster.Slot{Sensor: first + 1, Period: slot.Period}, ToPrimary: true}}
				}
			}
			l.run(20 * time.Minute)
			l.wantQuiet(t)
		})
	}
}

func TestReplayedLogsRaiseNothingAndAnOldAlarmCloses(t *testing.T) {
	l := newLevee(t, 7)
	var log []report.Report
	deliver := l.deliver
	l.deliver = func(r *report.Report) { log = append(log, *r); deliver(r) }
	l.capture(relay0)
	l.run(25 * time.Minute)
	if len(l.alarms()) == 0 {
		t.Fatal("no alarm before the restart")
	}

	l.disk, l.deliver, l.drops, l.findings = disk.NewMemory(), deliver, nil, nil
	l.restart(t)
	for i := range log {
		if deliver(&log[i]); i%100 == 0 {
			l.findings = append(l.findings, l.detector.Findings(l.now, func(int) bool { return true })...)
		}
	}
	l.run(2 * quietFor)
	if len(l.findings) != 1 || !l.findings[0].Over {
		t.Errorf("got %+v; want one finding, that closes the alarm", l.findings)
	}
}

func TestPrimaryThatWillNotAdopt(t *testing.T) {
	for _, c := range []struct {
		name   string
		adopts func(l *levee, r *report.Report) bool
		// heard says that the primary's radio acknowledges alarming readings.
		heard, alarmed bool
	}{
		{"healthy", func(*levee, *report.Report) bool { return true }, true, false},
		{"link cut", func(*levee, *report.Report) bool { return false }, false, false},
		{"link cut feigned", func(*levee, *report.Report) bool { return false }, true, true},
		{"refusing", func(l *levee, r *report.Report) bool { return !r.Alarming(l.plan) }, false, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			l := newLevee(t, 8)
			l.run(time.Minute)
			direct := l.deliver
			l.deliver = func(r *report.Report) {
				for _, relay := range []roster.SensorID{relay0, relay0 + 1} {
					if c.heard && r.Alarming(l.plan) && len(l.notes[relay]) == 0 {
						l.notes[relay] = []report.Note{{Slot: r.Slot, Attempt: r.Attempt, ToPrimary: true}}
					}
				}
				if r.Attempt > 0 || r.Alarming(l.plan) {
					if l.detector.Report(l.now, watched+1, r, nil, nil); !c.adopts(l, r) {
						return
					}
				}
				direct(r)
			}
			if l.run(time.Minute); !c.alarmed {
				l.run(10 * time.Minute)
				l.wantQuiet(t)
			} else if alarms := l.alarms(); len(alarms) == 0 || !slices.Equal(alarms[0].Suspects, []message.Name{"storage 1"}) || len(alarms[0].Weights) != 2 {
				t.Errorf("after a minute: %+v", alarms)
			}
		})
	}
}

// A primary logs the same bytes only once, so it will not adopt a report that
// it was sent ahead of time.
func TestAReportSentEarlyDoesNotFrameThePrimary(t *testing.T) {
	l := newLevee(t, 9)
	l.run(time.Minute)
	slot := roster.Slot{Sensor: first + 1, Period: l.plan.LastDue(first+1, l.now) + 2}
	early := &report.Report{Header: report.Header{Slot: slot, Subregion: watched, HasReading: true, Value: 900}}
	l.deliver(early)
	l.drops = func(_ roster.SensorID, r *report.Report) bool { return r.Slot == slot }
	l.run(time.Minute)
	l.detector.Report(l.now, watched+1, early, nil, nil)
	l.run(time.Minute)
	l.wantQuiet(t)
}

func TestSpoilerIsToldFromItsNeighbours(t *testing.T) {
	const spoiler = first + 50
	l := newLevee(t, 10)
	l.deliver = func(r *report.Report) {
		var block []report.Claim
		for _, n := range l.random.Perm(30)[:8] {
			block = append(block, report.Claim{Slot: roster.Slot{Sensor: first + (r.Sensor+roster.SensorID(n)+1)%200}, Subregion: watched})
		}
		if slices.ContainsFunc(block, func(c report.Claim) bool { return c.Sensor == spoiler }) {
			l.detector.Report(l.now, watched, r, nil, block)
		} else {
			l.detector.Report(l.now, watched, r, block, nil)
		}
	}
	l.run(3 * time.Minute)
	alarms := l.alarms()
	if len(alarms) == 0 {
		t.Fatal("no alarm")
	}
	for _, f := range alarms {
		if !slices.Equal(f.Suspects, []message.Name{message.SensorName(spoiler)}) {
			t.Errorf("got %+v", f)
		}
	}
}

func TestMemoryIsBounded(t *testing.T) {
	l := newLevee(t, 11)
	l.alarming = 1
	l.run(30 * time.Minute)
	d := l.detector
	if trials := len(d.subregion(watched).drops.trials); trials != maxTrials || len(d.traceOf) > 100*4 || len(d.traces) != len(d.traceOf) {
		t.Errorf("%d trials, %d readings, %d accounts", trials, len(d.traceOf), len(d.traces))
	}
}

// FuzzReport gives the detector whatever a captured sensor can seal.
func FuzzReport(f *testing.F) {
	l := newLevee(f, 12)
	own := keys.NewMAC(keys.Secret{})
	l.deliver = func(r *report.Report) {
		if len(r.Trail.Notes) > 1 {
			f.Add(r.Encode(l.plan, own), uint8(watched))
		}
	}
	l.run(2 * time.Minute)
	f.Fuzz(func(t *testing.T, encoded []byte, logger uint8) {
		l := newLevee(t, 12)
		r, err := report.Parse(l.plan, encoded)
		if err != nil {
			return
		}
		l.now = l.plan.TimeOf(r.Slot).Add(-10 * time.Second)
		for range 3 {
			l.run(10 * time.Second)
			l.detector.Report(l.now, int(logger%4), r, nil, r.Block.Claims())
		}
		l.run(30 * time.Second)
		for _, f := range l.alarms() {
			if !slices.Contains(f.Suspects, message.StorageName(watched)) { // it is right about a report that was never adopted
				t.Errorf("one report raised %+v", f)
			}
		}
	})
}

// BenchmarkFlood measures a minute of one subregion whose trial window is full.
func BenchmarkFlood(b *testing.B) {
	l := newLevee(b, 13)
	l.alarming = 0.66
	l.run(20 * time.Minute)
	for b.Loop() {
		l.run(time.Minute)
	}
}

func TestOneReadingsResendsIntoADeadEndRaiseNoAlarm(t *testing.T) {
	var trials []*trial
	for n := range 3 {
		lost := &trial{At: roster.Time(0).Add(time.Duration(n) * time.Minute), Origin: transceiver.Addr(100 + n), Bar: 14, Crowd: 1}
		for attempt := range uint8(4) {
			lost.Parts = append(lost.Parts, part{Who: 1, LastHolder: 1, Accuser: transceiver.Addr(10*n) + transceiver.Addr(attempt) + 2, Chance: 0.05, Failed: true, Stage: attempt})
		}
		// Its couriers are other origins.
		for courier := range transceiver.Addr(3) {
			trials = append(trials, &trial{At: lost.At, Origin: 200 + 10*transceiver.Addr(n) + courier, Courier: true, Crowd: 1, Parts: lost.Parts[courier : courier+1]})
		}
		trials = slices.Insert(trials, 4*n, lost)
	}
	if h, found := judge(trials, 200); found {
		t.Errorf("three mishaps convict %+v", h)
	}
}
