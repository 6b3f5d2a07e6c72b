package segment

import (
	"encoding/binary"
	"errors"
	"slices"

	"example.com/levee/internal/proto/roster"
)

// Reading is a value whose tag was genuine.
type Reading struct {
	roster.Slot
	Value roster.Value
	// X is where along the subregion it was taken, as in the report.
	X uint8
}

// Readings are stored as Packed.
type Readings []Reading

// Packed is readings in a form that a query can search in place. It is the byte packedForm, the earliest period,
// and blocks. Each block is its sensor, its length in bytes and its body. All those numbers are varints.
type Packed []byte

// packedForm differs from the first byte of the earlier form: see unmarshalColumns.
const packedForm = 1

var errBlock = errors.New("a block of readings is malformed")

// Pack keeps the readings' order. It begins a block wherever the sensor changes.
func (rs Readings) Pack() Packed {
	base := roster.Period(roster.MaxPeriods)
	for i := range rs {
		base = min(base, rs[i].Period)
	}
	packed, body := binary.AppendUvarint(append(make([]byte, 0, 3*len(rs)), packedForm), uint64(base)), []byte(nil)
	for len(rs) > 0 {
		n := 1
		for n < min(len(rs), BlockReadings) && rs[n].Sensor == rs[0].Sensor {
			n++
		}
		body = appendBlock(body[:0], rs[:n], base)
		packed = append(binary.AppendUvarint(binary.AppendUvarint(packed, uint64(rs[0].Sensor)), uint64(len(body))), body...)
		rs = rs[n:]
	}
	return packed
}

// Each visits the blocks of the wanted sensors, and passes over the others unread. It uses b for all of them.
func (p Packed) Each(b *Block, wanted func(roster.SensorID) bool, visit func()) error {
	if len(p) == 0 || p[0] != packedForm {
		return errBlock
	}
	r := cursor{rest: p[1:]}
	base := roster.Period(r.uvarint())
	for len(r.rest) > 0 {
		b.Sensor = roster.SensorID(r.uvarint())
		if body := r.bytes(r.uvarint()); !r.short && wanted(b.Sensor) {
			if !b.open(body, base) {
				return errBlock
			}
			visit()
		}
	}
	if r.short {
		return errBlock
	}
	return nil
}

// MarshalBinary packs the readings.
func (rs Readings) MarshalBinary() ([]byte, error) { return rs.Pack(), nil }

// UnmarshalBinary unpacks the readings, in either form.
func (rs *Readings) UnmarshalBinary(packed []byte) error {
	if len(packed) == 0 || packed[0] != packedForm {
		return rs.unmarshalColumns(packed)
	}
	var b Block
	all := make(Readings, 0, len(packed)/2)
	err := Packed(packed).Each(&b, func(roster.SensorID) bool { return true }, func() {
		values, xs, first := b.Values(), b.Xs(), len(all)
		all = slices.Grow(all, b.Count)[:first+b.Count]
		for i, period := range b.Periods() {
			r := &all[first+i]
			r.Sensor, r.Period, r.Value, r.X = b.Sensor, period, values[i], xs[i]
		}
	})
	*rs = all
	return err
}

// UnmarshalBinary keeps the very bytes, unless they are in the earlier form.
func (p *Packed) UnmarshalBinary(packed []byte) error {
	if *p = packed; len(packed) > 0 && packed[0] == packedForm {
		return nil
	}
	var rs Readings
	err := rs.unmarshalColumns(packed)
	*p = rs.Pack()
	return err
}

// cursor reads fields one after another. Past the end it gives zeros, and is short.
type cursor struct {
	rest  []byte
	short bool
}

func (c *cursor) uvarint() uint64 {
	// Nearly all have one byte or two, and which cannot be foreseen, so that takes no branch.
	if b := c.rest; len(b) > 2 && b[0]&b[1] < 0x80 {
		long := uint64(b[0] >> 7)
		c.rest = b[1+long:]
		return uint64(b[0]&0x7f) | uint64(b[1])<<7&-long
	}
	n, size := binary.Uvarint(c.rest)
	if size <= 0 {
		c.rest, c.short = nil, true
		return 0
	}
	c.rest = c.rest[size:]
	return n
}

func (c *cursor) bytes(n uint64) (b []byte) {
	if n > uint64(len(c.rest)) {
		c.rest, c.short = nil, true
		return nil
	}
	b, c.rest = c.rest[:n], c.rest[n:]
	return b
}
