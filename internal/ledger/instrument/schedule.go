package instrument

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"example.com/levee/api"
)

// Key names an instrument's readings among those of its subregion. It is a stored format.
type Key uint64

// KeyOf goes by the unit too. So an instrument that is removed, and declared again in another unit, does not inherit the old values.
func KeyOf(in *api.Instrument) Key {
	sum := sha256.Sum256([]byte(in.Name + "\x00" + in.Unit))
	return Key(binary.BigEndian.Uint64(sum[:]))
}

// schedule is an instrument's slots, which count from 0.
type schedule struct {
	// first and interval are in seconds. last is the number of the last slot.
	first, interval, last int64
}

// endless is the last slot of an instrument that has no end.
const endless = 1 << 40

func scheduleOf(in *api.Instrument) schedule {
	s := schedule{first: secondOf(in.From), interval: int64(time.Duration(in.Interval) / time.Second), last: endless}
	if in.Until != 0 {
		s.last = s.lastBy(in.Until)
	}
	return s
}

func secondOf(t api.Time) int64 { return floorDiv(int64(t), 1000) }

func floorDiv(a, b int64) int64 {
	if a < 0 {
		return (a - b + 1) / b
	}
	return a / b
}

func (s schedule) timeOf(slot int64) api.Time { return api.Time((s.first + slot*s.interval) * 1000) }

// lastBy returns the last slot at or before a time, or -1.
func (s schedule) lastBy(t api.Time) int64 {
	return max(-1, min(s.last, floorDiv(secondOf(t)-s.first, s.interval)))
}

// filledBy returns the slot that is nearest to a second. It may lie outside the schedule.
func (s schedule) filledBy(second int64) int64 {
	return floorDiv(second-s.first+s.interval/2, s.interval)
}

// watermarkOf returns the time up to which an instrument's readings should have come.
func watermarkOf(in *api.Instrument, now api.Time) api.Time {
	return now - api.Time(time.Duration(*in.Delay).Milliseconds())
}

// InService reports whether a reading of some time would fill one of the instrument's slots.
func InService(in *api.Instrument, t api.Time) bool {
	s := scheduleOf(in)
	slot := s.filledBy(secondOf(t))
	return 0 <= slot && slot <= s.last
}

// Overlaps reports whether any time from the start of a window to its end is InService.
func Overlaps(in *api.Instrument, from, to api.Time) bool {
	s := scheduleOf(in)
	return s.filledBy(secondOf(to)) >= 0 && s.filledBy(secondOf(from)+1) <= s.last
}

// Slots returns how many an instrument has in a window.
func Slots(in *api.Instrument, from, to api.Time) int {
	s := scheduleOf(in)
	return int(max(0, s.lastBy(to)-s.lastBy(from)))
}

// StateOf returns how an instrument stands, given the readings of its newest time with a value.
func StateOf(in *api.Instrument, newest []Reading, now api.Time) api.InstrumentState {
	s := scheduleOf(in)
	switch due := s.lastBy(watermarkOf(in, now)); {
	case due == s.last:
		return api.InstrumentEnded
	case len(newest) == 0 && due < 0:
		return api.InstrumentWaiting
	case len(newest) == 0 || s.filledBy(newest[0].Second) < due:
		return api.InstrumentOverdue
	case in.Beyond(Worst(in, newest).Value):
		return api.InstrumentBeyond
	}
	return api.InstrumentOK
}

// Worst returns one of some readings that passes a limit, or else the last.
func Worst(in *api.Instrument, some []Reading) Reading {
	if last := some[len(some)-1]; in.Beyond(last.Value) || !in.Beyond(some[0].Value) {
		return last
	}
	return some[0]
}
