package instrument

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"example.com/levee/api"
)

// Reading is one value. It is NaN if the instrument reported without a measurement.
type Reading struct {
	// Second counts from 1970, and is never negative.
	Second int64
	Value  float64
}

// Time returns when it was taken.
func (r Reading) Time() api.Time { return api.Time(r.Second * 1000) }

// Measured reports whether it has a value.
func (r Reading) Measured() bool { return !math.IsNaN(r.Value) }

// compareReadings goes by time and then by value. One without a value comes first.
func compareReadings(a, b Reading) int {
	return cmp.Or(cmp.Compare(a.Second, b.Second), cmp.Compare(a.Value, b.Value))
}

// mostValues is how many different values are kept for one time. A device whose clock has stopped would add them for ever.
const mostValues = 16

// AsSet sorts readings in place and returns them without repeats. A value displaces a report of none, and
// of too many values for one time it keeps the lowest and the highest. The order in which readings are added therefore never matters.
func AsSet(all []Reading) []Reading {
	slices.SortFunc(all, compareReadings)
	all = slices.CompactFunc(all, func(a, b Reading) bool { return compareReadings(a, b) == 0 })
	set := all[:0]
	for len(all) > 0 {
		n := 1
		for n < len(all) && all[n].Second == all[0].Second {
			n++
		}
		same := all[:n]
		if n > 1 && !same[0].Measured() {
			same = same[1:]
		}
		if len(same) > mostValues {
			same = slices.Concat(same[:mostValues/2], same[len(same)-mostValues/2:])
		}
		set, all = append(set, same...), all[n:]
	}
	return set
}

// Packed is a set of readings as it is stored and sent. It is a stored format.
//
// Its first byte is the number of decimal places, or rawValues. Each reading is then a varint: twice the change in
// the step of time, plus one if it has no value. A value follows, as a varint of its change in the last decimal place, or
// else as the 8 bytes of a float64. A logger's reading so takes two or three bytes, and comes back exactly.
type Packed []byte

const (
	rawValues  = 0xff
	mostPlaces = 9
)

// placesOf returns the fewest decimal places that hold every value exactly, or rawValues.
func placesOf(set []Reading) byte {
	const mostDigits = 1 << 52
	for places := 0; places <= mostPlaces; places++ {
		scale := math.Pow10(places)
		inexact := func(r Reading) bool {
			digits := math.Round(r.Value * scale)
			return r.Measured() && (digits/scale != r.Value || math.Abs(digits) > mostDigits)
		}
		if !slices.ContainsFunc(set, inexact) {
			return byte(places)
		}
	}
	return rawValues
}

// Pack encodes readings that have been through AsSet.
func Pack(set []Reading) Packed {
	places := placesOf(set)
	packed, scale := append(make(Packed, 0, 16+3*len(set)), places), math.Pow10(int(places))
	var second, step, digits int64
	for _, r := range set {
		mark := 2 * (r.Second - second - step)
		second, step = r.Second, r.Second-second
		switch {
		case !r.Measured():
			packed = binary.AppendVarint(packed, mark+1)
		case places == rawValues:
			packed = binary.BigEndian.AppendUint64(binary.AppendVarint(packed, mark), math.Float64bits(r.Value))
		default:
			next := int64(math.Round(r.Value * scale))
			packed, digits = binary.AppendVarint(binary.AppendVarint(packed, mark), next-digits), next
		}
	}
	return packed
}

// AppendTo decodes the readings. Only the control center packs them, and checksums and signatures guard them, so a fault is a panic.
func (p Packed) AppendTo(all []Reading) []Reading {
	all, whole := p.decode(all)
	if !whole {
		panic("an instrument's packed readings are damaged")
	}
	return all
}

// Largest bounds a value, and so keeps the sum of any number of them finite. LastSecond ends the year 9999.
const Largest, LastSecond = 1e100, 253402300799

// Sound reports whether bytes that are not trusted have only readings that a post could have brought.
func (p Packed) Sound() bool {
	all, whole := p.decode(nil)
	return whole && !slices.ContainsFunc(all, func(r Reading) bool { return r.Second < 0 || r.Second > LastSecond || math.Abs(r.Value) > Largest })
}

func (p Packed) decode(all []Reading) (_ []Reading, whole bool) {
	if len(p) == 0 {
		return all, true
	}
	whole = true
	places, rest := p[0], []byte(p[1:])
	scale := math.Pow10(int(places))
	varint := func() int64 {
		x, n := binary.Varint(rest)
		if n <= 0 {
			whole, n = false, len(rest)
		}
		rest = rest[n:]
		return x
	}
	var second, step, digits int64
	for len(rest) > 0 {
		mark := varint()
		step += mark >> 1
		second += step
		r := Reading{Second: second}
		switch {
		case mark&1 == 1:
			r.Value = math.NaN()
		case places == rawValues && len(rest) < 8:
			return all, false
		case places == rawValues:
			r.Value, rest = math.Float64frombits(binary.BigEndian.Uint64(rest)), rest[8:]
		default:
			digits += varint()
			r.Value = float64(digits) / scale
		}
		all = append(all, r)
	}
	return all, whole
}

// Run is some readings of one instrument. A post is a list of them. It is a stored format.
type Run struct {
	_        struct{} `cbor:",toarray"`
	Key      Key
	Readings Packed
}

// Gathered is readings by instrument, in any order.
type Gathered map[Key][]Reading

// Add takes those of some runs, and returns how many there were.
func (g Gathered) Add(runs []Run) (count int) {
	for _, run := range runs {
		before := len(g[run.Key])
		g[run.Key] = run.Readings.AppendTo(g[run.Key])
		count += len(g[run.Key]) - before
	}
	return count
}

// Cut returns the readings as lists of runs, of which each has so many readings at most.
func (g Gathered) Cut(most int) (lists [][]Run) {
	keys := make([]Key, 0, len(g))
	for key := range g {
		keys = append(keys, key)
	}
	slices.Sort(keys)
	room := 0
	for _, key := range keys {
		for set := AsSet(g[key]); len(set) > 0; {
			if room == 0 {
				lists, room = append(lists, nil), most
			}
			n, last := min(room, len(set)), &lists[len(lists)-1]
			*last = append(*last, Run{Key: key, Readings: Pack(set[:n])})
			set, room = set[n:], room-n
		}
	}
	return lists
}
