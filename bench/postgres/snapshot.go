//go:build linux

package main

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/levee/api"
)

// snapshot is the readings that both systems hold, up to a time.
type snapshot struct {
	window time.Duration
	end    api.Time
	// floodAbove is the pressure that three readings in ten exceed.
	floodAbove float64
	// rows is by kind, then subregion, in order of time.
	rows map[string][][]api.Reading
	// highestFirst is the same rows in falling order of value, so that a check reads few more than match.
	highestFirst map[string][][]api.Reading
}

// add appends the next subregion's rows.
func (s *snapshot) add(kind string, rows []api.Reading) {
	s.rows[kind] = append(s.rows[kind], rows)
	s.highestFirst[kind] = append(s.highestFirst[kind], slices.SortedFunc(slices.Values(rows), func(a, b api.Reading) int { return cmp.Compare(b.Value, a.Value) }))
}

// above returns the pressure that this share of the readings exceed.
func (s *snapshot) above(share float64) float64 {
	var values []float64
	for _, r := range slices.Concat(s.rows["pressure"]...) {
		values = append(values, r.Value)
	}
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[int(float64(len(values)-1)*(1-share))]
}

// check holds an answer against the snapshot. Its rows up to the snapshot's
// end must be exactly those that the snapshot has; later ones must be in range.
func (s *snapshot) check(q api.Query, a *api.Answer) error {
	var got, want tally
	for i := range a.Readings {
		r := &a.Readings[i]
		asked := i > 0 && r.Subregion == a.Readings[i-1].Subregion || slices.Contains(q.Subregions, r.Subregion)
		if !asked || r.Value <= *q.Above || r.Time <= a.From || r.Time > a.To {
			return fmt.Errorf("%s gave the stray row %+v", q.Values().Encode(), *r)
		}
		if r.Time <= s.end {
			got.add(r)
		}
	}
	for _, n := range q.Subregions {
		rows := s.highestFirst[q.Kind][n]
		for i := 0; i < len(rows) && rows[i].Value > *q.Above; i++ {
			if rows[i].Time > a.From {
				want.add(&rows[i])
			}
		}
	}
	if got != want {
		return fmt.Errorf("%s gave %d rows up to %v that differ from the %d copied", q.Values().Encode(), got.rows, s.end, want.rows)
	}
	return nil
}

// tally sums hashes, so the order of rows does not matter.
type tally struct {
	rows int
	sum  uint64
}

func (t *tally) add(r *api.Reading) {
	var h uint64
	for _, field := range [...]int64{int64(r.Sensor), int64(r.Subregion), int64(r.Time), int64(r.Value * 1000)} {
		h = (h ^ uint64(field)) * 0x9E3779B97F4A7C15
		h ^= h >> 32
	}
	t.rows++
	t.sum += h
}
