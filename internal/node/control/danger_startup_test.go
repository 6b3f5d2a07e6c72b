package control_test

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// restartControls starts every replica again, as after a power cut of their site.
func (b *bench) restartControls() {
	b.work = nil
	for c := range b.plan.Controls() {
		b.start(center(c), b.afterPowerCut(center(c)))
	}
}

func (b *bench) killControls() {
	for c := range b.plan.Controls() {
		b.kill(center(c))
	}
}

// crawl has each fetch of reports take a second or more, and bring one batch.
func (b *bench) crawl() {
	var held []func()
	var due roster.Time
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		if b.now >= due {
			b.work, held, due = append(b.work, held...), nil, b.now.Add(time.Second)
		}
		if from.Role != message.Storage || m.Batches == nil || m.Batches.Fetch.Log.Office || len(m.Batches.Batches) == 0 {
			return m
		}
		m.Batches.Batches = m.Batches.Batches[:1]
		held = append(held, func() { b.nodes[to].Receive(b.now, from, m) })
		return nil
	}
}

func TestAPresentFloodDoesNotWaitForTheBacklogAfterAStart(t *testing.T) {
	t.Parallel()
	b := running(t, oneReplica)
	b.killControls()
	b.run(20 * time.Minute)
	b.crawl()
	b.restartControls()
	b.flooding(90 * time.Second)
	if b.control(0).Ready() {
		t.Fatal("the backlog has been read")
	}
	b.requireDangerAcknowledged("during the backlog", false)

	b.heal()
	b.flooding(2 * time.Minute)
	if b.requireDangerAcknowledged("after the backlog", false); !b.control(0).Ready() {
		t.Error("it has not caught up")
	}
}
