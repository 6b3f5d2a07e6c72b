package control_test

import (
	"testing"
	"time"

	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/control"
)

// Each sync takes one step, and a flood brings a batch during each. A query waits for the batches before its replies, and its answer also has those that came during that wait.
func TestKnownIssueUnderSteadyLoadARowIsShownBeforeItIsSynced(t *testing.T) {
	t.Parallel()
	known.IssueIf(t, losesShownRow(t, 10) || losesShownRow(t, 11) || losesShownRow(t, 12), "on a sound disk, a power cut takes a row that a query has shown")
}

// losesShownRow has the row come at a given step.
func losesShownRow(t *testing.T, at int) bool {
	b := running(t, func(c *roster.Config) {
		for s := range c.Sensors {
			c.Sensors[s] = 40
		}
	})
	var flood []*report.Report // next door
	for id := roster.SensorID(41); id < 80; id += 2 {
		flood = append(flood, b.skip(id))
	}
	late := b.skip(81)
	b.run(b.plan.Lag + time.Second)
	store, asked := b.disks[center(0)], []uint64(nil)
	sync := store.OnSync
	store.OnSync = func(ticket uint64) { asked = append(asked, ticket) }

	// One query is always open. The power fails as one first shows the row.
	left, ready := store, true
	var pending *control.PendingQuery
	for i := 0; left == store; i++ {
		if i == len(flood) {
			t.Fatal("the row is never shown")
		}
		begun := asked
		asked = nil
		if b.hear(1, flood[i]); i == at {
			b.hear(2, late)
		}
		if b.run(step); ready {
			q := b.above80(2)
			q.Watermark, ready = b.control(0).Watermark(b.now), false
			pending = b.control(0).Begin(b.now, q, func() { ready = true })
		}
		for _, ticket := range begun {
			sync(ticket)
		}
		if b.drain(); ready && len(pending.Answer().Readings) == 1 {
			left = b.afterPowerCut(center(0))
		}
	}

	for _, who := range b.order {
		b.kill(who)
	}
	b.start(center(0), left)
	return len(b.ask(2).Readings) == 0
}
