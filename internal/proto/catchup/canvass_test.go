package catchup

import (
	"slices"
	"testing"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/steady"
)

func TestACanvassNeedsFreshWordFromMostNodesAndEveryLiveControl(t *testing.T) {
	twin := message.Addr{Role: message.Control, Index: 1}
	for name, tc := range map[string]struct {
		level, alive []message.Addr
		want         bool
	}{
		"one node":             {[]message.Addr{addr(0), twin}, nil, false},
		"all but a liar":       {[]message.Addr{addr(0), addr(1)}, nil, true},
		"the twin knows more":  {[]message.Addr{addr(0), addr(1), addr(2)}, []message.Addr{twin}, false},
		"the twin is the same": {[]message.Addr{addr(0), addr(1), twin}, []message.Addr{twin}, true},
	} {
		polls := map[message.Addr]steady.Time{}
		g := NewGossip(revision.NewBook(revision.Signers{Authority: reviser.Key()}), sender(func(to message.Addr, m *message.Message) {
			polls[to] = max(polls[to], m.Revisions.Poll)
		}), []message.Addr{addr(0), addr(1), addr(2), twin}, 1<<20)
		now := steady.Start
		if g.Canvassed(now, now, tc.alive) || len(polls) != 4 {
			t.Fatalf("%s: it is done at once, or has asked only %v", name, polls)
		}
		for who, poll := range polls {
			reply := &revision.Note{Echo: poll, Digest: revision.ID{1}}
			if slices.Contains(tc.level, who) {
				reply.Digest = g.Book().State().Digest
			}
			g.Take(now+1, who, reply)
		}
		if got := g.Canvassed(now+1, now, tc.alive); got != tc.want || g.Canvassed(now+2, now+2, tc.alive) {
			t.Errorf("%s: it is done: %v, or old replies count", name, got)
		}
	}
}
