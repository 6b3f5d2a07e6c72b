package segment

import (
	"encoding/binary"
	"math/bits"

	"example.com/levee/internal/proto/roster"
)

// BlockReadings is the most that one block holds.
const BlockReadings = 128

// Block is some readings of one sensor. Each column is decoded only when it is asked for, and is good until the next block.
//
// A block's body begins with four varints: the count, the two widths in bits, the lowest value and the first position.
// Then come the values less the lowest, and the steps between positions in zigzag form, both bit-packed.
// The rest is runs of consecutive periods: how far each begins after the last period so far, and its length.
type Block struct {
	Sensor roster.SensorID
	Count  int

	runs                  []run
	lowest                roster.Value
	firstX                uint8
	valueWidth, stepWidth uint
	packedValues, steps   []byte
	// hasValues says that they have been decoded.
	hasValues bool

	padded  [2*BlockReadings + 16]byte
	fields  [BlockReadings + 2]uint16
	values  [BlockReadings]roster.Value
	xs      [BlockReadings]uint8
	periods [BlockReadings]roster.Period
}

// run is consecutive periods.
type run struct {
	first roster.Period
	count int
}

// stepWidths is how many there are: 0 to 8 bits.
const stepWidths = 9

func appendBlock(body []byte, rs Readings, base roster.Period) []byte {
	var values, steps [BlockReadings]uint16
	var anyValue, anyStep uint16
	lowest, x := rs[0].Value, rs[0].X
	for i := range rs {
		lowest = min(lowest, rs[i].Value)
	}
	for i := range rs {
		step := int8(rs[i].X - x)
		values[i], steps[i], x = uint16(rs[i].Value-lowest), uint16(uint8(step<<1^step>>7)), rs[i].X
		anyValue, anyStep = anyValue|values[i], anyStep|steps[i]
	}
	valueWidth, stepWidth := bits.Len16(anyValue), bits.Len16(anyStep)
	for _, n := range [...]int{len(rs), valueWidth*stepWidths + stepWidth, int(uint16(lowest)), int(rs[0].X)} {
		body = binary.AppendUvarint(body, uint64(n))
	}
	body = appendBits(appendBits(body, values[:len(rs)], valueWidth), steps[:len(rs)], stepWidth)
	for last := base; len(rs) > 0; {
		n := 1
		for n < len(rs) && rs[n].Period == rs[n-1].Period+1 {
			n++
		}
		body = binary.AppendUvarint(binary.AppendUvarint(body, uint64(rs[0].Period-last)), uint64(n))
		last, rs = rs[n-1].Period, rs[n:]
	}
	return body
}

// appendBits packs fields from each byte's lowest bit up.
func appendBits(b []byte, fields []uint16, width int) []byte {
	waiting, count := uint32(0), 0
	for _, field := range fields {
		for waiting, count = waiting|uint32(field)<<count, count+width; count >= 8; waiting, count = waiting>>8, count-8 {
			b = append(b, byte(waiting))
		}
	}
	if count > 0 {
		b = append(b, byte(waiting))
	}
	return b
}

// open reports whether a body is well formed.
func (b *Block) open(body []byte, base roster.Period) bool {
	r := cursor{rest: body}
	count, widths := r.uvarint(), r.uvarint()
	if count == 0 || count > BlockReadings || widths/stepWidths > 16 {
		return false
	}
	b.Count, b.valueWidth, b.stepWidth = int(count), uint(widths/stepWidths), uint(widths%stepWidths)
	b.lowest, b.firstX = roster.Value(r.uvarint()), uint8(r.uvarint())
	b.packedValues, b.steps = r.bytes((count*uint64(b.valueWidth)+7)/8), r.bytes((count*uint64(b.stepWidth)+7)/8)
	b.runs, b.hasValues = b.runs[:0], false
	for last := base; count > 0; {
		first, n := last+roster.Period(r.uvarint()), r.uvarint()
		if n == 0 || n > count {
			return false
		}
		b.runs, last, count = append(b.runs, run{first, int(n)}), first+roster.Period(n)-1, count-n
	}
	return !r.short && len(r.rest) == 0
}

// unpack takes three fields from each load. It reads a copy, so that no load passes the end.
func (b *Block) unpack(packed []byte, width uint) []uint16 {
	copy(b.padded[:], packed)
	width &= 31
	mask := uint64(1)<<width - 1
	for i, bit := 0, uint(0); i < min(b.Count, BlockReadings); i, bit = i+3, bit+3*width {
		word := binary.LittleEndian.Uint64(b.padded[bit/8%(2*BlockReadings):]) >> (bit % 8)
		b.fields[i], b.fields[i+1], b.fields[i+2] = uint16(word&mask), uint16(word>>width&mask), uint16(word>>width>>width&mask)
	}
	return b.fields[:b.Count]
}

// Values returns that column.
func (b *Block) Values() []roster.Value {
	values, lowest := b.values[:b.Count], b.lowest
	if b.hasValues {
		return values
	}
	b.hasValues = true
	for i, field := range b.unpack(b.packedValues, b.valueWidth)[:len(values)] {
		values[i] = lowest + roster.Value(field)
	}
	return values
}

// Xs returns the positions.
func (b *Block) Xs() []uint8 {
	xs, x := b.xs[:b.Count], b.firstX
	for i, step := range b.unpack(b.steps, b.stepWidth)[:len(xs)] {
		x += uint8(step>>1 ^ -(step & 1))
		xs[i] = x
	}
	return xs
}

// Periods returns that column.
func (b *Block) Periods() []roster.Period {
	rest := b.periods[:]
	for _, r := range b.runs {
		for i := range rest[:r.count] {
			rest[i] = r.first + roster.Period(i)
		}
		rest = rest[r.count:]
	}
	return b.periods[:b.Count]
}
