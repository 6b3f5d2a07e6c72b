package control

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/steady"
)

func TestOnlyHeavyDemandMakesProbesWait(t *testing.T) {
	var p pacer
	now := steady.Start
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
		now := steady.Start
		p := pacer{demandUntil: now.Add(time.Second), swamped: func() bool { return c.swamped }}
		burst := func(at steady.Time, first int) {
			for node := range probes {
				p.sent(at, first+node)
			}
			p.burstEnded(at, probes)
		}
		burst(now.Add(-forgetAfter), 50) // all lost
		burst(now, 100)
		p.asked(now, c.parts)
		for node := range c.replies {
			p.answered(node) // late, from earlier bursts
			p.answered(node + 100)
		}
		if wait := p.due().Sub(now); wait != c.want {
			t.Errorf("%s: the next follows after %v, not %v", name, wait, c.want)
		}
	}
}
