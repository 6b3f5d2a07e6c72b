package control_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

func TestAStreamsIDDoesNotPassReadingsThatOnlyAPromptTwinHas(t *testing.T) {
	b := running(t)
	b.killHolders(2)
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		if from == center(0) && to == center(1) && m.Batches != nil && !m.Batches.Fetch.Log.Office {
			return nil
		}
		return m
	}
	held := func() bool {
		return slices.ContainsFunc(b.control(1).Level().Behind, func(s roster.Span) bool { return s.Contains(2) })
	}
	b.start(center(1), disk.NewMemory())
	if b.run(time.Minute); !held() {
		t.Error("a reader who resumes at the twin would not be sent the readings of the dead node's log")
	}
	b.heal()
	if b.run(10 * time.Second); held() {
		t.Error("the id stands still, though the twin's readings have come")
	}
}
