package routing

import (
	"encoding/binary"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// Ref is the first 23 bits of a report's ID. It only steers a receipt back:
// the receipt's tag covers the whole ID.
type Ref uint32

// RefOf returns a report's Ref.
func RefOf(id report.ID) Ref { return Ref(uint24(id[:]) >> 1) }

// Stub is a report.Receipt as it goes on the air.
type Stub struct {
	Ref     Ref
	Custody bool
	Tag     keys.Tag
	// Wait holds for the whole frame, so wait notes never share one with other stubs.
	Wait bool
	// Tired says that a relay on the way back has no budget for ordinary resends. It holds for the whole frame, and no tag covers it.
	Tired bool
}

// StubOf returns the part of a receipt that goes on the air.
func StubOf(r report.Receipt) Stub {
	return Stub{Ref: RefOf(r.Report), Custody: r.Custody, Wait: r.Wait, Tag: r.Tag}
}

// Receipts is one frame of stubs that share their next hop.
type Receipts struct {
	// Detour asks the hearer to pass the frame on to sensor For, which the
	// sender could not reach.
	Detour bool
	For    roster.SensorID
	// Detours counts those that have been tried on this hop, up to maxDetours.
	Detours uint8
	Stubs   []Stub
}

const (
	receiptsDetour = 1 << 0
	detoursShift   = 1
	receiptsTired  = 1 << 3
	receiptsWait   = 1 << 4
	maxDetours     = 3
	detourSize     = 3
	stubSize       = 3 + keys.TagSize

	// MaxStubs is how many stubs fit in a frame.
	MaxStubs = (transceiver.MaxPayload - 1 - detourSize) / stubSize
)

// Encode returns the payload for at most MaxStubs stubs.
func (r Receipts) Encode() []byte {
	out := append(make([]byte, 0, 1+detourSize+stubSize*len(r.Stubs)), KindReceipts.lead()|flag(receiptsDetour, r.Detour)|r.Detours&maxDetours<<detoursShift)
	if r.Detour {
		out = appendUint24(out, uint32(r.For))
	}
	for _, s := range r.Stubs {
		out[0] |= flag(receiptsTired, s.Tired) | flag(receiptsWait, s.Wait)
		out = appendUint24(out, uint32(s.Ref)<<1|uint32(flag(1, s.Custody)))
		out = binary.BigEndian.AppendUint64(out, uint64(s.Tag))
	}
	return out
}

// ParseReceipts reads a frame of receipts, and appends its stubs to buf.
func ParseReceipts(payload []byte, buf []Stub) (Receipts, error) {
	if KindOf(payload) != KindReceipts || len(payload) < 1+stubSize || len(payload) > 1+detourSize+MaxStubs*stubSize {
		return Receipts{}, ErrMalformed
	}
	r, in := Receipts{Detour: payload[0]&receiptsDetour != 0, Detours: payload[0] >> detoursShift & maxDetours, Stubs: buf}, payload[1:]
	if r.Detour {
		r.For, in = roster.SensorID(uint24(in)), in[detourSize:]
	}
	if len(in)%stubSize != 0 {
		return Receipts{}, ErrMalformed
	}
	for ; len(in) > 0; in = in[stubSize:] {
		r.Stubs = append(r.Stubs, Stub{
			Ref: Ref(uint24(in) >> 1), Custody: in[2]&1 != 0, Tag: keys.Tag(binary.BigEndian.Uint64(in[3:])),
			Tired: payload[0]&receiptsTired != 0, Wait: payload[0]&receiptsWait != 0,
		})
	}
	return r, nil
}
