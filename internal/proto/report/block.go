package report

import (
	"encoding/binary"
	"slices"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
)

// Block is the witness records in one report.
type Block struct {
	// Plain records each keep their origin's tag.
	Plain []Digest
	// aggregate is the records added by Aggregate.
	aggregate aggregate
}

// Empty reports whether the block holds no record.
func (b *Block) Empty() bool { return len(b.Plain) == 0 && len(b.aggregate.members) == 0 }

// Claims returns every record, unchecked.
func (b *Block) Claims() []Claim {
	claims := make([]Claim, len(b.Plain), len(b.Plain)+len(b.aggregate.members))
	for i, d := range b.Plain {
		claims[i] = d.Claim
	}
	return append(claims, b.aggregate.members...)
}

// Verify splits the records into those that their origins vouch for and the rest.
// An aggregate's records stand or fall together.
func (b *Block) Verify(plan *roster.Plan, ring *keys.Ring) (authentic, spoiled []Claim) {
	if len(b.Plain) > 0 {
		authentic = make([]Claim, 0, len(b.Plain)+len(b.aggregate.members))
	}
	for _, d := range b.Plain {
		if d.Possible(plan) && d.Digest(ring.For(d.Sensor)) == d {
			authentic = append(authentic, d.Claim)
		} else {
			spoiled = append(spoiled, d.Claim)
		}
	}
	if b.aggregate.authentic(plan, ring) {
		return append(authentic, b.aggregate.members...), spoiled
	}
	return authentic, append(spoiled, b.aggregate.members...)
}

func (b *Block) appendPlain(out []byte, carrier *Header) []byte {
	out = append(out, byte(len(b.Plain)))
	for _, d := range b.Plain {
		out = binary.AppendVarint(out, int64(d.Sensor)-int64(carrier.Sensor))
		out = binary.AppendVarint(out, int64(carrier.Period-d.Period))
		out = append(out, byte(d.Band)|byte(d.Subregion-carrier.Subregion)<<5)
		out = binary.BigEndian.AppendUint64(out, uint64(d.Tag))
	}
	return out
}

func (b *Block) parsePlain(in *reader, carrier *Header) {
	n := int(in.byte())
	b.Plain = slices.Grow(b.Plain, min(n, len(in.rest)/keys.TagSize))
	for ; n > 0 && !in.bad; n-- {
		var d Digest
		d.Sensor = carrier.Sensor + roster.SensorID(in.varint())
		d.Period = carrier.Period - roster.Period(in.varint())
		packed := in.byte()
		d.Band, d.Subregion = roster.Band(packed&31), carrier.Subregion+int(int8(packed)>>5)
		d.Tag = keys.Tag(in.uint(keys.TagSize))
		b.Plain = append(b.Plain, d)
	}
}

// A record's subregion goes in three bits, as a step from its carrier's.
const minSubregionStep, maxSubregionStep = -4, 3

// CanCarry reports whether a report from the given subregion can name the claim's.
func CanCarry(subregion int, c Claim) bool {
	step := c.Subregion - subregion
	return minSubregionStep <= step && step <= maxSubregionStep
}
