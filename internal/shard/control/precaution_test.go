package control_test

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

func TestARowIsSyncedBeforeItIsShown(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct{ twinIsDown, frozen, wantsKept bool }{
		"the twin is down":       {twinIsDown: true, wantsKept: true},
		"and the disk is frozen": {twinIsDown: true, frozen: true},
		"the twin is up":         {wantsKept: true},
		"and this one is frozen": {frozen: true},
	} {
		b := running(t)
		late := b.skip(21)
		if tc.twinIsDown {
			b.kill(center(1))
		}
		b.run(b.plan.Lag + time.Second)
		store, asked := b.disks[center(0)], []uint64(nil)
		sync := store.OnSync
		store.OnSync = func(ticket uint64) { asked = append(asked, ticket) }
		b.hear(2, late)

		// Each sync takes a step, in which a query could be answered. The power fails as one first shows the row.
		left := store
		for end := b.now.Add(10 * time.Second); left == store; b.run(step) {
			if b.now > end {
				t.Fatalf("%s: the row is never shown", name)
			}
			q, ready := b.above80(2), false
			q.Watermark = b.control(0).Watermark(b.now)
			pending := b.control(0).Begin(b.now, q, func() { ready = true })
			if b.drain(); ready && len(pending.Answer().Readings) == 1 {
				left = b.afterPowerCut(center(0))
			}
			for ; !tc.frozen && len(asked) > 0; asked = asked[1:] {
				sync(asked[0])
			}
		}

		for _, who := range b.order {
			b.kill(who)
		}
		b.start(center(0), left)
		if kept := len(b.ask(2).Readings) == 1; kept != tc.wantsKept {
			t.Errorf("%s: the row is kept: %v", name, kept)
		}
	}
}

// Each sync takes one step, and a flood brings a batch during each.
func TestInAFloodAQueryWaitsForTwoSyncsAtMost(t *testing.T) {
	t.Parallel()
	b := running(t, func(c *roster.Config) {
		for s := range c.Sensors {
			c.Sensors[s] = 40
		}
	})
	var flood []*report.Report
	for id := roster.SensorID(81); id < 120; id += 2 {
		flood = append(flood, b.skip(id))
	}
	b.run(b.plan.Lag + time.Second)
	store, asked := b.disks[center(0)], []uint64(nil)
	sync := store.OnSync
	store.OnSync = func(ticket uint64) { asked = append(asked, ticket) }

	b.hear(2, flood[0])
	b.run(step)
	ready := false
	b.control(0).Begin(b.now, b.above80(2), func() { ready = true })
	for i := 1; i <= 2; i++ {
		b.drain()
		if ready && i == 1 {
			t.Fatal("it waits for no sync")
		}
		begun := asked
		asked = nil
		b.hear(2, flood[i])
		b.drain()
		for _, ticket := range begun {
			sync(ticket)
		}
	}
	if b.drain(); !ready {
		t.Error("it still waits")
	}
}
