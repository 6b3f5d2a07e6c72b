package report

import (
	"encoding/binary"

	"example.com/levee/internal/proto/roster"
)

func appendUint24(b []byte, v uint32) []byte { return append(b, byte(v>>16), byte(v>>8), byte(v)) }

// appendSlot leaves out the period's fourth byte.
func appendSlot(b []byte, s roster.Slot) []byte {
	return appendUint24(appendUint24(b, uint32(s.Sensor)), uint32(s.Period))
}

// A header has eight bytes for its slot and subregion. In the wide form, the period's fourth byte takes the place of the
// subregion's high one, which the sensor's home settles. So a report is as long at any age, and its bytes name one slot for ever.

func (h *Header) wide() bool { return h.Period >= roster.NarrowPeriods }

func (h *Header) appendPlace(b []byte) []byte {
	high := byte(h.Subregion >> 8)
	if h.wide() {
		high = byte(h.Period / roster.NarrowPeriods)
	}
	return append(appendSlot(b, h.Slot), high, byte(h.Subregion))
}

func (h *Header) parsePlace(in *reader, plan *roster.Plan, wide bool) {
	h.Slot = in.slot()
	high, low := in.byte(), in.byte()
	switch {
	case !wide:
		h.Subregion = int(high)<<8 | int(low)
	case high == 0 || plan != nil && !plan.Exists(h.Sensor):
		in.bad = true
	case plan == nil: // PeekHeader finds the rest of the subregion
		h.Period, h.Subregion = h.Period+roster.Period(high)*roster.NarrowPeriods, int(low)
	default:
		home, _ := plan.Home(h.Sensor)
		h.Period, h.Subregion = h.Period+roster.Period(high)*roster.NarrowPeriods, home+int(int8(low-byte(home)))
	}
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
