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
	const soonest, latest = probeBurstSize * fastestProbe, probeBurstSize * slowestProbe
	for name, c := range map[string]struct {
		parts, replies int
		swamped        bool
		want           time.Duration
	}{
		"a few clients":        {16, probeBurstSize, false, soonest + 16*fastestPart},
		"one node is slow":     {16, probeBurstSize - 1, false, soonest + 16*fastestPart},
		"a quarter has come":   {0, probeBurstSize / 4, false, soonest},
		"less than that has":   {0, probeBurstSize/4 - 1, false, latest},
		"many clients":         {480, probeBurstSize, false, soonest + 480*fastestPart},
		"a crowd":              {3200, probeBurstSize, false, latest},
		"answers fall behind":  {16, probeBurstSize, true, latest},
		"all the nodes silent": {16, 0, false, latest},
	} {
		now := roster.Time(time.Hour)
		p := pacer{demandUntil: now.Add(time.Second), gathered: c.parts, swamped: func() bool { return c.swamped }}
		p.sent(now, 101, 100+probeBurstSize)
		for round := range uint64(100 + c.replies) { // the first hundred are late, from earlier bursts
			p.answered(round + 1)
		}
		if wait := p.due().Sub(now); wait != c.want {
			t.Errorf("%s: the next follows after %v, not %v", name, wait, c.want)
		}
	}
}
