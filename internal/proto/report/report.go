package report

import (
	"encoding/binary"
	"errors"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
)

// MaxSize bounds an encoded report, in bytes.
const MaxSize = 512

// ErrMalformed means the bytes are no report that the roster allows.
var ErrMalformed = errors.New("malformed report")

// Header is the part of a report that storage reads.
type Header struct {
	roster.Slot
	// Subregion is where the reading was taken. X and Y place it there, in
	// 256ths of the length and width.
	Subregion int
	X, Y      uint8
	// HasReading is false in a report that only hurries witness records. Its
	// slot then says nothing about a reading.
	HasReading bool
	Value      roster.Value
	// Attempt counts earlier sendings of this reading, up to Recalled.
	Attempt uint8
}

// Report is one tagged message from a sensor. Parsing proves nothing: see Authentic.
type Report struct {
	Header
	// Earlier is the sender's own readings that still lack a receipt.
	Earlier []Claim
	// Block is the neighbours' digests that the sender witnessed.
	Block Block
	// Trail is what the sender saw of the relays that it used.
	Trail Trail
}

// The flags of the first byte. Every report has isReport.
const (
	hasReading   = 1 << 0
	isResend     = 1 << 1
	hasEarlier   = 1 << 2
	hasPlain     = 1 << 3
	hasTrail     = 1 << 4
	hasAggregate = 1 << 5
	isReport     = 1 << 6
	isWide       = 1 << 7
)

func flag(bit byte, set bool) byte {
	if set {
		return bit
	}
	return 0
}

// Encode returns the report's bytes, ending in the sender's tag, which covers all the others.
func (r *Report) Encode(_ *roster.Plan, own *keys.MAC) []byte {
	b := r.body()
	return binary.BigEndian.AppendUint64(b, uint64(own.Tag(keys.ForReport, b)))
}

func (r *Report) body() []byte {
	flags := isReport | flag(isWide, r.wide()) | flag(hasReading, r.HasReading) | flag(isResend, r.Attempt > 0) |
		flag(hasEarlier, len(r.Earlier) > 0) | flag(hasTrail, !r.Trail.Empty()) |
		flag(hasPlain, len(r.Block.Plain) > 0) | flag(hasAggregate, len(r.Block.aggregate.members) > 0)
	b := append(make([]byte, 0, 64), flags)
	b = append(r.appendPlace(b), r.X, r.Y)
	if r.HasReading {
		b = binary.BigEndian.AppendUint16(b, uint16(r.Value))
	}
	if r.Attempt > 0 {
		b = append(b, r.Attempt)
	}
	if len(r.Earlier) > 0 {
		b = append(b, byte(len(r.Earlier)))
		for _, c := range r.Earlier {
			b = append(binary.AppendVarint(b, int64(r.Period-c.Period)), byte(c.Band), byte(c.Subregion-r.Subregion))
		}
	}
	if flags&hasPlain != 0 {
		b = r.Block.appendPlain(b, &r.Header)
	}
	if flags&hasAggregate != 0 {
		b = r.Block.aggregate.append(b, &r.Header)
	}
	if !r.Trail.Empty() {
		b = r.Trail.append(b, &r.Header)
	}
	return b
}

// ParseHeader reads only the header, of a report or of a pack's head. The sensor exists and can be where it says.
func ParseHeader(plan *roster.Plan, encoded []byte) (Header, error) {
	h, _, _, err := parseHeader(plan, encoded)
	return h, err
}

// PeekHeader is ParseHeader for a report whose sensor may be in no roster. It was heard near a subregion.
func PeekHeader(encoded []byte, near int) (Header, error) {
	h, err := ParseHeader(nil, encoded)
	if h.wide() {
		h.Subregion = near + int(int8(byte(h.Subregion-near)))
	}
	return h, err
}

// SenderOf returns the id in an encoded report, which may be in no roster.
func SenderOf(encoded []byte) (roster.SensorID, bool) {
	in := reader{rest: encoded}
	in.byte()
	id := in.slot().Sensor
	return id, !in.bad
}

func parseHeader(plan *roster.Plan, encoded []byte) (h Header, flags byte, in reader, err error) {
	if len(encoded) <= keys.TagSize || len(encoded) > MaxSize {
		return h, 0, in, ErrMalformed
	}
	in.rest = encoded[:len(encoded)-keys.TagSize]
	flags = in.byte()
	h.parsePlace(&in, plan, flags&isWide != 0)
	h.X, h.Y = in.byte(), in.byte()
	h.HasReading = flags&hasReading != 0
	if h.HasReading {
		h.Value = roster.Value(in.uint(2))
	}
	if flags&isResend != 0 {
		h.Attempt = in.byte()
	}
	if in.bad || flags&isReport == 0 || plan != nil && !plan.Allows(h.Slot, h.Subregion) {
		return Header{}, 0, in, ErrMalformed
	}
	return h, flags, in, nil
}

// Parse reads a whole report. Every claim in Earlier is one that the roster allows.
func Parse(plan *roster.Plan, encoded []byte) (*Report, error) {
	r, left, err := parseStart(plan, encoded)
	if left > 0 {
		return nil, ErrMalformed
	}
	return r, err
}

// parseStart reads the report that the bytes begin with, and says how many are left after its tag.
func parseStart(plan *roster.Plan, encoded []byte) (_ *Report, left int, _ error) {
	h, flags, in, err := parseHeader(plan, encoded)
	if err != nil {
		return nil, 0, err
	}
	r := &Report{Header: h}
	if flags&hasEarlier != 0 {
		for range in.byte() {
			c := Claim{Slot: roster.Slot{Sensor: h.Sensor, Period: h.Period - roster.Period(in.varint())}}
			c.Band, c.Subregion = roster.Band(in.byte()), h.Subregion+int(int8(in.byte()))
			if in.bad || !c.Possible(plan) {
				return nil, 0, ErrMalformed
			}
			r.Earlier = append(r.Earlier, c)
		}
	}
	if flags&hasPlain != 0 {
		r.Block.parsePlain(&in, &h)
	}
	if flags&hasAggregate != 0 {
		r.Block.aggregate.parse(&in, plan, &h)
	}
	if flags&hasTrail != 0 {
		r.Trail.parse(&in, &h)
	}
	if in.bad {
		return nil, 0, ErrMalformed
	}
	return r, len(in.rest), nil
}

// Authentic reports whether encoded, which has a valid header, bears the sender's tag.
func Authentic(encoded []byte, own *keys.MAC) bool {
	body := len(encoded) - keys.TagSize
	return own.Tag(keys.ForReport, encoded[:body]) == keys.Tag(binary.BigEndian.Uint64(encoded[body:]))
}

// Claim returns what a digest of the header's reading says.
func (h *Header) Claim(plan *roster.Plan) Claim {
	return Claim{Slot: h.Slot, Band: plan.Scale(h.Sensor).Band(h.Value), Subregion: h.Subregion}
}

// Alarming reports whether the header carries a reading beyond an alarm limit.
func (h *Header) Alarming(plan *roster.Plan) bool {
	return h.HasReading && !plan.Scale(h.Sensor).Normal.Contains(h.Value)
}
