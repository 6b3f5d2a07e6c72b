// Package latest says where the levee is worst now. Each shard makes a Share of its sensors' newest
// readings, which travels in the answer to an ordinary query. Merge puts those together, and labels nothing itself.
package latest

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"example.com/levee/internal/proto/roster"
)

// State is a sensor's, at the end of the window.
type State uint8

// The states.
const (
	Reporting State = iota
	Silent
	Retired
	Revoked
)

// None is the period of a reading that there is not.
const None roster.Period = -1

// Reading is the newest that is known of one sensor.
type Reading struct {
	// Heard is its newest slot that is not silent, and Delivered the newest whose Value is known.
	Heard, Delivered roster.Period
	Sensor           roster.SensorID
	// Subregion is where it was Heard, or its home.
	Subregion uint16
	Value     roster.Value
	// PlacedIn and X are where it last gave its position, if it is Placed.
	PlacedIn uint16
	X        uint8
	Placed   bool
	// Band is that of the slot Heard, if that was only Witnessed.
	Band      roster.Band
	Witnessed bool
	State     State
	// Chosen is set if the reading is known only because it is alarming: it was carried along the levee, or sent ahead of a backlog.
	Chosen bool
}

// Alarming reports whether the newest reading is known to be beyond an alarm limit.
func (r *Reading) Alarming(scale *roster.Scale) bool {
	values, known := r.values(scale)
	return known && !values.Overlaps(scale.Normal)
}

// values returns those that the newest reading can have, if it is known.
func (r *Reading) values(scale *roster.Scale) (_ roster.Range, known bool) {
	if r.Witnessed {
		return scale.Range(r.Band), true
	}
	return roster.Range{Min: r.Value, Max: r.Value}, r.Delivered != None
}

// middle takes an open band by its one edge.
func middle(values roster.Range) roster.Value {
	switch {
	case values.Max == roster.MaxValue:
		return values.Min
	case values.Min == roster.MinValue:
		return values.Max
	}
	return roster.Value((int(values.Min) + int(values.Max)) / 2)
}

// readings are packed by hand, since a shard has tens of thousands.
type readings []Reading

// highest returns those in one state, highest first and then by sensor, and at most top of them unless that is 0.
func (all readings) highest(scale *roster.Scale, state State, top int) readings {
	// Whole numbers sort several times as fast as a comparison does. A key has the depth below the highest value, the sensor and the index.
	keys := make([]uint64, 0, len(all))
	bar := uint64(math.MaxUint64)
	for i := range all {
		r := &all[i]
		if r.State != state {
			continue
		}
		depth := uint64(math.MaxUint16)
		if values, known := r.values(scale); known {
			depth = uint64(int(roster.MaxValue) - int(values.Max))
		}
		if key := depth<<48 | uint64(r.Sensor)<<24 | uint64(i); key < bar {
			keys = append(keys, key)
		}
		if top > 0 && len(keys)/2 > top {
			slices.Sort(keys)
			keys, bar = keys[:top], keys[top]
		}
	}
	slices.Sort(keys)
	sorted := make(readings, min(len(keys), cmp.Or(top, len(keys))))
	for i := range sorted {
		sorted[i] = all[keys[i]%roster.MaxSensors]
	}
	return sorted
}

const packedSize = 24

// MarshalBinary packs the readings.
func (all readings) MarshalBinary() ([]byte, error) {
	bit := func(set bool) byte {
		if set {
			return 1
		}
		return 0
	}
	b, le := make([]byte, 0, packedSize*len(all)), binary.LittleEndian
	for i := range all {
		r := &all[i]
		b = le.AppendUint32(le.AppendUint32(le.AppendUint32(b, uint32(r.Heard-None)), uint32(r.Delivered-None)), uint32(r.Sensor))
		b = le.AppendUint16(le.AppendUint16(le.AppendUint16(b, r.Subregion), uint16(r.Value)), r.PlacedIn)
		b = append(b, r.X, bit(r.Placed), byte(r.Band), bit(r.Witnessed), byte(r.State), bit(r.Chosen))
	}
	return b, nil
}

// UnmarshalBinary unpacks the readings.
func (all *readings) UnmarshalBinary(b []byte) error {
	if len(b)%packedSize != 0 {
		return errors.New("the latest readings are cut off")
	}
	le := binary.LittleEndian
	for *all = make(readings, 0, len(b)/packedSize); len(b) > 0; b = b[packedSize:] {
		*all = append(*all, Reading{
			Heard: roster.Period(le.Uint32(b)) + None, Delivered: roster.Period(le.Uint32(b[4:])) + None, Sensor: roster.SensorID(le.Uint32(b[8:])),
			Subregion: le.Uint16(b[12:]), Value: roster.Value(le.Uint16(b[14:])), PlacedIn: le.Uint16(b[16:]),
			X: b[18], Placed: b[19] != 0, Band: roster.Band(b[20]), Witnessed: b[21] != 0, State: State(b[22]),
			Chosen: b[23] != 0,
		})
	}
	return nil
}
