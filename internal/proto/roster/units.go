// Package roster describes the levee as every node may know it: the roster,
// the subregions, the value bands and who backs up whom. It holds no secret
// and nothing that only the simulator knows.
package roster

import (
	"fmt"
	"math"
	"time"

	"example.com/levee/api"
)

// Time is an instant in nanoseconds since the Unix epoch. State machines are
// handed one; they never read a clock.
type Time int64

// Never is later than any real instant.
const Never Time = math.MaxInt64

// TimeOf converts a wall-clock time.
func TimeOf(t time.Time) Time { return Time(t.UnixNano()) }

// Add returns t+d.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns t-u.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }

// Millis returns whole milliseconds since the Unix epoch.
func (t Time) Millis() int64 { return int64(t) / 1e6 }

// Stamp converts to the whole milliseconds that answers and the truth log give.
func (t Time) Stamp() api.Time { return api.Time(t.Millis()) }

// UTC converts to a wall-clock time.
func (t Time) UTC() time.Time { return time.Unix(0, int64(t)).UTC() }

func (t Time) String() string { return t.UTC().Format("2006-01-02T15:04:05.000Z") }

// SensorID numbers sensors from 0. It takes three bytes on the air.
type SensorID uint32

// Period counts reporting periods from the network's start. A slot's is below MaxPeriods, so it fits in four bytes.
type Period int64

// NarrowPeriods is how many periods fit in three bytes. Formats that give a period only those have a wide form for later ones.
const NarrowPeriods = 1 << 24

// Slot is one reading that the roster says a sensor owes.
type Slot struct {
	_      struct{} `cbor:",toarray"`
	Sensor SensorID
	Period Period
}

// Kind is what a sensor measures.
type Kind uint8

// The kinds of sensor. Kinds is their number.
const (
	Pressure Kind = iota
	Moisture
	Kinds = 2
)

func (k Kind) String() string { return [...]string{"pressure", "moisture"}[k] }

// ParseKind is the inverse of Kind.String.
func ParseKind(name string) (Kind, error) {
	for k := range Kind(Kinds) {
		if k.String() == name {
			return k, nil
		}
	}
	return 0, fmt.Errorf("unknown kind %q: use pressure or moisture", name)
}

// Value is a measurement in tenths of a kPa or of a percent. Whole numbers
// keep comparisons with band edges and query bounds exact.
type Value int16

// The ends of the measuring range.
const (
	MinValue Value = math.MinInt16
	MaxValue Value = math.MaxInt16
)

// ValueOf rounds kPa or percent to the nearest Value, saturating at the ends.
func ValueOf(x float64) Value {
	return Value(max(float64(MinValue), min(float64(MaxValue), math.Round(x*10))))
}

// Float returns kPa or percent.
func (v Value) Float() float64 { return float64(v) / 10 }

// Range is the values from Min to Max inclusive. It is empty if Min > Max.
type Range struct{ Min, Max Value }

// AllValues is the Range that excludes nothing.
var AllValues = Range{MinValue, MaxValue}

// Contains reports whether v is in r.
func (r Range) Contains(v Value) bool { return r.Min <= v && v <= r.Max }

// Overlaps reports whether some value is in both ranges.
func (r Range) Overlaps(o Range) bool { return max(r.Min, o.Min) <= min(r.Max, o.Max) }
