package check

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/world/truth"
)

// refilling has control 0 back at start, and an answer that lacks an old reading three minutes later.
func refilling(fault string, listed bool) *world {
	w := newWorld()
	if w.hideOld(); listed {
		old := start - 2*minute
		w.Answer.Gaps = slices.Insert(w.Answer.Gaps, 0, api.Gap{Sensor: stored, Subregion: 1, From: old, To: old, Cause: api.Undetermined, Reason: "silent"})
	}
	w.later(2 * minute)
	w.fault(fault, "control 0", 0, start-second)
	w.repair("control 0", 0, start)
	return w
}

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
		w := refilling(tc.fault, !tc.unlisted)
		c := w.checker(Options{})
		for at := tc.full.from + second; at <= tc.full.to; at += second {
			c.LinkFull(tc.subregion, []int{0, 1}, start+at, time.Second)
		}
		c.Exchange(&w.Exchange)
		expectOnly(t, name, c.Result(), tc.rule)
	}
}

func TestAFullLinkExcusesOnlyTheProcessThatLostItsDisk(t *testing.T) {
	for name, tc := range map[string]struct {
		replicas []int
		server   int
		rule     Rule
	}{
		"it answers":                      {[]int{0, 1}, 0, allowed},
		"another shard may have asked it": {[]int{0, 1}, 2, allowed},
		"its twin answers":                {[]int{0, 1}, 1, nothingExpires},
		"the part is another shard's":     {[]int{2, 3}, 0, nothingExpires},
	} {
		w := refilling(truth.Wipe, true)
		w.Server = &tc.server
		c := w.checker(Options{})
		for at := second; at <= 3*minute; at += second {
			c.LinkFull(1, tc.replicas, start+at, time.Second)
		}
		c.Exchange(&w.Exchange)
		expectOnly(t, name, c.Result(), tc.rule)
	}
}
