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
