package clock

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
)

func TestTheTimeDoesNotFollowAClockThatRaces(t *testing.T) {
	for name, storage := range map[string][]time.Duration{"storage answers": {0, 0, 0}, "nobody does": nil} {
		s := newSite(t, 0)
		s.Monotonic = func() steady.Time { return steady.Start.Add(s.time.Sub(s.plan.Start)) }
		s.run(35, InStep)
		for node := range s.storage {
			s.Forget(node)
		}
		for range 600 {
			for range 3 {
				s.own += 900 * time.Millisecond
				s.Read(s.time.Add(s.own))
			}
			s.second(storage...)
			s.Review(s.plan, s)
		}
		if off := s.Now().Sub(s.time); off.Abs() > 2*Tolerance || s.Verdict() == InStep {
			t.Errorf("%s: it is %v, and its time %v ahead", name, s.Verdict(), off)
		}
		s.own = 0
		for range 10 {
			s.pass(time.Second)
		}
		s.run(1, InStep)
	}
}

func TestJitterBetweenTheTwoClocksIsNoGain(t *testing.T) {
	var r race
	var elapsed, gained time.Duration
	for i := range 1000 {
		elapsed += time.Duration(2-i%2*2) * time.Millisecond
		gained += r.gain(time.Millisecond, func() steady.Time { return steady.Start.Add(elapsed) })
	}
	if gained != 0 {
		t.Errorf("it has gained %v", gained)
	}
}

// A process that reaches nobody answers by a clock that is only uncontested.
func TestAClockThatRunsBackwardsIsContestedUntilNothingIsAddedToIt(t *testing.T) {
	const each, every = Tolerance, 4 * beat
	for _, steps := range []time.Duration{0, 1, 20, 50} {
		var elapsed time.Duration
		wall := func() roster.Time { return roster.Time(1.8e18).Add(elapsed - min(elapsed/every, steps)*each) }
		k := NewKeeper(wall(), wall(), 3, 3)
		k.Monotonic = func() steady.Time { return steady.Start.Add(elapsed) }
		for read := KeepGoing(wall, k.Monotonic); elapsed < steps*every+time.Minute; elapsed += beat {
			now := read()
			k.Read(now)
			if added := now.Sub(wall()); steps <= 1 && !k.Uncontested() || elapsed >= steps*every && added > 0 && k.Uncontested() {
				t.Fatalf("%d steps, after %v: %v is added, and uncontested is %v", steps, elapsed, added, k.Uncontested())
			}
		}
	}
}
