package segment

import "slices"

// Holder answers requests about the segments in a store. It never reads what is in one.
type Holder struct {
	Store
	// arriving has what has come of some segments, the longest untouched first. Any control
	// process may go on where another stopped, so no piece need cross the link twice.
	arriving []*Piece
}

// NewHolder returns the holder of a store.
func NewHolder(s Store) *Holder { return &Holder{Store: s} }

// Serve answers a control process. A reply with a Fingerprint must wait for a sync.
func (h *Holder) Serve(q *Request) *Reply {
	reply := &Reply{Serial: q.Serial}
	for _, id := range q.List {
		reply.Held = append(reply.Held, h.Has(id))
	}
	if q.Put != nil {
		reply.Altered = h.altered(q.Put.ID) // the piece may repair it, and leave no trace
		h.take(q.Put)
	}
	switch {
	case q.Check != nil:
		signed := h.Get(q.Check.ID)
		if q.Check.ID.Names(signed) {
			reply.Fingerprint = new(q.Check.Fingerprint(signed))
			break
		}
		reply.Altered = reply.Altered || signed != nil
		if i := h.begun(q.Check.ID); i >= 0 {
			reply.Want = len(h.arriving[i].Bytes)
		}
	case q.Get != nil:
		// An altered copy is not worth sending.
		if signed := h.Get(q.Get.ID); q.Get.Offset > 0 || q.Get.ID.Names(signed) {
			reply.Bytes = PieceOf(q.Get.ID, signed, q.Get.Offset).Bytes
		} else {
			reply.Altered = signed != nil
		}
	}
	return reply
}

func (h *Holder) altered(id ID) bool {
	signed := h.Get(id)
	return signed != nil && !id.Names(signed)
}

func (h *Holder) begun(id ID) int {
	return slices.IndexFunc(h.arriving, func(p *Piece) bool { return p.ID == id })
}

// take adds what is new in a piece, unless it leaves a hole, and writes the segment once all of it has come.
func (h *Holder) take(p *Piece) {
	const maxArriving = 4 * MaxAtOnce // several processes may lead at once
	whole := &Piece{ID: p.ID}
	if i := h.begun(p.ID); i >= 0 {
		whole = h.arriving[i]
		h.arriving = slices.Delete(h.arriving, i, i+1)
	}
	if had := len(whole.Bytes) - p.Offset; 0 <= had && had < len(p.Bytes) {
		whole.Bytes = append(whole.Bytes, p.Bytes[had:]...)
	}
	if len(whole.Bytes) < p.Size {
		h.arriving = append(slices.Delete(h.arriving, 0, max(0, len(h.arriving)+1-maxArriving)), whole)
	} else if p.ID.Names(whole.Bytes) {
		h.Put(p.ID, whole.Bytes)
	}
}
