package audit

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/office"
	"example.com/levee/internal/shard/parttest"
	"example.com/levee/internal/shard/view"
)

// rig is an auditor with no peers.
type rig struct {
	*parttest.Process
	Host
	t       *testing.T
	auditor *Auditor
}

func newRig(t *testing.T, adjust ...func(*roster.Config)) *rig {
	r := &rig{Process: parttest.New(t, adjust...), t: t}
	r.auditor = New(r.Env, rand.NewChaCha8([32]byte{}), r.Office, r)
	r.Apply = func(sub *view.Subregion, in signedlog.Head, filed office.Record) {
		r.auditor.Withhold(sub, filed.Proof, in)
	}
	return r
}

func (*rig) TellPeers(int, *message.Message) {}

func (*rig) Unseen(*view.Subregion) func(roster.Period) bool {
	return func(roster.Period) bool { return false }
}

// downHolder is one whose node is down.
type downHolder struct{ view.Holder }

func (h downHolder) Node() view.Node { return downNode{h.Holder.Node()} }

type downNode struct{ view.Node }

func (downNode) Down() bool { return true }

// asked removes and returns the inquiries sent so far.
func (r *rig) asked() (all []*signedlog.Inquiry) {
	for _, m := range r.Sent {
		all = append(all, &m.Inquiry.Inquiry)
	}
	r.Sent = nil
	return all
}

// answerAll has the primary answer inquiries, and those that follow from them, and returns them all. It may hide every row.
func (r *rig) answerAll(hide bool) (all []*signedlog.Inquiry) {
	for len(r.Sent) > 0 {
		for _, q := range r.asked() {
			s := &signedlog.Statement{Node: 2, Inquiry: *q}
			if all = append(all, q); !hide {
				s.Rows, _ = r.Sub.Data.Rows(q)
			}
			r.auditor.TakeAnswer(r.Sub.Primary(), &message.Answer{ID: q.ID, Statement: s.Sign(r.Authority.Storage(2).Signer)})
		}
	}
	return all
}

// requireCover requires inquiries to ask once about each time in a window, in pieces of at most a span.
func (r *rig) requireCover(asked []*signedlog.Inquiry, from, to roster.Time, span time.Duration) {
	r.t.Helper()
	for _, q := range asked {
		if q.From != from || q.To.Sub(q.From) > span {
			r.t.Fatalf("after %v it asks from %v to %v", from, q.From, q.To)
		}
		from = q.To
	}
	if from != to {
		r.t.Fatalf("it asks up to %v, not %v", from, to)
	}
}
