package check

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/world/truth"
)

// The control process is back at start, and the query comes three minutes later.
func TestOnlyAFullLinkPutsOffTheRefillOfAControlProcess(t *testing.T) {
	for name, tc := range map[string]struct {
		fault     string
		subregion int
		full      interval
		unlisted  bool
		rule      Rule
	}{
		"it is full throughout":     {truth.Wipe, 1, interval{0, 3 * minute}, false, allowed},
		"it is idle for 58 s":       {truth.Wipe, 1, interval{20 * second, 142 * second}, false, allowed},
		"it is idle for 62 s":       {truth.Wipe, 1, interval{20 * second, 138 * second}, false, nothingExpires},
		"it is never full":          {truth.Wipe, 1, interval{}, false, nothingExpires},
		"it fills too late":         {truth.Wipe, 1, interval{61 * second, 3 * minute}, false, nothingExpires},
		"it was full before":        {truth.Wipe, 1, interval{-5 * minute, 0}, false, nothingExpires},
		"it is another subregion's": {truth.Wipe, 5, interval{0, 3 * minute}, false, nothingExpires},
		"no disk was lost":          {truth.Kill, 1, interval{0, 3 * minute}, false, nothingExpires},
		"the reading is not a gap":  {truth.Wipe, 1, interval{0, 3 * minute}, true, nothingExpires},
	} {
		w := newWorld()
		if w.hideOld(); !tc.unlisted {
			old := start - 2*minute
			w.Answer.Gaps = slices.Insert(w.Answer.Gaps, 0, api.Gap{Sensor: stored, Subregion: 1, From: old, To: old, Cause: api.Undetermined, Reason: "silent"})
		}
		w.later(2 * minute)
		w.fault(tc.fault, "control 0", 0, start-second)
		w.repair("control 0", 0, start)
		c := w.checker(Options{})
		for at := tc.full.from + second; at <= tc.full.to; at += second {
			c.LinkFull(tc.subregion, start+at, time.Second)
		}
		c.Exchange(&w.Exchange)
		expectOnly(t, name, c.Result(), tc.rule)
	}
}
