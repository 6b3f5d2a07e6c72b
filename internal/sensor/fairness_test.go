package sensor_test

import (
	"math"
	"testing"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/detect"
)

// The detector's evidence is fair only while routing keeps the rules of routing/fairness.go. These are the
// floods that break them soonest. Which pressures are alarming has nothing to do with place, so any
// difference from the ordinary readings is routing's doing.
func TestAHardFloodGivesNoEvidenceAgainstHonestRelays(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct {
		every  int
		harden func(*setup)
	}{
		"fast sensors": {2, func(s *setup) { s.mobility.MinSpeed, s.mobility.MaxSpeed, s.TopSpeed = 2, 5, 5 }},
		"a fringe":     {2, func(s *setup) { s.radio.Fringe = 0.5 }},
		"heavy loss":   {1, func(s *setup) { s.radio.Loss = 0.3 }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const lasts = 6 * time.Minute
			s := storm(2)
			s.MAC = roster.LowPower
			tc.harden(&s)
			isAlarming := alarmingEvery(&s, tc.every)
			l := newLevee(t, s)
			// A detector that may err a hundred times as often sees a skew in minutes, not hours.
			detector, err := detect.Open(l.plan, roster.Span{Last: 1}, disk.NewMemory(), 100*detect.FalseAlarmsADay)
			if err != nil {
				t.Fatal(err)
			}
			atFirstTry := map[roster.Slot]bool{}
			l.logged = func(node int, r *report.Report, witnessed []report.Claim) {
				atFirstTry[r.Slot] = atFirstTry[r.Slot] || r.HasReading && r.Attempt == 0
				detector.Report(l.now, node, r, witnessed, nil)
				if node != r.Subregion { // a real primary would adopt it
					detector.Report(l.now, r.Subregion, r, witnessed, nil)
				}
			}
			for until := time.Second; until <= lasts; until += time.Second {
				l.run(until)
				for _, f := range detector.Findings(l.now, func(int) bool { return true }) {
					if !f.Over {
						t.Fatal(f.Reason)
					}
				}
			}
			var lost, sent [2]float64 // ordinary, then alarming
			for id := range roster.SensorID(l.plan.Enrolled()) {
				for p := roster.Period(1); p <= l.plan.LastDue(id, at(lasts-5*time.Second)); p++ {
					slot, kind := roster.Slot{Sensor: id, Period: p}, 0
					if isAlarming(slot) {
						kind = 1
					}
					if sent[kind]++; !atFirstTry[slot] {
						lost[kind]++
					}
				}
			}
			expected := (lost[0] + lost[1]) * sent[1] / (sent[0] + sent[1])
			atMost(t, "alarming first sendings lost", lost[1], expected+3*math.Sqrt(expected))
		})
	}
}
