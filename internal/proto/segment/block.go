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
	values  [BlockReadings + 2]roster.Value
	xs      [BlockReadings]uint8
	periods [BlockReadings + 3]roster.Period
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
	count, at := uvarint(body, 0)
	widths, at := uvarint(body, at)
	lowest, at := uvarint(body, at)
	firstX, values := uvarint(body, at)
	if count == 0 || count > BlockReadings || widths/stepWidths > 16 {
		return false
	}
	b.Count, b.valueWidth, b.stepWidth = int(count), uint(widths/stepWidths), uint(widths%stepWidths)
	steps := values + (b.Count*int(b.valueWidth)+7)/8
	if at = steps + (b.Count*int(b.stepWidth)+7)/8; at > len(body) {
		return false
	}
	b.lowest, b.firstX, b.packedValues, b.steps = roster.Value(lowest), uint8(firstX), body[values:steps], body[steps:at]
	b.runs, b.hasValues = b.runs[:0], false
	for last := base; count > 0; {
		var after, n uint64
		after, at = uvarint(body, at)
		if n, at = uvarint(body, at); n == 0 || n > count {
			return false
		}
		first := last + roster.Period(after)
		b.runs, last, count = append(b.runs, run{first, int(n)}), first+roster.Period(n)-1, count-n
	}
	return at == len(body)
}

// Values returns that column. Like Xs, it takes several fields from each load, and reads a copy so that no load passes the end.
func (b *Block) Values() []roster.Value {
	if !b.hasValues {
		copy(b.padded[:], b.packedValues)
		width, lowest := b.valueWidth&31, b.lowest
		mask := uint64(1)<<width - 1
		for i, bit, count := 0, uint(0), min(b.Count, BlockReadings); i < count; i, bit = i+3, bit+3*width {
			word := b.wordAt(bit)
			b.values[i], word = lowest+roster.Value(word&mask), word>>width
			b.values[i+1], b.values[i+2] = lowest+roster.Value(word&mask), lowest+roster.Value(word>>width&mask)
		}
	}
	b.hasValues = true
	return b.values[:b.Count]
}

func (b *Block) wordAt(bit uint) uint64 {
	return binary.LittleEndian.Uint64(b.padded[bit/8%(2*BlockReadings):]) >> (bit % 8)
}

// Xs returns the positions. It works on eight at once, one in each byte of a word.
func (b *Block) Xs() []uint8 {
	const ones, evens = 0x0101010101010101, 0x00ff00ff00ff00ff
	const pairs, halves = 0x0001000100010001, 0x0000000100000001
	copy(b.padded[:], b.steps)
	width, x := b.stepWidth&15, uint64(b.firstX)
	four, two, one := uint64(1)<<(4*width)-1, (uint64(1)<<(2*width)-1)*halves, (uint64(1)<<width-1)*pairs
	for i, bit, count := 0, uint(0), min(b.Count, BlockReadings); i < count; i, bit = i+8, bit+8*width {
		w := b.wordAt(bit)
		w = w&four | w>>(4*width)&four<<32
		w = w&two | w>>(2*width)&two<<16
		w = w&one | w>>width&one<<8
		w = w>>1&(0x7f*ones) ^ w&ones*0xff // out of zigzag form
		// A product gives the running sums of the pairs, which have 16 bits each.
		odd := w >> 8 & evens
		sums := (w&evens + odd + x) * pairs
		binary.LittleEndian.PutUint64(b.xs[i:], (sums-odd)&evens|sums&evens<<8)
		x = sums >> 48 & 0xff
	}
	return b.xs[:b.Count]
}

// Periods returns that column.
func (b *Block) Periods() []roster.Period {
	rest := b.periods[:]
	for _, r := range b.runs {
		for i, p := 0, r.first; i < r.count; i, p = i+4, p+4 { // the next run overwrites those too many
			four := (*[4]roster.Period)(rest[i:])
			four[0], four[1], four[2], four[3] = p, p+1, p+2, p+3
		}
		rest = rest[r.count:]
	}
	return b.periods[:b.Count]
}
