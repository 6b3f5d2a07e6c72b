package clock

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
)

func TestOnlyAClockThatAllButStandsIsMovedOn(t *testing.T) {
	const fault = time.Minute
	for name, tc := range map[string]struct {
		// shows is how far the wall clock has got after some time, and added what it then has added at the fault's end.
		shows func(time.Duration) time.Duration
		added time.Duration
	}{
		"right":       {func(d time.Duration) time.Duration { return d }, 0},
		"slow":        {func(d time.Duration) time.Duration { return d * 6 / 10 }, 0},
		"small steps": {func(d time.Duration) time.Duration { return d - d/(10*time.Second)*Tolerance }, 0},
		"large steps": {func(d time.Duration) time.Duration { return d - d/(10*time.Second)*time.Hour }, 0},
		"stands":      {func(time.Duration) time.Duration { return 0 }, fault/2 - standSlack},
		"crawls":      {func(d time.Duration) time.Duration { return d / 10 }, fault/2 - fault/10 - standSlack},
		"loops":       {func(d time.Duration) time.Duration { return d % time.Second }, fault/2 - Tolerance},
	} {
		var elapsed time.Duration
		wall := func() roster.Time {
			return roster.Time(1.8e18).Add(tc.shows(min(elapsed, fault)) + max(0, elapsed-fault))
		}
		read := KeepGoing(wall, func() steady.Time { return steady.Start.Add(elapsed) })
		addedAfter := func(end time.Duration) time.Duration {
			for ; elapsed < end; elapsed += beat {
				read()
			}
			return read().Sub(wall())
		}
		if during, after := addedAfter(fault), addedAfter(fault+2*Tolerance); (during-tc.added).Abs() > tc.added/50 || after != 0 {
			t.Errorf("%s: %v is added, want %v, and %v once it runs again", name, during, tc.added, after)
		}
	}
}

// A busy process reads it many times within checkEvery, and it can stop at any of those.
func TestAClockThatIsReadOftenIsMovedOnToo(t *testing.T) {
	const step, fault = checkEvery / 10, time.Second
	for stop := time.Duration(0); stop < 2*checkEvery; stop += step {
		var elapsed time.Duration
		wall := func() roster.Time { return roster.Time(1.8e18).Add(min(elapsed, stop) + max(0, elapsed-stop-fault)) }
		read := KeepGoing(wall, func() steady.Time { return steady.Start.Add(elapsed) })
		for last := read(); elapsed < 3*fault; elapsed += step {
			now := read()
			if added := now.Sub(wall()); now < last || elapsed == stop+fault && (added-fault/2+standSlack).Abs() > checkEvery {
				t.Fatalf("stopped at %v: after %v it has moved by %v, and %v is added", stop, elapsed, now.Sub(last), added)
			}
			last = now
		}
	}
}

func TestAClockThatRunsAgainStepsBackOnlyByAJump(t *testing.T) {
	for stop := beat; stop < 20*time.Second; stop += beat {
		var elapsed time.Duration
		wall := func() roster.Time { return roster.Time(1.8e18).Add(max(0, elapsed-stop)) }
		read := KeepGoing(wall, func() steady.Time { return steady.Start.Add(elapsed) })
		for last := read(); elapsed < stop+3*plainStep; elapsed += beat {
			now := read()
			if back := last.Sub(now); back > 0 && back <= Tolerance {
				t.Errorf("after a stop of %v it steps back by %v", stop, back)
			}
			last = now
		}
		if added := read().Sub(wall()); added != 0 {
			t.Errorf("after a stop of %v, %v stays added", stop, added)
		}
	}
}

func TestASmallStepBackAddsToASmallLag(t *testing.T) {
	const wall, lag = roster.Time(1.8e18), Tolerance * 3 / 4
	k := NewKeeper(wall, wall, 3, 3)
	after := func(reading roster.Time) Verdict {
		k.Read(reading)
		for node := range 3 {
			k.Compare(node, k.Now(), wall.Add(lag))
		}
		return k.Verdict()
	}
	if before, back, right := after(wall), after(wall.Add(-lag)), after(wall.Add(lag)); before != InStep || back != Slow || right != InStep {
		t.Errorf("it is %v, then %v after the step, and %v once it is put right", before, back, right)
	}
}

func TestNothingStaysAddedToAClockThatQuickStepsBackHavePutRight(t *testing.T) {
	const each, every = 1600 * time.Millisecond, 3 * beat
	for steps := range time.Duration(12) {
		var elapsed time.Duration
		wall := func() roster.Time { return roster.Time(1.8e18).Add(elapsed - min(elapsed/every, steps)*each) }
		read := KeepGoing(wall, func() steady.Time { return steady.Start.Add(elapsed) })
		for ; elapsed < steps*every+runsAgainAfter; elapsed += beat {
			read()
		}
		if added := read().Sub(wall()); added != 0 {
			t.Errorf("after %d steps, %v stays added", steps, added)
		}
	}
}
