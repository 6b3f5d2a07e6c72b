package control

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/roster"
)

func TestOnlyHeavyDemandMakesProbesWait(t *testing.T) {
	var p pacer
	now := roster.Time(time.Hour)
	busyAt := func(perSecond int) bool {
		for range perSecond {
			now = now.Add(time.Second / time.Duration(perSecond))
			p.asked(now, 16)
		}
		return now < p.calmAt()
	}
	if busyAt(300) || !busyAt(1000) || !busyAt(20_000) || busyAt(300) {
		t.Error("busy at the wrong load")
	}
}

func TestProbeBurstsFollowAsFastAsTheyAreAnswered(t *testing.T) {
	const probes = 3 * probeBurstSize
	const soonest, latest = probes*fastestProbe - mostSaved, probes * slowestProbe
	for name, c := range map[string]struct {
		parts, replies int
		swamped        bool
		want           time.Duration
	}{
		"a few clients":        {16, probes, false, soonest + 16*fastestPart},
		"one node is slow":     {16, probes - 1, false, soonest + 16*fastestPart},
		"enough have come":     {0, probes - fewAwaited, false, soonest},
		"one too few has":      {0, probes - fewAwaited - 1, false, latest},
		"many clients":         {960, probes, false, soonest + 960*fastestPart},
		"a crowd":              {3200, probes, false, mostSaved},
		"answers fall behind":  {16, probes, true, latest},
		"all the nodes silent": {16, 0, false, latest},
	} {
		now := roster.Time(time.Hour)
		p := pacer{demandUntil: now.Add(time.Second), swamped: func() bool { return c.swamped }}
		p.sent(now.Add(-forgetAfter), 51, 100) // all lost
		p.sent(now, 101, 100+probes)
		p.asked(now, c.parts)
		for round := range uint64(c.replies) {
			p.answered(round + 1) // late, from earlier bursts
			p.answered(round + 101)
		}
		if wait := p.due().Sub(now); wait != c.want {
			t.Errorf("%s: the next follows after %v, not %v", name, wait, c.want)
		}
	}
}
