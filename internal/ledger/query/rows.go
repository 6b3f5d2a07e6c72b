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
	// each is about the most rows of a piece.
	each int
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

// NewRows takes a query with CountUpTo, and its answer before Conclude. A piece will have about so many rows.
// It also returns how many the whole answer has.
func NewRows(plan *roster.Plan, q Query, head *api.Answer, each int) (_ *Rows, count int) {
	r, parts := &Rows{plan: plan, each: each}, map[int]*partRows{}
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

// mostIntervals are read without a pause.
const mostIntervals = 128

// add has a slice read in shorter ones, of about a length of time.
func (r *Rows) add(s Slice, length time.Duration) {
	interval := r.plan.IntervalPeriods()
	s.periods = interval * roster.Period(max(1, min(mostIntervals, length/r.plan.Period/time.Duration(interval))))
	r.left = append(r.left, s)
}

// Next returns the slices of the next piece, or none. Small parts of one shard share a piece,
// since each piece of another shard takes a round trip, and a national flood has thousands of parts.
func (r *Rows) Next() (piece []Slice) {
	var rows int
	var intervals roster.Period
	for len(r.left) > 0 {
		s, length := r.left[0], r.plan.IntervalPeriods()
		first := r.plan.PeriodAt(s.From.Add(time.Millisecond))
		s.To = min(s.To, r.plan.PeriodStart(first-first%length+s.periods).Add(-time.Millisecond))
		if rows += s.part.Readings + len(s.part.listed); !s.Empty() {
			intervals += (r.plan.PeriodAt(s.To)-first)/length + 1
		}
		if len(piece) > 0 && (rows > r.each || intervals > mostIntervals || r.plan.ShardOf(s.Subregions[0]) != r.plan.ShardOf(piece[0].Subregions[0])) {
			break
		}
		if piece, r.left[0].From = append(piece, s), s.To; s.To < r.left[0].To {
			break
		}
		r.left = r.left[1:]
	}
	return piece
}

// Rest returns what is left of a piece that had too many rows, as in a flood. The first of its slices that are left has been read up to a time.
func (r *Rows) Rest(left []Slice, reached roster.Time) *Rows {
	rest, first := &Rows{plan: r.plan, each: r.each}, left[0]
	if length := reached.Sub(first.From) / 4; reached < first.To {
		first.From = reached
		rest.add(first, length)
	}
	rest.left = append(rest.left, left[1:]...)
	return rest
}

// Piece asks for the rows of some slices. Its query has all their subregions, and Windows has a window for each of those.
type Piece struct {
	Query
	Windows [][2]roster.Time
}

// PieceOf returns the one for those of some slices that are not Empty.
func PieceOf(all []Slice) Piece {
	p := Piece{Query: all[0].Query}
	p.Subregions = nil
	for i := range all {
		if s := &all[i]; !s.Empty() {
			p.Subregions, p.Windows = append(p.Subregions, s.Subregions[0]), append(p.Windows, [2]roster.Time{s.From, s.To})
		}
	}
	return p
}

// Slice returns the query for its i-th.
func (p *Piece) Slice(i int) Query {
	q := p.Query
	q.Subregions, q.From, q.To = p.Subregions[i:i+1], p.Windows[i][0], p.Windows[i][1]
	return q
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
