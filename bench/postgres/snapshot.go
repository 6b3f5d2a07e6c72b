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
	// gaps is by kind, then subregion.
	gaps      map[string][][]api.Gap
	condition condition
}

func newSnapshot(window time.Duration, end api.Time, c condition) *snapshot {
	return &snapshot{window: window, end: end, condition: c,
		rows: map[string][][]api.Reading{}, highestFirst: map[string][][]api.Reading{}, gaps: map[string][][]api.Gap{}}
}

func (s *snapshot) subregions() int { return len(s.rows["pressure"]) }

// settled reports whether a subregion's past can no longer change. Near a dead node, readings come late.
func (s *snapshot) settled(n int) bool {
	dead := deadNode(s.subregions())
	return s.condition != stricken || n < dead-2 || n > dead+2
}

// add appends the next subregion's answer.
func (s *snapshot) add(kind string, a *api.Answer) {
	rows := a.Readings
	s.gaps[kind] = append(s.gaps[kind], a.Gaps)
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

// checkRows holds an answer against the snapshot. Its rows up to the snapshot's
// end must be exactly those that the snapshot has; later ones must be in range.
func (s *snapshot) checkRows(q api.Query, a *api.Answer) error {
	var got, want tally
	for i := range a.Readings {
		r := &a.Readings[i]
		asked := i > 0 && r.Subregion == a.Readings[i-1].Subregion || slices.Contains(q.Subregions, r.Subregion)
		if !asked || r.Value <= *q.Above || r.Time <= a.From || r.Time > a.To {
			return fmt.Errorf("%s gave the stray row %+v", q.Values().Encode(), *r)
		}
		if r.Time <= s.end && s.settled(r.Subregion) {
			got.add(r)
		}
	}
	for _, n := range q.Subregions {
		rows := s.highestFirst[q.Kind][n]
		for i := 0; i < len(rows) && rows[i].Value > *q.Above; i++ {
			if rows[i].Time > a.From && s.settled(n) {
				want.add(&rows[i])
			}
		}
	}
	if got != want {
		return fmt.Errorf("%s gave %d rows up to %v that differ from the %d copied", q.Values().Encode(), got.rows, s.end, want.rows)
	}
	return nil
}

// checkParts holds an answer's labels and gaps against the snapshot. Only the dead node's part is unavailable, since
// that is no work done, and only the liar's is suspect. The same sensors must be silent up to the snapshot's end.
func (s *snapshot) checkParts(q api.Query, a *api.Answer) error {
	if len(a.Subregions) != len(q.Subregions) {
		return fmt.Errorf("%s gave %d parts", q.Values().Encode(), len(a.Subregions))
	}
	silent := func(gaps []api.Gap) (t tally) {
		for i := range gaps {
			if g := &gaps[i]; g.Band == nil && g.From <= s.end && g.To > a.From {
				t.add(&api.Reading{Sensor: g.Sensor})
			}
		}
		return t
	}
	gaps := a.Gaps
	for _, p := range a.Subregions {
		count := 0
		for count < len(gaps) && gaps[count].Subregion == p.Subregion {
			count++
		}
		want := api.Complete
		switch {
		case s.condition == stricken && p.Subregion == deadNode(s.subregions()):
			want = api.Unavailable
		case s.condition == stricken && p.Subregion == lyingNode(s.subregions()):
			want = api.Suspect
		case count > 0:
			want = api.GapsExplained
		}
		if p.Label != want {
			return fmt.Errorf("%s called subregion %d %s and not %s: %s", q.Values().Encode(), p.Subregion, p.Label, want, p.Reason)
		}
		if s.settled(p.Subregion) && silent(gaps[:count]) != silent(s.gaps[q.Kind][p.Subregion]) {
			return fmt.Errorf("%s gave other silent sensors in subregion %d than were copied", q.Values().Encode(), p.Subregion)
		}
		gaps = gaps[count:]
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
