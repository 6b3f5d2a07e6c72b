package report

import (
	"encoding/binary"

	"example.com/levee/internal/proto/roster"
)

func appendUint24(b []byte, v uint32) []byte { return append(b, byte(v>>16), byte(v>>8), byte(v)) }

func appendSlot(b []byte, s roster.Slot) []byte {
	return appendUint24(appendUint24(b, uint32(s.Sensor)), uint32(s.Period))
}

// reader takes fields off untrusted bytes. After a short read it yields
// zeros and stays bad, so a parser checks once at the end.
type reader struct {
	rest []byte
	bad  bool
}

func (r *reader) uint(size int) (v uint64) {
	if len(r.rest) < size {
		r.bad = true
		return 0
	}
	for _, b := range r.rest[:size] {
		v = v<<8 | uint64(b)
	}
	r.rest = r.rest[size:]
	return v
}

func (r *reader) byte() byte { return byte(r.uint(1)) }

func (r *reader) varint() int64 {
	v, n := binary.Varint(r.rest)
	if n <= 0 {
		r.bad = true
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

func (r *reader) slot() roster.Slot {
	return roster.Slot{Sensor: roster.SensorID(r.uint(3)), Period: roster.Period(r.uint(3))}
}
