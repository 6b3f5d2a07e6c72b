package query

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// Rows goes through the rows that the head of a long answer has only counted, and sees to it that they are
// those of the head's moment. The network goes on reporting meanwhile, but whatever arrives late was a gap
// or excused then, and stays so. Any other change shows in the count.
type Rows struct {
	plan *roster.Plan
	// left has what is still to be read of each part.
	left []Slice
}

// Slice is the rows of one part in a window of time.
type Slice struct {
	Query
	part *partRows
	// periods is the length of the slices into which it is cut: whole intervals, so that none is unpacked twice.
	periods roster.Period
}

type partRows struct {
	api.Tally
	end roster.Time
	// missing are the slots that the head has as gaps, pending or excused, and twice those that it has counted as rows all the same. Both are in order.
	missing, twice []slotRun
	// listed are the newest rows, which the head has itself.
	listed []api.Reading
	sent   int
}

// NewRows takes a query with CountUpTo, and its answer before Conclude. A slice will have about so many rows.
// It also returns how many the whole answer has.
func NewRows(plan *roster.Plan, q Query, head *api.Answer, each int) (_ *Rows, count int) {
	r, parts := &Rows{plan: plan}, map[int]*partRows{}
	from := max(q.From, plan.Start.Add(-time.Millisecond))
	for _, p := range head.Subregions {
		part := &partRows{Tally: head.TallyOf(p.Subregion)}
		part.end = max(Instant(part.Newest), from.Add(time.Millisecond))
		parts[p.Subregion], count = part, count+part.Readings
		whole := Query{Kind: q.Kind, Values: q.Values, Filter: q.Filter, Subregions: []int{p.Subregion}, From: from, To: part.end, Watermark: q.Watermark}
		r.add(Slice{Query: whole, part: part}, part.end.Sub(from)/time.Duration(1+part.Readings/each))
	}
	for i := range head.Gaps {
		if g := &head.Gaps[i]; g.Value == nil && !g.OutOfRange {
			parts[g.Subregion].missing = append(parts[g.Subregion].missing, slotRun{sensor: g.Sensor, from: g.From, to: g.To})
		}
	}
	for _, p := range head.Pending {
		parts[p.Subregion].missing = append(parts[p.Subregion].missing, slotRun{sensor: p.Sensor, from: p.Time, to: p.Time})
	}
	for _, row := range head.Readings {
		parts[row.Subregion].listed = append(parts[row.Subregion].listed, row)
	}
	// A sensor that gave two versions of a slot can have one as a gap, and the other as a row.
	var twice []slotRun
	for _, c := range head.Counted {
		switch slots := (slotRun{sensor: c.Sensor, from: c.From, to: c.To}); {
		case !c.Missing && !c.Heard:
			twice = append(twice, slots)
		case c.Missing && c.Heard:
			for s := range plan.Territory(roster.SensorID(c.Sensor)).All {
				if part := parts[s]; part != nil {
					part.missing = append(part.missing, slots)
				}
			}
		}
	}
	twice = joinRuns(twice)
	for _, part := range parts {
		part.missing, part.twice = joinRuns(part.missing), twice
	}
	return r, count + len(head.Readings)
}

// joinRuns sorts runs, and joins those that overlap.
func joinRuns(runs []slotRun) []slotRun {
	sortRuns(runs)
	joined := runs[:0]
	for _, r := range runs {
		if last := len(joined) - 1; last >= 0 && joined[last].sensor == r.sensor && r.from <= joined[last].to {
			joined[last].to = max(joined[last].to, r.to)
		} else {
			joined = append(joined, r)
		}
	}
	return joined
}

// runsFrom returns those of some joined runs that are not wholly before a sensor's slot.
func runsFrom(runs []slotRun, sensor int, t api.Time) []slotRun {
	return runs[sort.Search(len(runs), func(i int) bool { return runs[i].sensor > sensor || runs[i].sensor == sensor && runs[i].to >= t }):]
}

// overlaps reports whether some joined runs have any of a sensor's slots, from and to inclusive.
func overlaps(runs []slotRun, sensor int, from, to api.Time) bool {
	runs = runsFrom(runs, sensor, from)
	return len(runs) > 0 && runs[0].sensor == sensor && runs[0].from <= to
}

func covers(runs []slotRun, row api.Reading) bool {
	return overlaps(runs, row.Sensor, row.Time, row.Time)
}

// add has a slice read in shorter ones, of about a length of time.
func (r *Rows) add(s Slice, length time.Duration) {
	const mostIntervals = 128 // which are read without a pause
	interval := r.plan.IntervalPeriods()
	s.periods = interval * roster.Period(max(1, min(mostIntervals, length/r.plan.Period/time.Duration(interval))))
	r.left = append(r.left, s)
}

// Next returns the next slice, unless there is none.
func (r *Rows) Next() (s Slice, more bool) {
	if len(r.left) == 0 {
		return s, false
	}
	s = r.left[0]
	first := r.plan.PeriodAt(s.From.Add(time.Millisecond))
	s.To = min(s.To, r.plan.PeriodStart(first-first%r.plan.IntervalPeriods()+s.periods).Add(-time.Millisecond))
	if r.left[0].From = s.To; s.To == r.left[0].To {
		r.left = r.left[1:]
	}
	return s, true
}

// Rest returns what is left of a slice that had too many rows to be read beyond a time, as in a flood.
func (r *Rows) Rest(s Slice, reached roster.Time) *Rows {
	rest, length := &Rows{plan: r.plan}, reached.Sub(s.From)/4
	s.From = reached
	rest.add(s, length)
	return rest
}

// Empty reports whether the slice need not be read. Its shard may be one that did not answer.
func (s *Slice) Empty() bool { return s.part.Readings == 0 }

// Keep is given the slice's rows up to a time, and returns those to send, in the same memory. It is safe for concurrent use.
func (s *Slice) Keep(rows []api.Reading, reached roster.Time) []api.Reading {
	var missing []slotRun
	var maybe [1024]bool // by sensor, so that most rows need no search
	for _, r := range s.part.missing {
		if r.from <= reached.Stamp() && s.From.Stamp() < r.to {
			missing, maybe[r.sensor%len(maybe)] = append(missing, r), true
		}
	}
	if missing != nil {
		rows = slices.DeleteFunc(rows, func(row api.Reading) bool {
			return maybe[uint(row.Sensor)%uint(len(maybe))] && covers(missing, row) && !covers(s.part.twice, row)
		})
	}
	if reached == s.part.end {
		rows = append(rows, s.part.listed...)
	}
	return rows
}

// Count takes the number of rows that Keep gave, slice after slice. It fails once they cannot be those of the head.
func (s *Slice) Count(rows int, reached roster.Time) error {
	p := s.part
	if p.sent += rows; reached < p.end && p.sent <= p.Readings || reached == p.end && p.sent == p.Readings+len(p.listed) {
		return nil
	}
	return fmt.Errorf("subregion %d no longer has the %d readings that the label was given for: some have since expired, been revoked or been added, "+
		"or another control process has had to answer. Ask again, and begin later if the window reaches the end of the retention", s.Subregions[0], p.Readings+len(p.listed))
}
