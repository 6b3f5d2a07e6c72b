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
// then, and stays one. Any other change shows in the count.
type Rows struct {
	query Query
	// head loses the entries of each part as that is read.
	head  api.Answer
	count int

	// The rest is about the part that is being read: how far, how many rows that gave, and each sensor's missing slots in order.
	part    int
	from    roster.Time
	taken   int
	missing map[int][]slotRun
}

// NewRows takes a query with CountUpTo, and its answer before Conclude.
func NewRows(q Query, head *api.Answer) *Rows {
	r := &Rows{query: q, head: *head, count: len(head.Readings), part: -1}
	for _, t := range head.Tallies {
		r.count += t.Readings
	}
	r.nextPart()
	return r
}

// Count returns how many rows the whole answer has.
func (r *Rows) Count() int { return r.count }

func (r *Rows) nextPart() {
	r.part, r.from, r.taken, r.missing = r.part+1, r.query.From, 0, map[int][]slotRun{}
	var runs []slotRun
	h := &r.head
	for ; len(h.Gaps) > 0 && h.Gaps[0].Subregion == h.Subregions[r.part].Subregion; h.Gaps = h.Gaps[1:] {
		if g := &h.Gaps[0]; g.Value == nil && !g.OutOfRange {
			runs = append(runs, slotRun{sensor: g.Sensor, from: g.From, to: g.To})
		}
	}
	for ; len(h.Pending) > 0 && h.Pending[0].Subregion == h.Subregions[r.part].Subregion; h.Pending = h.Pending[1:] {
		runs = append(runs, slotRun{sensor: h.Pending[0].Sensor, from: h.Pending[0].Time, to: h.Pending[0].Time})
	}
	sortRuns(runs)
	for _, run := range runs {
		r.missing[run.sensor] = append(r.missing[run.sensor], run)
	}
}

// Next returns the query of one subregion whose first rows come next, unless all have been taken.
func (r *Rows) Next() (q Query, more bool) {
	if r.part == len(r.head.Subregions) {
		return q, false
	}
	q = Query{Kind: r.query.Kind, Values: r.query.Values, Filter: r.query.Filter, Watermark: r.query.Watermark, From: r.from, To: r.end()}
	q.Subregions = []int{r.head.Subregions[r.part].Subregion}
	return q, true
}

// end returns the time after which the part has no row that was counted.
func (r *Rows) end() roster.Time {
	return max(Instant(r.head.TallyOf(r.head.Subregions[r.part].Subregion).Newest), r.query.From.Add(time.Millisecond))
}

// Take is given the rows of that query up to a time. It returns those to send, in the same memory.
func (r *Rows) Take(rows []api.Reading, reached roster.Time) ([]api.Reading, error) {
	s := r.head.Subregions[r.part].Subregion
	counted := r.head.TallyOf(s).Readings
	if counted == 0 {
		rows = rows[:0]
	} else if len(r.missing) > 0 {
		rows = slices.DeleteFunc(rows, r.wasMissing)
	}
	r.from, r.taken = reached, r.taken+len(rows)
	ended := reached >= r.end()
	if r.taken > counted || ended && r.taken < counted {
		return nil, fmt.Errorf("subregion %d no longer has the %d readings that the label was given for: some have since expired, been revoked or been added, "+
			"or another control process has had to answer. Ask again", s, counted)
	}
	if ended {
		n := sort.Search(len(r.head.Readings), func(i int) bool { return r.head.Readings[i].Subregion > s })
		rows, r.head.Readings = append(rows, r.head.Readings[:n]...), r.head.Readings[n:]
		r.nextPart()
	}
	return rows, nil
}

func (r *Rows) wasMissing(row api.Reading) bool {
	gaps := r.missing[row.Sensor]
	if len(gaps) == 0 || row.Time < gaps[0].from {
		return false
	}
	for len(gaps) > 0 && gaps[0].to < row.Time {
		gaps = gaps[1:]
	}
	r.missing[row.Sensor] = gaps
	// A sensor that gave two versions of a slot can have one as a gap, and the other as a row.
	return len(gaps) > 0 && gaps[0].from <= row.Time && !slices.ContainsFunc(r.head.Counted, func(c api.Counted) bool {
		return c.Sensor == row.Sensor && !c.Missing && !c.Heard && c.From <= row.Time && row.Time <= c.To
	})
}
