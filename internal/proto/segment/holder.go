package segment

import (
	"bytes"
	"slices"
)

// Holder is a storage node's side of keeping segments. It does as the control
// center asks, and never reads what is in one.
type Holder struct {
	Store
	// arriving has the segments that each control process is sending, the longest untouched first.
	arriving map[int][]*Piece
}

// NewHolder returns the holder of a store.
func NewHolder(s Store) *Holder { return &Holder{s, map[int][]*Piece{}} }

// Serve answers a control process. The reply to a Check must wait for a sync.
func (h *Holder) Serve(control int, q *Request) *Reply {
	reply := &Reply{Serial: q.Serial}
	for _, id := range q.List {
		reply.Held = append(reply.Held, h.Has(id))
	}
	switch {
	case q.Check != nil:
		if signed := h.Get(q.Check.ID); signed != nil {
			reply.Fingerprint = new(q.Check.Fingerprint(signed))
		}
	case q.Get != nil:
		signed := h.Get(q.Get.ID)
		rest := signed[min(max(0, q.Get.Offset), len(signed)):]
		reply.Bytes = rest[:min(max(0, q.Get.Size), len(rest))]
	case q.Put != nil:
		reply.Mended = h.take(control, q.Put)
	}
	return reply
}

// take writes a segment once all of it has come. One that lost a piece is
// dropped, and the check that follows finds that out. It reports whether it wrote over an altered copy.
func (h *Holder) take(control int, p *Piece) (mended bool) {
	whole, arriving := &Piece{ID: p.ID}, h.arriving[control]
	if i := slices.IndexFunc(arriving, func(begun *Piece) bool { return begun.ID == p.ID }); i >= 0 {
		if len(arriving[i].Bytes) == p.Offset {
			whole = arriving[i]
		}
		arriving = slices.Delete(arriving, i, i+1)
	}
	whole.Bytes = append(whole.Bytes, p.Bytes...)
	if p.Offset+len(p.Bytes) < p.Size {
		h.arriving[control] = append(slices.Delete(arriving, 0, max(0, len(arriving)+1-MaxAtOnce)), whole)
		return false
	}
	h.arriving[control] = arriving
	if !p.ID.Names(whole.Bytes) {
		return false
	}
	old := h.Get(p.ID)
	mended = old != nil && !bytes.Equal(old, whole.Bytes)
	h.Put(p.ID, whole.Bytes)
	return mended
}
