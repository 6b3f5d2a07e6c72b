package detect

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// leaveWithNeighbour has the chosen alarming readings logged by a neighbour alone,
// although two sensors handed each to the primary's radio.
func (l *levee) leaveWithNeighbour(chosen func() bool) {
	l.deliver = func(r *report.Report) {
		if !r.Alarming(l.plan) || !chosen() {
			l.detector.Report(l.now, watched, r, nil, nil)
			return
		}
		l.detector.Report(l.now, watched+1, r, nil, nil)
		for _, by := range []roster.SensorID{relay0, relay0 + 1} {
			l.detector.note(l.now, l.now, &report.Header{Slot: roster.Slot{Sensor: by}, Subregion: watched}, report.Note{Slot: r.Slot, ToPrimary: true})
		}
	}
}

// The radio loses some readings, and the link from the neighbour is too far behind to make up for it.
func TestAPrimaryThatIsBehindIsNotAccusedUntilItRefusesAll(t *testing.T) {
	outage := func(l *levee) {
		l.unwell = true
		l.run(5 * time.Minute)
		l.unwell = false
	}
	for name, before := range map[string]func(*testing.T, *levee){
		"after an outage":               func(_ *testing.T, l *levee) { outage(l) },
		"after an outage and a restart": func(t *testing.T, l *levee) { outage(l); l.restart(t) },
		"after an outage that went unseen": func(t *testing.T, l *levee) {
			l.now = l.now.Add(10 * time.Minute)
			l.restart(t)
		},
		"in a flood": func(_ *testing.T, l *levee) { l.alarming = 0.5 },
	} {
		t.Run(name, func(t *testing.T) {
			l := newLevee(t, 50)
			l.run(time.Minute)
			before(t, l)
			l.run(2 * time.Minute)
			sent := 0
			l.leaveWithNeighbour(func() bool { sent++; return sent%30 == 0 })
			l.run(10 * time.Minute)
			l.wantQuiet(t)
			l.leaveWithNeighbour(func() bool { return true })
			if l.run(time.Minute); !slices.Contains(l.named(), "storage 1") {
				t.Errorf("a primary that refuses all gets %+v", l.alarms())
			}
		})
	}
}

func TestOneRefusalIsEnoughAgainOnceThePrimaryMustHaveCaughtUp(t *testing.T) {
	l := newLevee(t, 51)
	l.run(time.Minute)
	l.unwell = true
	l.run(time.Minute)
	l.unwell = false
	l.run(7 * time.Minute)
	left := 0
	l.leaveWithNeighbour(func() bool { left++; return left == 1 })
	if l.run(time.Minute); !slices.Contains(l.named(), "storage 1") {
		t.Errorf("got %+v", l.alarms())
	}
}

// Each refused reading could pass for one that a link has left behind. No note says that the primary's radio took it.
func TestAPrimarysOwnRefusalsDoNotKeepItsExcuseAlive(t *testing.T) {
	for _, k := range []struct {
		trouble time.Duration
		// left of every ten alarming readings are logged by the neighbour alone.
		left  int
		named bool
	}{{0, 10, true}, {15 * time.Second, 10, true}, {15 * time.Second, 7, true}, {15 * time.Second, 3, false}} {
		l, sent := newLevee(t, 52), 0
		l.run(time.Minute)
		l.unwell = true
		l.run(k.trouble)
		l.unwell = false
		l.deliver = func(r *report.Report) {
			logger := watched
			if r.Alarming(l.plan) {
				if sent++; sent%10 < k.left {
					logger++
				}
			}
			l.detector.Report(l.now, logger, r, nil, nil)
		}
		if l.run(10 * time.Minute); slices.Contains(l.named(), "storage 1") != k.named {
			t.Errorf("%+v: ten minutes later it has named %v", k, l.named())
		}
	}
}

// The log of an honest primary whose radio misses only alarming readings, behind a link that stays behind, is that of a cheat.
func TestKnownIssueAnHonestPrimaryWhoseRadioMissesOnlyAlarmingReadingsIsAccused(t *testing.T) {
	l, sent := newLevee(t, 53), 0
	l.run(time.Minute)
	l.unwell = true
	l.run(time.Minute)
	l.unwell = false
	l.deliver = func(r *report.Report) {
		logger := watched
		if r.Alarming(l.plan) {
			if sent++; sent%10 < 7 { // its radio never took it, so no sensor says so
				logger++
			}
		}
		l.detector.Report(l.now, logger, r, nil, nil)
	}
	l.run(15 * time.Minute)
	known.IssueIf(t, slices.Contains(l.named(), "storage 1"), "the primary is named")
}
