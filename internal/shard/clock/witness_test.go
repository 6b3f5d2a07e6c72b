package clock

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/roster"
)

func TestOnlyFreshReportsWitnessAClockThatHasStarted(t *testing.T) {
	s := newSite(t, 0)
	s.silent = true
	s.run(5, InStep)
	for _, then := range []struct {
		what string
		hear func(roster.SensorID, roster.Time)
		id   roster.SensorID
		lead time.Duration
		want bool
	}{
		{"a report from a log", s.HearDelayed, 0, -time.Second, false},
		{"one from before the start", s.Hear, 1, -6 * time.Second, false},
		{"a fresh one", s.Hear, 2, -time.Second, true},
		{"an early one", s.HearDelayed, 3, time.Minute, true},
		{"more early ones than fresh", s.Hear, 4, time.Minute, false},
		{"as many", s.Hear, 5, 0, false},
		{"more fresh ones", s.Hear, 6, 0, true},
	} {
		if then.hear(then.id, s.time.Add(then.lead)); s.Witnessed() != then.want {
			t.Errorf("after %s, witnessed is %v", then.what, s.Witnessed())
		}
	}
	s.run(70, InStep)
	for id := range roster.SensorID(sensorCount / 2) {
		s.Hear(id, s.time.Add(time.Hour))
	}
	if !s.Witnessed() {
		t.Error("a minority has undone what had held for a whole round")
	}
}

func TestClocksThatStepBackTogetherNeedANewWitnessUntilTheyArePutRight(t *testing.T) {
	s := newSite(t, 0)
	s.run(35, InStep)
	for _, by := range []time.Duration{-time.Minute, 0} {
		for range 20 {
			s.own = by
			s.second(by, by, by)
		}
		if s.Witnessed() != (by == 0) {
			t.Errorf("%v ahead, witnessed is %v", by, s.Witnessed())
		}
	}
}

func TestClocksThatStepAheadTogetherUnheardAreNotConfirmed(t *testing.T) {
	s := newSite(t, 0)
	if s.run(35, InStep); !s.Confirmed() {
		t.Fatal("a right clock is not confirmed")
	}
	for _, by := range []time.Duration{time.Minute, 0} {
		for range 20 {
			s.own = by
			if s.second(by, by, by); s.Confirmed() {
				t.Fatalf("%v ahead, it is confirmed with no sensor heard", by)
			}
		}
		if s.Verdict() != InStep {
			t.Fatalf("%v ahead, the servers find it %v", by, s.Verdict())
		}
	}
	if s.Hear(0, s.time); !s.Confirmed() {
		t.Error("a fresh report does not confirm the clock once it is right")
	}
}

func TestClocksThatCreepAheadTogetherUnheardProveNoLaterTime(t *testing.T) {
	s := newSite(t, 0)
	s.run(35, InStep)
	heard := s.time
	for s.own < time.Minute {
		s.own += 100 * time.Millisecond
		s.second(s.own, s.own, s.own)
	}
	if lead := s.Proven().Sub(heard); lead < 0 || lead > Tolerance {
		t.Errorf("it takes for proven a time %v after the last report", lead)
	}
}
