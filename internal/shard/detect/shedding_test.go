package detect

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// sayShedding has one relay's reports say so for as long as shedding is true.
func (l *levee) sayShedding(shedding *bool) {
	l.edit = func(r *report.Report) { r.Trail.Shedding = *shedding && r.Sensor == relay0 }
}

func TestRefusedCouriersCountOnlyWhileNoRelaySaysThatItSheds(t *testing.T) {
	l := newLevee(t, 50)
	l.loss = 0.01
	shedding, refused := false, l.loss
	l.sayShedding(&shedding)
	l.sendCouriers(func(*report.Report) bool { return l.random.Float64() < refused })
	l.run(5 * time.Minute)
	shedding, refused = true, 0.5
	l.run(20 * time.Minute)
	shedding, refused = false, l.loss
	l.run(5 * time.Minute)
	l.wantQuiet(t)
	refused = 0.5
	l.wantAlarm(t, 3*time.Minute)
}

func TestWordOfSheddingTakesBackTheRepeatsThatCameBeforeIt(t *testing.T) {
	l := newLevee(t, 51)
	shedding := false
	l.sayShedding(&shedding)
	l.sendCouriers(func(*report.Report) bool { return false })
	l.loss, l.alarming = 0.3, 0.5
	l.run(3 * time.Minute)
	since := l.now.Add(-time.Minute)
	hasRepeats := func() bool {
		return slices.ContainsFunc(l.detector.subregion(watched).drops.since(since), func(t *trial) bool {
			return slices.ContainsFunc(t.Parts, func(p part) bool { return t.Courier || p.Stage > 0 })
		})
	}
	if !hasRepeats() {
		t.Fatal("no repeat was evidence")
	}
	shedding = true
	if l.run(l.plan.Period + time.Second); hasRepeats() {
		t.Error("repeats are still evidence")
	}
}

func TestADropperCannotHideBehindWordOfShedding(t *testing.T) {
	for name, drops := range map[string]func(*levee, roster.SensorID) bool{
		"one relay":   func(_ *levee, relay roster.SensorID) bool { return relay == relay0 },
		"every relay": func(l *levee, _ roster.SensorID) bool { return l.random.Float64() < 0.15 },
	} {
		t.Run(name, func(t *testing.T) {
			l := newLevee(t, 52)
			l.loss, l.alarming = 0.005, 0.5
			l.sayShedding(new(true))
			l.run(3 * time.Minute)
			l.drops = func(relay roster.SensorID, r *report.Report) bool { return r.Alarming(l.plan) && drops(l, relay) }
			l.wantAlarm(t, 4*time.Minute)
		})
	}
}
