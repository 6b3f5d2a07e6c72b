package rate

import (
	"math"
	"time"

	"example.com/levee/internal/proto/roster"
)

// Sums gathers the readings of one period in whole numbers, which is several times as fast as adding a Fit for each.
type Sums struct {
	count, first, last int64
	t, v, tt, tv, vv   int64
}

// Add takes in a reading, so many milliseconds into the period.
func (s *Sums) Add(millis int64, value roster.Value) {
	if s.count == 0 {
		s.first = millis
	}
	v := int64(value)
	s.count, s.first, s.last = s.count+1, min(s.first, millis), max(s.last, millis)
	s.t, s.v, s.tt, s.tv, s.vv = s.t+millis, s.v+v, s.tt+millis*millis, s.tv+millis*v, s.vv+v*v
}

// Fit returns the readings' fit, given when the period began.
func (s *Sums) Fit(start roster.Time) Fit {
	if s.count == 0 {
		return Fit{}
	}
	const perMinute, perUnit = 60_000, 10
	n, t, v := float64(s.count), float64(s.t), float64(s.v)
	return Fit{count: int(s.count), first: start.Add(time.Duration(s.first) * time.Millisecond), last: start.Add(time.Duration(s.last) * time.Millisecond),
		t: time.Duration(start).Minutes() + t/n/perMinute, v: v / n / perUnit, tt: (float64(s.tt) - t*t/n) / (perMinute * perMinute),
		tv: (float64(s.tv) - t*v/n) / (perMinute * perUnit), vv: (float64(s.vv) - v*v/n) / (perUnit * perUnit)}
}

// Stored is a Fit in the form that the ledger's index keeps.
type Stored [8]uint64

// Store loses nothing.
func (f *Fit) Store() Stored {
	bits := math.Float64bits
	return Stored{uint64(f.count), uint64(f.first), uint64(f.last), bits(f.t), bits(f.v), bits(f.tt), bits(f.tv), bits(f.vv)}
}

// Fit undoes Store.
func (s *Stored) Fit() Fit {
	float := math.Float64frombits
	return Fit{int(s[0]), roster.Time(s[1]), roster.Time(s[2]), float(s[3]), float(s[4]), float(s[5]), float(s[6]), float(s[7]), 0, false, 0}
}
