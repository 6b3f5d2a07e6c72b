package storage_test

import (
	"slices"
	"testing"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

func TestANewStrayDoesNotWaitBehindABacklog(t *testing.T) {
	r := newRig(t)
	for batch := range 20 {
		var junk [][]byte
		for i := range 100 {
			forged := r.reading(self, 0)
			forged.Value = roster.Value(100*batch + i)
			junk = append(junk, r.seal(forged))
		}
		r.tell(store(2), message.Message{Push: r.batchOf(2, junk...)})
		r.sync()
	}
	genuine := r.seal(r.reading(self, 1))
	r.tell(store(2), message.Message{Push: r.batchOf(2, genuine)})
	if b := r.next(); b == nil || !slices.ContainsFunc(b.Entries, func(e []byte) bool { return slices.Equal(e, genuine) }) {
		t.Error("the next batch lacks the newest stray")
	}
}
