package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/world/attack"
	"example.com/levee/internal/world/scenario"
)

// A backup that is captured later has a good certificate, and can pass on what the thief signs.
func TestABackupCannotAddToALogThatIsPinned(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Parse(t.Name(), []byte(`
extends: calm
layout: {subregions: 3, sensors: 20, length: 100}
faults: [{what: rekey, who: storage 1, at: 60s, for: 1s}]`))
	if err != nil {
		t.Fatal(err)
	}
	s, err := New(sc, Options{})
	if err != nil {
		t.Fatal(err)
	}
	if err := s.RunUntil(t.Context(), 80*time.Second); err != nil {
		t.Fatal(err)
	}
	control, backup := s.controls[0].control, s.storage[0]
	held := func() []*signedlog.Batch { return control.Batches(1, Start, s.now) }
	pinned := control.Revisions.State().Pinned(1)
	last := slices.IndexFunc(held(), func(b *signedlog.Batch) bool { return pinned.Contains(b.Head) })
	if last < 0 {
		t.Fatalf("the pins are %v", pinned)
	}
	for i, m := range attack.NewThief(s.root.Signer(1, 0), held()[last]).Next()[1:] {
		fence := &fence{Node: backup.node, out: backup.process, stolen: m.Push, start: signedlog.Incarnation(i + 1)}
		backup.node = fence
		if err := s.RunUntil(t.Context(), s.Elapsed()+3*time.Second); err != nil {
			t.Fatal(err)
		}
		backup.node = fence.Node
		if taken := slices.ContainsFunc(held(), func(b *signedlog.Batch) bool { return b.Head == m.Push.Head }); taken || !fence.served {
			t.Errorf("the thief's batch %d was fetched: %v, and taken: %v", i, fence.served, taken)
		}
	}
}

// fence is a captured backup that claims a thief's batch, and serves it.
type fence struct {
	message.Node
	out    message.Sender
	stolen *signedlog.Batch
	start  signedlog.Incarnation
	served bool
}

func (f *fence) Receive(now roster.Time, from message.Addr, m *message.Message) {
	switch {
	case m.Probe != nil:
		f.out.Send(from, &message.Message{Status: &message.Status{Serial: m.Probe.Serial, Version: 1, Whole: true, Incarnation: f.start, Now: now,
			Holdings: []message.Holding{{Log: f.stolen.Log, Vector: signedlog.Vector{f.stolen.Head}}}}})
	case m.Fetch != nil && m.Fetch.Log == f.stolen.Log:
		f.served = true
		f.out.Send(from, &message.Message{Batches: &message.Batches{Fetch: *m.Fetch, Batches: []*signedlog.Batch{f.stolen}}})
	default:
		f.Node.Receive(now, from, m)
	}
}
