package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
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
	control, backup := s.controls[0].control, s.storage[0].addr
	held := func() []*signedlog.Batch { return control.Batches(1, Start, s.now) }
	pinned := control.Revisions.State().Pinned(1)
	last := slices.IndexFunc(held(), func(b *signedlog.Batch) bool { return pinned.Contains(b.Head) })
	if last < 0 {
		t.Fatalf("the pins are %v", pinned)
	}
	before := len(held())
	for _, m := range attack.NewThief(s.root.Signer(1, 0), held()[last]).Next() {
		control.Receive(s.now, backup, &message.Message{Copy: m.Push})
	}
	if after := len(held()); after != before {
		t.Errorf("the control center took %d of the thief's batches", after-before)
	}
}
