package control_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/control"
)

// asking is a query that has been admitted.
type asking struct {
	*control.PendingQuery
	ready bool
}

func (b *bench) begin(q query.Query) *asking {
	a := new(asking)
	q.Watermark = b.control(0).Watermark(b.now)
	a.PendingQuery = b.control(0).Begin(b.now, q, func() { a.ready = true })
	return a
}

// A primary that hides the end of its log is exposed by its backups, however slowly they are read.
func TestABackupThatIsStillDeliveringIsWaitedFor(t *testing.T) {
	b := running(t)
	log := signedlog.Log{Subregion: 2}
	var shown []message.Holding
	var waiting []func()
	hiding := false
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		switch {
		case to != center(0):
		case from == store(2) && m.Status != nil && !hiding && m.Status.Holdings != nil:
			shown = m.Status.Holdings
		case from == store(2) && m.Status != nil && hiding:
			m.Status.Holdings = shown
		case from == store(2) && m.Push != nil && hiding:
			return nil
		case m.Batches != nil && m.Batches.Fetch.Log == log && hiding:
			m.Batches.Batches = m.Batches.Batches[:min(1, len(m.Batches.Batches))]
			waiting = append(waiting, func() { b.control(0).Receive(b.now, from, m) })
			return nil
		}
		return m
	}
	b.run(2 * time.Second)
	b.ask(2)
	hiding = true
	b.run(10 * time.Second)
	for range 4 {
		for _, deliver := range waiting {
			deliver()
		}
		waiting = nil
		b.run(300 * time.Millisecond)
	}
	b.expect(b.ask(2), api.Unavailable, 0, 0)
}

func TestQueriesUnderHeavyDemandShareFreshProbes(t *testing.T) {
	const subregions, dead, queries = 60, 41, 400
	b := running(t, func(c *roster.Config) { c.Sensors, c.Replicas = slices.Repeat([]int{perSubregion}, subregions), 1 })
	probes := 0
	b.tamper = func(_, _ message.Addr, m *message.Message) *message.Message {
		if m.Probe != nil {
			probes++
		}
		return m
	}
	everywhere := b.above80(0)
	everywhere.Subregions = api.Span(0, subregions-1)
	var all []*asking
	for i := range queries {
		if i == queries/2 {
			b.kill(store(dead))
		}
		all = append(all, b.begin(everywhere))
		b.now = b.now.Add(100 * time.Microsecond)
		if node := b.control(0); node.Due() <= b.now {
			node.Tick(b.now)
		}
		b.drain()
	}
	if !all[queries/4].ready || probes > queries*subregions/10 {
		t.Fatalf("after %d probes, an early query is answered: %v", probes, all[queries/4].ready)
	}
	b.run(2 * b.plan.Deadline)
	for i, a := range all {
		if !a.ready {
			t.Fatalf("query %d was never answered", i)
		}
		for _, p := range a.Answer().Subregions {
			if p.Subregion != dead && p.Label != api.Complete || p.Subregion == dead && i >= queries/2 && p.Label != api.Unavailable {
				t.Fatalf("query %d: %+v", i, p)
			}
		}
	}
}

// A reply releases the queries that came before its probe, and no later one.
func TestAReplyServesOnlyEarlierQueries(t *testing.T) {
	b := running(t)
	var held []*message.Message
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		if from == store(2) && to == center(0) && m.Status != nil {
			held = append(held, m)
			return nil
		}
		return m
	}
	first := b.begin(b.above80(2))
	b.drain()
	second := b.begin(b.above80(2))
	b.drain()
	b.control(0).Receive(b.now, store(2), held[0])
	if !first.ready || second.ready {
		t.Fatalf("ready: the first %v, the second %v", first.ready, second.ready)
	}
	b.control(0).Disconnected(b.now, store(2))
	if !second.ready {
		t.Fatal("a query waits for a node whose link is known to be broken")
	}
	b.expect(first.Answer(), api.Complete, 0, 0)
	b.expect(second.Answer(), api.Unavailable, 0, 0)
}
