package control_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// starve keeps every batch from some storage nodes, as a narrow link would for a while.
func (b *bench) starve(nodes ...int) {
	b.tamper = func(_, to message.Addr, m *message.Message) *message.Message {
		for _, node := range nodes {
			if to == store(node) && (m.Batches != nil || m.Push != nil) {
				return nil
			}
		}
		return m
	}
}

// requireCopiesOnlyOnceFed requires that no replica counts three copies of subregion 2 until the tampering ends.
func (b *bench) requireCopiesOnlyOnceFed() {
	b.t.Helper()
	for range 10 * time.Second / step {
		b.run(step)
		for c := range 2 {
			if b.control(c).Nodes(b.now)[2].Copies == 3 {
				b.t.Fatalf("control %d counts a holder that lacks old batches", c)
			}
		}
	}
	b.heal()
	b.run(20 * time.Second)
	for c := range 2 {
		if copies := b.control(c).Nodes(b.now)[2].Copies; copies != 3 {
			b.t.Errorf("after the refill, control %d counts %d copies", c, copies)
		}
	}
}

func TestAHolderIsACopyOnlyByAComparisonSinceItWasAway(t *testing.T) {
	for name, away := range map[string]func(*bench) *disk.Memory{
		"its own disk": func(b *bench) *disk.Memory { return b.disks[store(3)] },
		"an empty disk, and processes that started meanwhile": func(b *bench) *disk.Memory {
			for c := range 2 {
				b.start(center(c), b.disks[center(c)])
			}
			b.run(20 * time.Second)
			return disk.NewMemory()
		},
		"an empty disk, and processes that start with none": func(b *bench) *disk.Memory {
			for c := range 2 {
				b.start(center(c), disk.NewMemory())
			}
			return disk.NewMemory()
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := running(t)
			b.kill(store(3))
			b.run(time.Minute)
			d := away(b)
			b.starve(3)
			b.start(store(3), d)
			b.requireCopiesOnlyOnceFed()
		})
	}
}

func TestRecordsMadeDuringAnOutageAreOwedAtOnceAfterIt(t *testing.T) {
	b := running(t)
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		if from.Role != to.Role {
			return nil
		}
		return m
	}
	b.run(20 * time.Second)
	b.confirmedOrder(25, api.VerbRetire)
	b.heal()
	b.starve(1, 2, 3)
	b.requireCopiesOnlyOnceFed()
}

func TestAFollowerThatGetsNoRepliesCountsNoCopies(t *testing.T) {
	b := running(t)
	b.tamper = func(_, _ message.Addr, m *message.Message) *message.Message {
		if m.Asks != nil {
			return nil
		}
		return m
	}
	b.run(5 * time.Second)
	if leader, follower := b.control(0).Nodes(b.now)[2].Copies, b.control(1).Nodes(b.now)[2].Copies; leader != 3 || follower != 0 {
		t.Errorf("the leader counts %d copies, and the follower %d", leader, follower)
	}
	b.tamper = nil
	b.run(3 * time.Second)
	if copies := b.control(1).Nodes(b.now)[2].Copies; copies != 3 {
		t.Errorf("with replies again, it counts %d", copies)
	}
}

// confirmedOrder gives control 0 an order about a sensor.
func (b *bench) confirmedOrder(id roster.SensorID, what string) {
	b.t.Helper()
	b.confirmedOrderAfter(2*time.Second, id, what)
}

// heldRetirement is how long one takes that neither storage nor every replica has.
const heldRetirement = 4500 * time.Millisecond

func (b *bench) confirmedOrderAfter(wait time.Duration, id roster.SensorID, what string) {
	b.t.Helper()
	confirmed := false
	action := api.Action{At: b.now.Stamp(), What: what, Subject: fmt.Sprint("sensor ", id)}
	if err := b.control(0).ActOnSensor(b.now, id, action, nil, func() { confirmed = true }); err != nil {
		b.t.Fatal(err)
	}
	if b.run(wait); !confirmed {
		b.t.Fatal("the order was not confirmed")
	}
}

func TestLogsOfManyChainsOutlastARestartOfEveryHolder(t *testing.T) {
	const starts = 20
	b := running(t)
	r := b.skip(21)
	b.hear(2, r)
	b.run(5 * time.Second)
	b.mute[25] = true
	for range starts {
		b.start(center(0), b.disks[center(0)])
		b.start(store(2), b.disks[store(2)])
		b.run(5 * time.Second)
		b.confirmedOrder(25, api.VerbRetire)
	}
	b.work = nil
	for s := range b.plan.Subregions() {
		b.start(store(s), b.disks[store(s)])
	}
	for c := range 2 {
		b.start(center(c), disk.NewMemory())
	}
	b.run(time.Minute)
	for c := range 2 {
		a, actions, copies := b.askAt(c, b.above80(2)), len(b.control(c).Actions()), b.control(c).Nodes(b.now)[2].Copies
		if a.Label == api.Unavailable || len(a.Readings) != 1 || actions != starts || copies != 3 {
			t.Errorf("control %d says %s with %d rows, and has %d actions and %d copies", c, a.Label, len(a.Readings), actions, copies)
		}
	}
}
