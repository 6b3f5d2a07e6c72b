package roster

import (
	"fmt"
	"slices"

	"example.com/levee/api"
)

// Band numbers the range of values between two edges.
type Band uint8

// MaxBands lets a band fit in five bits.
const MaxBands = 32

// Scale cuts one kind's values into bands. Band i holds the values v with
// Edges[i-1] < v <= Edges[i], so "above 80" excludes the band that ends at 80.
type Scale struct {
	Edges []Value `json:"edges"`
	// Normal is the values that alarm nobody. It begins and ends with a band.
	Normal Range `json:"normal"`
}

// NewScale makes a scale whose edges include the alarm limits.
func NewScale(edges []Value, normal Range) (Scale, error) {
	edges = slices.Clone(edges)
	if normal.Min > MinValue {
		edges = append(edges, normal.Min-1)
	}
	if normal.Max < MaxValue {
		edges = append(edges, normal.Max)
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)
	switch {
	case normal.Min > normal.Max:
		return Scale{}, fmt.Errorf("the low alarm limit %v is above the high one %v", normal.Min.Float(), normal.Max.Float())
	case len(edges) >= MaxBands:
		return Scale{}, fmt.Errorf("%d band edges with the alarm limits; at most %d fit", len(edges), MaxBands-1)
	case slices.Contains(edges, MaxValue):
		return Scale{}, fmt.Errorf("band edges must be below %v", MaxValue.Float())
	}
	return Scale{Edges: edges, Normal: normal}, nil
}

// Bands returns the number of bands.
func (s *Scale) Bands() int { return len(s.Edges) + 1 }

// Band returns the band that holds v.
func (s *Scale) Band(v Value) Band {
	i, _ := slices.BinarySearch(s.Edges, v)
	return Band(i)
}

// Range returns the values of band b, which must be below Bands.
func (s *Scale) Range(b Band) Range {
	r := AllValues
	if b > 0 {
		r.Min = s.Edges[b-1] + 1
	}
	if int(b) < len(s.Edges) {
		r.Max = s.Edges[b]
	}
	return r
}

// Alarming reports whether band b lies beyond an alarm limit.
func (s *Scale) Alarming(b Band) bool { return !s.Normal.Overlaps(s.Range(b)) }

func evenScale(from, to, step Value, normal Range) Scale {
	var edges []Value
	for e := from; e <= to; e += step {
		edges = append(edges, e)
	}
	return Scale{Edges: edges, Normal: normal}
}

// Limits returns the ends of a range of normal values, as users know them.
func (r Range) Limits() (limits api.Limits) {
	if r.Min > MinValue {
		limits.Low = new(r.Min.Float())
	}
	if r.Max < MaxValue {
		limits.High = new(r.Max.Float())
	}
	return limits
}
