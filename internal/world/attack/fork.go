package attack

import (
	"slices"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/signedlog"
)

// fork is a second history of a captured storage node's own log, with some reports cut out.
// The honest node inside keeps the first, and never learns of the second: the
// fork translates every position that passes. Batches keep their numbers.
//
// RewriteLog pushes the first history, since its receipts rest on that, but claims the second and
// gives it up only when asked. The attackers that refuse reports show only the second, which is
// how they refuse those that the honest node adopts from its neighbours.
type fork struct {
	t   *capturedStorage
	log signedlog.Log
	// alone says that nobody is shown the first history.
	alone bool
	// twins is keyed by the first history's hashes, and firsts by the second's.
	twins  map[signedlog.Hash]twin
	firsts map[signedlog.Hash]signedlog.Hash
	// cut is the reports that the second history lacks.
	cut     map[report.ID]bool
	cutRows map[signedlog.Row]bool
	// judged is the last batch whose entries were decided on, and shown its twin.
	judged signedlog.Head
	shown  *signedlog.Batch
	// tips is those of the first history, and asked the heads that the inquiry in hand names.
	tips, asked signedlog.Vector
	// stalled is set while no backup confirms the first history. A push that was lost, or
	// put off, is made good only by a fetch, so fetches are then answered with the first.
	stalled bool
	// unled is set while the honest node may have no leader, and so push nothing. reading is set while it is asked for those batches.
	unled, reading bool
}

type twin struct {
	hash signedlog.Hash
	// cut is the indexes of the entries left out, ascending.
	cut []int
}

func newFork(t *capturedStorage) fork {
	return fork{
		t: t, log: signedlog.Log{Subregion: t.index},
		alone: !slices.ContainsFunc(t.attacks, func(p *activeAttack) bool { return p.Kind == RewriteLog }),
		twins: map[signedlog.Hash]twin{}, firsts: map[signedlog.Hash]signedlog.Hash{},
		cut: map[report.ID]bool{}, cutRows: map[signedlog.Row]bool{},
	}
}

// judge decides what to cut from a batch that has just been signed.
func (f *fork) judge(b *signedlog.Batch) {
	if b.Log != f.log || b.Head.Incarnation == f.judged.Incarnation && b.Head.Seq <= f.judged.Seq {
		return
	}
	if !f.alone && b.Head.Incarnation != f.judged.Incarnation {
		// Of an earlier chain it must copy back both histories, as after a restart.
		clear(f.twins)
		clear(f.firsts)
	}
	var cut []int
	for i, encoded := range b.Entries {
		if h, unwanted := f.unwanted(encoded); unwanted {
			cut = append(cut, i)
			f.cut[report.IDOf(encoded)] = true
			if h.HasReading {
				f.cutRows[signedlog.Row{Slot: h.Slot, Value: h.Value}] = true
				f.t.attackedOnce(h.Slot)
			}
		} else if h.HasReading {
			// Once a resend is in both histories, leaving its row out would be proof.
			delete(f.cutRows, signedlog.Row{Slot: h.Slot, Value: h.Value})
		}
	}
	f.judged, f.shown = b.Head, b
	if _, forked := f.twins[b.Parent.Hash]; forked || len(cut) > 0 {
		f.shown = f.reseal(b, cut)
		f.twins[b.Head.Hash], f.firsts[f.shown.Head.Hash] = twin{f.shown.Head.Hash, cut}, b.Head.Hash
	}
}

// catchUp judges the batches that were never pushed. Left as they are, they would follow a parent that nobody is ever shown.
func (f *fork) catchUp(asker message.Addr) {
	if !f.unled || !f.alone || len(f.twins) == 0 {
		return
	}
	f.reading = true
	for after := (signedlog.Head{}); after != f.judged; {
		after = f.judged
		f.t.inner.Receive(f.t.now, asker, &message.Message{Fetch: &message.Fetch{Log: f.log, After: after}})
	}
	f.reading = false
}

func (f *fork) unwanted(encoded []byte) (report.Header, bool) {
	if _, r := f.t.refusal(encoded); r != nil {
		return r.Header, true
	}
	h, err := report.ParseHeader(f.t.Plan, encoded)
	p := f.t.doing(RewriteLog)
	return h, err == nil && p != nil && h.HasReading && f.t.hides(p, signedlog.Row{Slot: h.Slot, Value: h.Value})
}

func (f *fork) reseal(b *signedlog.Batch, cut []int) *signedlog.Batch {
	c := signedlog.Contents{Log: b.Log, Parent: f.second(b.Parent)}
	for i, encoded := range b.Entries {
		if !slices.Contains(cut, i) {
			c.Entries = append(c.Entries, encoded)
		}
	}
	return signedlog.Sign(f.t.own.Signer, c)
}

func (f *fork) batch(b *signedlog.Batch) *signedlog.Batch {
	if b.Head == f.judged {
		return f.shown
	}
	if twin, ok := f.twins[b.Head.Hash]; ok {
		return f.reseal(b, twin.cut)
	}
	return b
}

func (f *fork) second(h signedlog.Head) signedlog.Head {
	if twin, ok := f.twins[h.Hash]; ok {
		h.Hash = twin.hash
	}
	return h
}

func (f *fork) first(h signedlog.Head) signedlog.Head {
	if hash, ok := f.firsts[h.Hash]; ok {
		h.Hash = hash
	}
	return h
}

func mapped[S ~[]E, E any](in S, change func(E) E) S {
	out := slices.Clone(in)
	for i := range out {
		out[i] = change(out[i])
	}
	return out
}

func translate(holdings []message.Holding, head func(signedlog.Head) signedlog.Head) []message.Holding {
	return mapped(holdings, func(h message.Holding) message.Holding {
		h.Vector = mapped(h.Vector, head)
		return h
	})
}

// outward translates a message from the honest node.
func (f *fork) outward(m *message.Message) *message.Message {
	if m.Push != nil {
		f.judge(m.Push)
	}
	if m.Status != nil {
		f.follow(m.Status)
	}
	switch {
	case len(f.twins) == 0:
	case m.Push != nil && f.alone:
		return &message.Message{Push: f.batch(m.Push)}
	case m.Status != nil:
		status := *m.Status
		status.Holdings = translate(status.Holdings, f.second)
		for i, h := range status.Holdings {
			if h.Log == f.log && h.Digest != nil && *h.Digest == f.tips.Digest() {
				status.Holdings[i].Digest = new(signedlog.Ordered(mapped(f.tips, f.second)).Digest())
			}
		}
		return &message.Message{Status: &status}
	case m.Batches != nil:
		reply := *m.Batches
		if reply.Tips = mapped(reply.Tips, f.second); !f.stalled {
			reply.Batches = mapped(reply.Batches, f.batch)
		}
		return &message.Message{Batches: &reply}
	}
	return m
}

// follow keeps up with the tips of the first history, of which a status may name only some.
func (f *fork) follow(status *message.Status) {
	f.stalled = !f.alone && status.Trouble == message.NoBackup
	for _, h := range status.Holdings {
		if h.Log == f.log {
			moved := func(tip signedlog.Head) bool { return len(h.Vector.Tips(tip.Incarnation)) > 0 }
			f.tips = signedlog.Ordered(append(slices.DeleteFunc(f.tips, moved), h.Vector...))
		}
	}
}

// inward translates a message for the honest node.
func (f *fork) inward(m *message.Message) *message.Message {
	switch {
	case len(f.twins) == 0:
	case m.Offer != nil:
		return &message.Message{Offer: translate(m.Offer, f.first)}
	case m.Batches != nil:
		reply := *m.Batches
		reply.Tips = mapped(reply.Tips, f.first)
		return &message.Message{Batches: &reply}
	case m.Inquiry != nil:
		q := *m.Inquiry
		f.asked, q.AsOf = q.AsOf, mapped(q.AsOf, f.first)
		return &message.Message{Inquiry: &q}
	case m.Stored != nil && f.alone:
		stored := *m.Stored
		stored.Head, stored.Shares = f.first(stored.Head), append([]keys.Tag{}, stored.Shares...)
		for _, i := range f.twins[stored.Head.Hash].cut {
			stored.Shares = slices.Insert(stored.Shares, min(i, len(stored.Shares)), 0)
		}
		return &message.Message{Stored: &stored}
	}
	return m
}

// restate gives a statement the rows of the second history, whichever was named. One that
// named other heads than its inquiry would be no answer at all.
func (f *fork) restate(s *signedlog.Statement) {
	if s.Inquiry.Subregion == f.t.index && len(f.twins) > 0 {
		s.Inquiry.AsOf = f.asked
		s.Rows = slices.DeleteFunc(s.Rows, func(r signedlog.Row) bool { return f.cutRows[r] })
	}
}

// earned returns the receipts for reports that the backups were sent.
func (f *fork) earned(receipts []report.Receipt) []report.Receipt {
	if !f.alone || len(f.cut) == 0 {
		return receipts
	}
	return slices.DeleteFunc(slices.Clone(receipts), func(r report.Receipt) bool { return f.cut[r.Report] })
}
