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
	base, at := uvarint(p, 1)
	for at < len(p) {
		var sensor, size uint64
		sensor, at = uvarint(p, at)
		if size, at = uvarint(p, at); at > len(p) || size > uint64(len(p)-at) {
			return errBlock
		}
		if b.Sensor, at = roster.SensorID(sensor), at+int(size); wanted(b.Sensor) {
			if !b.open(p[at-int(size):at], roster.Period(base)) {
				return errBlock
			}
			visit()
		}
	}
	if at > len(p) {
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

// uvarint returns the number at a place, and the place after it. That is past the end if there is no such number.
func uvarint(b []byte, at int) (n uint64, next int) {
	// Nearly all have one byte or two, and which cannot be foreseen, so that takes no branch.
	if at+1 < len(b) && b[at]&b[at+1] < 0x80 {
		long := b[at] >> 7
		return uint64(b[at]&0x7f) | uint64(b[at+1]&-long)<<7, at + 1 + int(long)
	}
	if n, size := binary.Uvarint(b[min(at, len(b)):]); size > 0 {
		return n, at + size
	}
	return 0, len(b) + 1
}
