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
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		queries, replies int
		took, want       time.Duration
	}{
		"a few clients":         {8, probeBurstSize, ms, ms},
		"one node is slow":      {8, probeBurstSize - 1, ms, ms},
		"instant replies":       {1, probeBurstSize, 0, probeBurstSize * fastestProbe},
		"many clients":          {30, probeBurstSize, ms, ms + 30*answerCost},
		"a crowd":               {200, probeBurstSize, ms, probeBurstSize * slowestProbe},
		"a slow backhaul":       {8, probeBurstSize, 40 * ms, probeBurstSize * slowestProbe},
		"half the nodes silent": {8, probeBurstSize / 2, ms, probeBurstSize * slowestProbe},
	} {
		now := roster.Time(time.Hour)
		p := pacer{demandUntil: now.Add(time.Second), gathered: c.queries}
		p.sent(now, 101, 100+probeBurstSize)
		for round := range uint64(100 + c.replies) { // the first hundred are late, from earlier bursts
			p.answered(now.Add(c.took), round+1)
		}
		if wait := p.due().Sub(now); wait != c.want {
			t.Errorf("%s: the next follows after %v, not %v", name, wait, c.want)
		}
	}
}
