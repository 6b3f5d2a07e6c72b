package segment

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"

	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// kind differs from every other kind that the Authority signs.
const kind = 'S'

// Interval is the periods First to Last of one subregion.
type Interval struct {
	Subregion   int
	First, Last roster.Period
}

// IntervalAt returns the interval that holds a period.
func IntervalAt(plan *roster.Plan, subregion int, p roster.Period) Interval {
	first := p - p%plan.IntervalPeriods()
	return Interval{subregion, first, first + plan.IntervalPeriods() - 1}
}

// Times returns when the interval begins, and when the next one does.
func (s Interval) Times(plan *roster.Plan) (from, until roster.Time) {
	return plan.PeriodStart(s.First), plan.PeriodStart(s.Last + 1)
}

// ID names a segment by its content.
type ID struct {
	Interval
	Hash signedlog.Hash
}

// IDOf returns the id of one of the interval's segments.
func (s Interval) IDOf(signed []byte) ID { return ID{s, sha256.Sum256(signed)} }

// Compare orders ids by time, then subregion.
func Compare(a, b ID) int {
	return cmp.Or(cmp.Compare(a.Last, b.Last), cmp.Compare(a.Subregion, b.Subregion), bytes.Compare(a.Hash[:], b.Hash[:]))
}

// Names reports whether these are the segment's very bytes.
func (id ID) Names(signed []byte) bool { return sha256.Sum256(signed) == id.Hash }

// Segment is part of what is known of one subregion over an interval. The union of the interval's
// segments is all of it.
type Segment struct {
	Interval
	// Readings pack best when each sensor's are together, in order of time.
	Readings Readings
	Notes    []Note `cbor:",omitempty"`
	// Conflicts are the slots of which a sensor gave more than one version.
	Conflicts []roster.Slot `cbor:",omitempty"`
	// Replies has what storage nodes signed for each Denial in the notes.
	Replies []Replies `cbor:",omitempty"`
	// Batches are originals that a gap or an alarm rests on, from the subregion's log.
	// A segment that has any has nothing else.
	Batches []codec.Signed `cbor:",omitempty"`
}

// Note is a reading that is missing or was withheld.
type Note struct {
	Slot      roster.Slot       `cbor:"1,keyasint"`
	Band      roster.Band       `cbor:"2,keyasint"`
	Witnesses []roster.SensorID `cbor:"3,keyasint,omitempty"`
	Denial    *Denial           `cbor:"4,keyasint,omitempty"`
	// Proof is the office batch that proves it withheld, with this Value.
	Proof *signedlog.Head `cbor:"5,keyasint,omitempty"`
	Value roster.Value    `cbor:"6,keyasint,omitempty"`
}

// Denial names a challenge that primary and backup answered without the reading.
type Denial struct {
	// Period is that of the challenge's newest slot, so that its replies expire last.
	Period roster.Period
	ID     uint64
}

// Replies are the statements behind a Denial, the primary's first.
type Replies struct {
	Denial     Denial
	Statements []codec.Signed
}

// Sign signs the segment.
func (s *Segment) Sign(key ed25519.PrivateKey) (ID, codec.Signed) {
	signed := codec.Sign(key, kind, s)
	return s.IDOf(signed), signed
}

// Open decodes a segment and checks that the Authority signed it.
func Open(signed codec.Signed, public *keys.Public) (*Segment, error) {
	if !public.EverSigned(signed) {
		return nil, codec.ErrSignature
	}
	return Decode(signed)
}

// Decode is Open for bytes that a trusted ID names.
func Decode(signed codec.Signed) (*Segment, error) {
	s := new(Segment)
	if err := decode(signed, s); err != nil {
		return nil, err
	}
	return s, nil
}

// ReadingsOf is Decode for the readings alone. They share memory with signed, unless an earlier release made it.
func ReadingsOf(signed codec.Signed) (Packed, error) {
	var s struct{ Readings Packed }
	err := decode(signed, &s)
	return s.Readings, err
}

func decode(signed codec.Signed, into any) error {
	if len(signed) <= ed25519.SignatureSize || signed[0] != kind {
		return codec.ErrSignature
	}
	if err := codec.DecodeOwn(signed[1:len(signed)-ed25519.SignatureSize], into); err != nil {
		return fmt.Errorf("a segment cannot be read: %w", err)
	}
	return nil
}
