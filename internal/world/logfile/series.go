package logfile

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"
)

// Sample is a value that stands from its time until the next Sample's. Value
// is in kPa or percent, or from a Follower in its Column's unit, and NaN if it is missing.
type Sample struct {
	Time  time.Time
	Value float64
	line  int
	// remark is as in its row.
	remark remarkKind
}

// Series is one instrument's measurements.
type Series struct {
	// Samples are oldest first, and at least one has a value. Where a row stops
	// standing before the next one comes, there is a missing Sample.
	Samples []Sample
	// End is one step after the last row. With only one row it is that row's time.
	End time.Time
}

// At returns the value that stands at a time, or NaN. Nothing is interpolated.
func (s *Series) At(t time.Time) float64 {
	i := sort.Search(len(s.Samples), func(i int) bool { return s.Samples[i].Time.After(t) }) - 1
	if i < 0 || t.After(s.End) {
		return math.NaN()
	}
	return s.Samples[i].Value
}

// inOrder sorts the samples and merges rows of the same time. A row that was
// collected again later may fill a hole, but must not disagree.
func inOrder(samples []Sample) ([]Sample, error) {
	samples = inOrderOfTime(samples)
	advice := "a replay takes one instrument, and a logger that follows daylight saving needs a named zone"
	if tooCoarse(samples) {
		advice = "the times are too coarse to tell the rows apart, so write them more finely, or keep one instrument and one row for each time"
	}
	merged := samples[:0]
	for _, s := range samples {
		if len(merged) == 0 || !merged[len(merged)-1].Time.Equal(s.Time) {
			merged = append(merged, s)
			continue
		}
		switch last := &merged[len(merged)-1]; {
		case math.IsNaN(last.Value):
			*last = s
		case !math.IsNaN(s.Value) && s.Value != last.Value:
			return nil, fmt.Errorf("lines %d and %d give different values for %s: %s", last.line, s.line, s.Time.Format(time.RFC3339), advice)
		}
	}
	return merged, nil
}

// inOrderOfTime sorts the samples, and leaves out the rows that only tell of an event.
func inOrderOfTime(samples []Sample) []Sample {
	slices.SortStableFunc(samples, func(a, b Sample) int { return a.Time.Compare(b.Time) })
	return dropEvents(samples)
}

// tooCoarse reports whether the closest of the ordered times are one second, minute or
// day apart, as they are if a logger writes more often than its times can show.
func tooCoarse(samples []Sample) bool {
	closest := time.Duration(math.MaxInt64)
	for i := 1; i < len(samples); i++ {
		if interval := samples[i].Time.Sub(samples[i-1].Time); interval > 0 {
			closest = min(closest, interval)
		}
	}
	return closest == time.Second || closest == time.Minute || closest == 24*time.Hour
}

func (s Sample) measured() bool { return !math.IsNaN(s.Value) }

// seriesOf lets each of the ordered rows stand for hold or, if that is 0, for
// one and a half of the logger's steps there.
func seriesOf(rows []Sample, hold time.Duration) *Series {
	steps := stepsOf(rows)
	s := &Series{End: rows[len(rows)-1].Time.Add(steps[len(rows)-1])}
	for i, r := range rows {
		s.Samples = append(s.Samples, r)
		next := s.End
		if i+1 < len(rows) {
			next = rows[i+1].Time
		}
		if lapses := r.Time.Add(cmp.Or(hold, steps[i]+steps[i]/2)); r.measured() && lapses.Before(next) {
			s.Samples = append(s.Samples, Sample{Time: lapses, Value: math.NaN()})
		}
	}
	return s
}

// stepsOf returns how long after each row the logger was due to write the next.
// Loggers are set to write more often in a flood, so the step is the longer of
// the usual interval before the row and the one after. An interval that comes
// twice running is a step too, as is the first of a file too short to show another.
func stepsOf(rows []Sample) []time.Duration {
	const fewest, most = 3, 9 // intervals, to call their median usual
	intervals := make([]time.Duration, len(rows)-1)
	for i := range intervals {
		intervals[i] = rows[i+1].Time.Sub(rows[i].Time)
	}
	overall := median(intervals)
	steps := make([]time.Duration, len(rows))
	for i := range steps {
		before, after := intervals[max(0, i-most):i], intervals[min(i+1, len(intervals)):min(i+1+most, len(intervals))]
		for _, side := range [][]time.Duration{before, after} {
			if len(side) >= fewest {
				steps[i] = max(steps[i], median(side))
			}
		}
		steps[i] = cmp.Or(steps[i], overall)
		if i == len(intervals) {
			break
		}
		repeated := i > 0 && alike(intervals[i], intervals[i-1]) || len(after) > 0 && alike(intervals[i], after[0])
		if unrivalled := i == 0 && len(after) < fewest; repeated || unrivalled {
			steps[i] = max(steps[i], intervals[i])
		}
	}
	return steps
}

func alike(a, b time.Duration) bool { return (a - b).Abs() <= a/20 }

// median returns the lower median, or 0 of nothing.
func median(all []time.Duration) time.Duration {
	if len(all) == 0 {
		return 0
	}
	sorted := slices.Clone(all)
	slices.Sort(sorted)
	return sorted[(len(all)-1)/2]
}
