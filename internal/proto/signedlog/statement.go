package signedlog

import (
	"crypto/ed25519"
	"slices"

	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
)

// Inquiry asks for a subregion's rows as of a position in its log. Range
// queries, audits and challenges are all inquiries, so a node cannot answer
// one kind honestly without committing itself for the others.
type Inquiry struct {
	ID        uint64
	Subregion int
	// Only batches numbered past Floor and within AsOf count, on whatever branch.
	Floor, AsOf Vector
	// Branches says which branches those are: see Archive.branches.
	Branches Hash `cbor:",omitzero"`
	// The window is From < time <= To.
	From, To roster.Time
	// Values gives the wanted range for each kind; an empty one skips the kind.
	Values [roster.Kinds]roster.Range
	// Slots, if not empty, makes this a challenge about those slots alone.
	Slots []roster.Slot
}

// Everything is the Values of an inquiry that wants every row.
var Everything = [roster.Kinds]roster.Range{roster.AllValues, roster.AllValues}

// Wants reports whether the row belongs in the answer.
func (q *Inquiry) Wants(plan *roster.Plan, r Row) bool {
	if !q.Values[plan.Kind(r.Sensor)].Contains(r.Value) {
		return false
	}
	t := plan.TimeOf(r.Slot)
	return q.From < t && t <= q.To && (len(q.Slots) == 0 || slices.Contains(q.Slots, r.Slot))
}

// Spans reports whether the batch at this position counts.
func (q *Inquiry) Spans(inc Incarnation, seq uint64) bool {
	return q.Floor.Of(inc).Seq < seq && seq <= q.AsOf.Of(inc).Seq
}

// Statement is a storage node's answer to an Inquiry. Signing it says: "I hold
// the log up to AsOf, and these are all such rows newer than Horizon."
type Statement struct {
	Node        int
	Incarnation Incarnation
	Horizon     roster.Time
	Inquiry     Inquiry
	Rows        Rows
}

// Sign signs the statement.
func (s *Statement) Sign(key ed25519.PrivateKey) codec.Signed {
	return codec.Sign(key, kindStatement, s)
}

// OpenStatement decodes a statement and checks that the node it names signed
// it. The rows come back in order and without repeats.
func OpenStatement(signed codec.Signed, public *keys.Public) (*Statement, error) {
	s := new(Statement)
	if err := signed.Peek(kindStatement, s); err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(public.Of(s.Node), signed.By) {
		return nil, codec.ErrSignature
	}
	s.orderRows()
	return s, nil
}

func (s *Statement) orderRows() {
	slices.SortFunc(s.Rows, CompareRows)
	s.Rows = slices.Compact(s.Rows)
}

// Padded reports whether a statement is over twice as long as it takes to say the same. It checks no signature.
func Padded(signed codec.Signed) bool {
	s := new(Statement)
	if signed.Peek(kindStatement, s) != nil {
		return true
	}
	s.orderRows()
	return len(signed) > 2*(len(codec.Assemble(kindStatement, s, nil))+ed25519.SignatureSize)
}
