package clock

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/roster"
)

const (
	sensorCount = 30
	year        = 365 * 24 * time.Hour
)

// site is a keeper with three storage nodes, and sensors of which one reports each second.
type site struct {
	*testing.T
	*Keeper
	plan *roster.Plan
	time roster.Time
	// own and storage are how far ahead those clocks are.
	own     time.Duration
	storage [3]time.Duration
	silent  bool
	// reported is when the sensors last reported.
	reported roster.Time
}

func newSite(t *testing.T, own time.Duration) *site {
	s := &site{T: t, plan: &roster.Plan{Config: roster.Config{Start: 1.8e18, Period: sensorCount * time.Second}}, own: own}
	s.time = s.plan.Start.Add(time.Hour)
	s.Keeper = NewKeeper(s.time.Add(own), s.plan.Start, 3, 3)
	return s
}

func (s *site) Roster() int           { return sensorCount }
func (s *site) Reported() roster.Time { return s.reported.Add(-s.plan.Period / 2) }

// run lets seconds pass, and checks that the keeper's time never goes back, stands or is early.
func (s *site) run(seconds int, want Verdict) {
	s.Helper()
	for range seconds {
		before := s.Now()
		s.time = s.time.Add(time.Second)
		s.Read(s.time.Add(s.own))
		for node, ahead := range s.storage {
			s.Compare(node, s.Now(), s.time.Add(ahead))
		}
		if !s.silent {
			s.reported = s.time
			s.Hear(roster.SensorID(s.time/1e9%sensorCount), s.time.Add(-time.Second))
		}
		s.Review(s.plan, s)
		if s.Now() <= before || s.Now().Sub(s.time) > Tolerance {
			s.Fatalf("at %v its time went from %v to %v", s.time, before, s.Now())
		}
	}
	if s.Verdict() != want {
		s.Fatalf("with its clock %v ahead and storage's %v, it is %v, not %v", s.own, s.storage, s.Verdict(), want)
	}
}

func TestOneWrongClockIsFoundAtOnceAndMovesNothing(t *testing.T) {
	for _, by := range []time.Duration{4 * time.Second, time.Minute, 5 * time.Hour, 50 * year} {
		for want, by := range map[Verdict]time.Duration{Fast: by, Slow: -by} {
			s := newSite(t, by)
			for range 2 {
				s.own = by
				s.run(1, want)
				s.run(100, want)
				if s.Offset() < by-Tolerance || s.Offset() > by+Tolerance || s.time.Sub(s.Now()) > Tolerance {
					t.Errorf("%v ahead, it says %v, and its time is %v late", by, s.Offset(), s.time.Sub(s.Now()))
				}
				s.own = 0
				s.run(1, InStep)
				s.run(100, InStep)
			}
		}
	}
}

func TestAClockThatCreepsAwayIsFoundToo(t *testing.T) {
	s := newSite(t, 0)
	s.run(35, InStep)
	for _, want := range []Verdict{InStep, InStep, InStep, InStep, Slow, Slow} {
		s.own -= 450 * time.Millisecond
		s.run(1, want)
	}
}

func TestStorageClocksThatAllStepChangeNothing(t *testing.T) {
	s := newSite(t, 0)
	s.run(35, InStep)
	s.storage = [3]time.Duration{year, year, year}
	for range 100 {
		s.run(1, InStep)
	}
}

func TestSilentSensorsAreNoFastClock(t *testing.T) {
	s := newSite(t, 0)
	s.silent, s.storage[0] = true, -year
	s.run(200, InStep)
}

func TestSensorsOverruleStorage(t *testing.T) {
	s := newSite(t, 0)
	s.storage = [3]time.Duration{-time.Hour, -time.Hour, 0}
	s.run(1, Fast)
	s.run(40, InStep)
	if s.Seconded() {
		t.Error("most of the storage nodes disagree")
	}

	// Every server takes its time from one wrong source.
	s.own, s.storage[2] = -time.Hour, -time.Hour
	s.run(40, Slow)
}

func TestAMinorityOfSensorsChangesNothing(t *testing.T) {
	s := newSite(t, 0)
	for range 100 {
		for id := range roster.SensorID(sensorCount / 2) {
			s.Hear(id, s.time.Add(time.Hour))
		}
		s.run(1, InStep)
	}
}

func TestRepliesFromBeforeAPauseSayNothing(t *testing.T) {
	s := newSite(t, 0)
	s.run(5, InStep)
	sent, replied := s.Now(), s.time
	s.time = s.time.Add(time.Minute)
	s.Read(s.time)
	for node := range s.storage {
		s.Compare(node, sent, replied)
	}
	if s.Verdict() != Unchecked || !s.Jumped() {
		t.Fatalf("it is %v", s.Verdict())
	}
	s.run(1, InStep)
	if s.Now() != s.time {
		t.Errorf("its time is %v late", s.time.Sub(s.Now()))
	}
}

func TestAFewNodesDoNotVouchForAJumpAlone(t *testing.T) {
	for by, want := range map[time.Duration]Verdict{-time.Hour: Unchecked, time.Hour: Unchecked, 0: InStep} {
		s := newSite(t, 0)
		s.run(5, InStep)
		s.time = s.time.Add(time.Minute)
		for range 5 {
			s.time = s.time.Add(time.Second)
			s.Read(s.time.Add(by))
			s.Compare(0, s.Now(), s.time.Add(by))
			s.Hear(0, s.time.Add(-time.Second))
			s.Review(s.plan, s)
		}
		if s.Verdict() != want {
			t.Errorf("%v off, like the only node that answers, it is %v", by, s.Verdict())
		}
	}
}

func TestSensorsBreakATieAtTheStart(t *testing.T) {
	for own, want := range map[time.Duration]Verdict{-4 * time.Second: Unchecked, 0: InStep} {
		s := newSite(t, own)
		for range 5 {
			s.time = s.time.Add(time.Second)
			s.Read(s.time.Add(own))
			s.Compare(0, s.Now(), s.time.Add(-5*time.Second))
			s.Compare(1, s.Now(), s.time)
			s.Hear(0, s.time.Add(-time.Second))
			s.Review(s.plan, s)
		}
		if s.Verdict() != want {
			t.Errorf("%v off, it is %v", own, s.Verdict())
		}
	}
}

// pass is run without its checks, for clocks that put the keeper's time ahead.
func (s *site) pass(d time.Duration) {
	s.time = s.time.Add(d)
	s.Read(s.time.Add(s.own))
	for node, ahead := range s.storage {
		s.Compare(node, s.Now(), s.time.Add(ahead))
	}
	s.reported = s.time
	s.Review(s.plan, s)
}

func TestTheDateIsRightThoughTheTimeHasRunAhead(t *testing.T) {
	for name, wrong := range map[string]func(*site){
		"the clock gains fast": func(s *site) {
			for range 200 {
				s.own += 1500 * time.Millisecond
				if s.pass(400 * time.Millisecond); s.own > 2*Tolerance && s.Date().Sub(s.time).Abs() > Tolerance {
					t.Fatalf("%v ahead, it is %v, and its date is %v ahead", s.own, s.Verdict(), s.Date().Sub(s.time))
				}
			}
		},
		"every clock is fast": func(s *site) {
			s.own, s.storage = time.Hour, [3]time.Duration{time.Hour, time.Hour, time.Hour}
			for range 1 + promptWithin/time.Second { // and no sensor is heard to say so
				s.pass(time.Second)
			}
		},
	} {
		s := newSite(t, 0)
		s.run(35, InStep)
		wrong(s)
		s.own, s.storage = 0, [3]time.Duration{}
		if s.pass(time.Second); s.Now().Sub(s.time) < time.Minute || s.Date() != s.time {
			t.Errorf("%s: its time is %v ahead, and its date %v", name, s.Now().Sub(s.time), s.Date().Sub(s.time))
		}
	}
}

func TestTheDateKeepsToTheSensorsWhenEveryClockIsSlow(t *testing.T) {
	s := newSite(t, 0)
	s.run(35, InStep)
	s.own, s.storage = -time.Hour, [3]time.Duration{-time.Hour, -time.Hour, -time.Hour}
	for range 10 {
		if s.pass(time.Second); s.time.Sub(s.Date()).Abs() > Tolerance {
			t.Fatalf("its date is %v late", s.time.Sub(s.Date()))
		}
	}
}

func TestAClockThatGainsInLargeStepsLosesTheSensorsWord(t *testing.T) {
	s := newSite(t, 0)
	s.run(35, InStep)
	for range 3 {
		s.own += 1500 * time.Millisecond
		s.Read(s.time.Add(s.own))
	}
	if s.pass(time.Second); s.Verdict() != Fast {
		t.Errorf("it is %v", s.Verdict())
	}
}

func TestAClockThatCreepsAheadIsFoundWithinThreeSeconds(t *testing.T) {
	for _, each := range []time.Duration{5 * time.Millisecond, 50 * time.Millisecond, 400 * time.Millisecond} {
		s := newSite(t, 0)
		s.run(35, InStep)
		for s.Verdict() == InStep {
			s.own += each
			s.Hear(roster.SensorID(s.time/1e9%sensorCount), s.time.Add(-100*time.Millisecond))
			s.pass(time.Second)
		}
		if s.own > 5*Tolerance/4 {
			t.Errorf("gaining %v a second, it is found at %v", each, s.own)
		}
	}
}

func TestASlowReplyCanShowAClockWrongButNotRight(t *testing.T) {
	for ahead, want := range map[time.Duration]Verdict{0: Unchecked, 10 * time.Second: Fast} {
		s := newSite(t, ahead)
		sent := s.Now()
		for range 3 {
			s.time = s.time.Add(time.Second)
			s.Read(s.time.Add(ahead))
		}
		for node := range s.storage {
			s.Compare(node, sent, s.time)
		}
		if s.Verdict() != want {
			t.Errorf("%v ahead, it is %v", ahead, s.Verdict())
		}
	}
}
