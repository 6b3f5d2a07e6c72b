package detect

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

func (l *levee) wantAlarm(t *testing.T, within time.Duration) {
	t.Helper()
	if l.run(within); len(l.alarms()) == 0 {
		t.Errorf("no alarm after %d drops", l.dropped)
	}
}

func TestADeepFloodsOwnLossesRaiseNoAlarmAndHideNoDropper(t *testing.T) {
	l := newLevee(t, 40)
	l.loss, l.alarming = 0.004, 0.95
	l.dropEverywhere(0.013)
	l.run(time.Hour)
	l.wantQuiet(t)
	l.dropEverywhere(0.15)
	l.wantAlarm(t, 5*time.Minute)
}

// A sensor that misses its receipt sends again. Captured ones can feign that, so it excuses no loss.
func TestNeedlessResendsHideNoDropper(t *testing.T) {
	for name, resent := range map[string]func(*levee, *report.Report) bool{
		"a healthy radio":          func(*levee, *report.Report) bool { return false },
		"a strained radio":         func(l *levee, _ *report.Report) bool { return l.random.Float64() < 0.08 },
		"twelve that feign strain": func(_ *levee, r *report.Report) bool { return r.Sensor%2 == 0 && r.Sensor < first+24 },
	} {
		t.Run(name, func(t *testing.T) {
			l := newLevee(t, 41)
			l.loss, l.alarming = 0.015, 0.66
			deliver := l.deliver
			l.deliver = func(r *report.Report) {
				if deliver(r); !r.Alarming(l.plan) && resent(l, r) {
					again := *r
					again.Attempt++
					deliver(&again)
				}
			}
			l.run(3 * time.Minute)
			l.wantQuiet(t)
			l.dropEverywhere(0.06)
			l.wantAlarm(t, 30*time.Minute)
		})
	}
}

// The boil is 30 m wide, and loses a tenth of all that sets out from it.
func TestAWetBoilRaisesNoAlarmAndHidesNoDropper(t *testing.T) {
	l := newLevee(t, 42)
	l.loss, l.alarming = 0.003, 0.01
	inBoil := func(r *report.Report) bool { return r.X >= 72 && r.X < 88 }
	l.edit = func(r *report.Report) {
		if r.X = uint8(l.random.Uint32()); inBoil(r) && l.plan.Kind(r.Sensor) == roster.Pressure {
			r.Value = high
		}
	}
	l.drops = func(_ roster.SensorID, r *report.Report) bool { return inBoil(r) && l.random.Float64() < 0.1 }
	l.run(time.Hour)
	l.wantQuiet(t)
	l.dropEverywhere(0.5)
	l.wantAlarm(t, 10*time.Minute)
}

// The sensors at one end have a single relay, which runs out of budget or is captured.
func TestADeadEndIsToldFromADropperByTheOrdinaryReadings(t *testing.T) {
	for _, tc := range []struct{ captured, wayRound bool }{{false, false}, {false, true}, {true, false}} {
		captured := tc.captured
		l := newLevee(t, 43)
		l.loss, l.alarming = 0.005, 0.5
		l.run(3 * time.Minute)
		deliver := l.deliver
		l.deliver = func(r *report.Report) {
			if r.X >= 32 || captured && !r.Alarming(l.plan) {
				deliver(r)
			} else if r.Alarming(l.plan) {
				// A witness and a relay further on tell of it.
				l.detector.claim(l.now, r.Claim(l.plan))
				l.detector.trace(l.now, traceID{Slot: r.Slot}).made = 1
				by := report.Header{Slot: roster.Slot{Sensor: first + 100 + r.Sensor%16}, Subregion: watched}
				l.detector.note(l.now, l.now, &by, report.Note{Slot: r.Slot, To: first + 150})
			} else if tc.wayRound {
				toBackup := *r
				toBackup.Attempt = 3
				l.detector.Report(l.now, watched-1, &toBackup, nil, nil)
			}
		}
		if l.run(4 * time.Minute); len(l.alarms()) > 0 != captured {
			t.Errorf("%+v: got %+v", tc, l.alarms())
		}
	}
}

func TestAReadingIsJudgedWhereItWasTakenThoughItsSensorWalksOn(t *testing.T) {
	l := newLevee(t, 44)
	placeAt := func(p roster.Period) uint8 { return uint8(100 + 40*(p%2)) }
	l.edit = func(r *report.Report) { r.X = placeAt(r.Period) }
	l.run(3 * time.Minute)
	judged := 0
	for _, r := range l.detector.traces {
		if r.trial == nil {
			continue
		}
		if judged++; r.origin.x != placeAt(r.Period) {
			t.Fatalf("a reading from %d is judged at %d", placeAt(r.Period), r.origin.x)
		}
	}
	if judged == 0 {
		t.Error("nothing was judged")
	}
}

// The boil is 60 m wide, and no one relay stands out.
func TestDropsInABoilAreFoundByThe25thOnAverage(t *testing.T) {
	const runs = 12
	drops := 0
	for seed := range uint64(runs) {
		l := newLevee(t, seed)
		l.loss, l.alarming = 0.003, 0.01
		l.edit = func(r *report.Report) {
			r.Trail.Notes = nil
			if r.X = uint8(l.random.Uint32()); r.X >= 80 && r.X < 112 && l.plan.Kind(r.Sensor) == roster.Pressure {
				r.Value = high
			}
		}
		l.run(3 * time.Minute)
		l.dropEverywhere(0.3)
		l.wantAlarm(t, 20*time.Minute)
		drops += l.droppedAtAlarm
	}
	if t.Logf("%d attacks took %d drops to find", runs, drops); drops > runs*25 {
		t.Fail()
	}
}
