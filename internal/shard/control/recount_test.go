package control

import (
	"slices"
	"testing"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
)

// A node has lied about one chain, which never moves again. It is honest by the time of the recount.
func TestARecountEndsAnOldLieAndUndoesNothingNewer(t *testing.T) {
	for name, tc := range map[string]struct {
		liedIn    uint32
		overtaken bool
	}{
		"in its turn":           {5, false},
		"overtaken":             {5, true},
		"after a false version": {1 << 31, false},
	} {
		r := newRig(t)
		first, lie := r.child(root), r.child(signedlog.Head{Incarnation: live + 1})
		second := r.child(first.Head)
		claiming := func(tips ...signedlog.Head) []message.Holding {
			return []message.Holding{{Log: first.Log, Vector: tips}}
		}
		r.status(1, message.Status{Version: tc.liedIn, Holdings: claiming(first.Head, lie.Head)})
		r.after(steady.Seldom)
		r.probes.probe(r.layout.node(1))
		reply := r.statusFor(r.sent[len(r.sent)-1].Probe, message.Status{Version: 5, Whole: true, Holdings: claiming(first.Head)})
		later := func() { r.answerProbe(1, message.Status{Version: 6, Holdings: claiming(second.Head)}) }
		if tc.overtaken {
			later()
		}
		if r.tell(1, reply); !tc.overtaken {
			later()
		}
		r.tell(1, reply) // a packet may come twice
		if got := r.sub.holders[1].data.Claimed(); !slices.Equal(got, signedlog.Vector{second.Head}) {
			t.Errorf("%s: it is taken to hold %v", name, got)
		}
	}
}
