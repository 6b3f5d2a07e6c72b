// Package query turns a user's query into the exact terms that the control
// center works in: whole tenths, named subregions and a fixed window. It
// also splits one by shard, and merges the shards' answers.
package query

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/sheet"
	"example.com/levee/internal/proto/roster"
)

// Query is a range query in exact terms. The subregions ascend, and the window
// is From < time <= To.
type Query struct {
	Kind                roster.Kind
	Values              roster.Range
	Subregions          []int
	Filter              Filter
	From, To, Watermark roster.Time
	// All says that the asker named no subregions, and so means all that the network has.
	All bool `json:",omitempty"`
	// Sliding says that a window of the same length which ends a little later would do as well.
	Sliding bool `json:",omitempty"`
	// AllGaps also lists missing readings whose band proves them out of range.
	AllGaps bool
	// CountUpTo, unless it is zero, has the rows up to that time counted in the answer's Tallies, and not listed.
	CountUpTo roster.Time `json:",omitempty"`
	// CountGaps says that the asker needs only the EntryCounts. So gaps may be in the answer's GapSheets, and another process need not send all: see Abridge.
	CountGaps bool `json:",omitempty"`
	// Latest, if set, has each shard add its sensors' newest readings to the answer's Latest. It goes with CountUpTo.
	Latest *Latest `json:",omitempty"`
	// Sheets has the rows given as the answer's Sheets, but for some sealed ones, and perhaps gaps as its GapSheets. Only a Feed can read those.
	Sheets bool `json:",omitempty"`
	// Held and HeldGaps name the sheets that the asker has, and that another process therefore leaves out.
	Held, HeldGaps sheet.Marks `json:",omitempty"`
	// Started is when the network began. A window may begin sooner, and the answer says so.
	Started roster.Time
	// Bordering are the subregions whose parts must name the slots that they count, since another shard's may count them too.
	Bordering []int `json:",omitempty"`
	// Sparing, if set, lets them leave sealed history unread for that.
	Sparing *Sparing `json:",omitempty"`
	// Meanwhile, if set, leads to all that this process's ledger has gained since before it read the first part.
	Meanwhile *Changes `json:"-" cbor:"-"`
	// Unchecked is the time by the clock of the process that set the window, if that process could reach no
	// storage node to check its clock against. Otherwise it is zero.
	Unchecked roster.Time `json:",omitempty"`
	// Sent is the time by that clock, checked or not, at which the query went to another shard. Otherwise it is zero.
	Sent roster.Time `json:",omitempty"`
}

// Latest says which of the newest readings are wanted, as an api.LatestQuery does.
type Latest struct {
	Top     int
	ByPlace bool
}

// EndAt moves the window, and keeps its length.
func (q *Query) EndAt(to roster.Time) {
	if q.CountUpTo != 0 {
		q.CountUpTo += to - q.To
	}
	q.From, q.To = q.From+to-q.To, to
}

// Delay notes that the query has waited for so long since its sender read its clock.
func (q *Query) Delay(by time.Duration) {
	if q.Sent != 0 {
		q.Sent = q.Sent.Add(by)
	}
	if q.Unchecked != 0 {
		q.Unchecked = q.Unchecked.Add(by)
	}
}

// LongestJourney is how long a query may take until another shard takes it up.
const LongestJourney = time.Second

// DatedWrongly reports whether a process whose checked clock reads now must refuse the query. It must
// if the query would have it vouch for a time still in its future. It must also if the window was set
// by an unchecked clock that differs from its own by more than tolerance, or by one that is further off than
// that and the journey explain. That machine has just woken, or its clock has crept, and it has yet to find out.
func (q *Query) DatedWrongly(now roster.Time, tolerance time.Duration) bool {
	return q.Watermark > now || q.Unchecked != 0 && now.Sub(q.Unchecked).Abs() > tolerance || q.Sent != 0 && now.Sub(q.Sent).Abs() > tolerance+LongestJourney
}

// Resolve fixes a query against the plan and the clock. Its times are whole
// milliseconds, so the answer states exactly the window that was searched.
func Resolve(plan *roster.Plan, q api.Query, now, watermark roster.Time) (Query, error) {
	if err := q.Check(); err != nil {
		return Query{}, err
	}
	kind, err := roster.ParseKind(q.Kind)
	if err != nil {
		return Query{}, err
	}
	subregions, err := Subregions(plan, q.Subregions)
	if err != nil {
		return Query{}, err
	}
	if len(q.Subregions) == 0 {
		subregions = subregions[:plan.SubregionsAt(min(now, cmp.Or(Instant(q.To), now)))]
	}
	subregions, err = narrow(plan, q, kind, subregions)
	if err != nil {
		return Query{}, err
	}
	values := values(q)
	if values.Min > values.Max {
		// The answer would be empty and complete, which reads as "all is well".
		return Query{}, fmt.Errorf("no reading can be within these bounds: values are whole tenths from %v to %v", roster.MinValue.Float(), roster.MaxValue.Float())
	}
	if q.Last != 0 {
		q.To = now.Stamp()
		q.From = max(0, q.To-api.Time(q.Last/time.Millisecond))
	}
	if q.To == 0 {
		q.To = now.Stamp()
		if q.From >= q.To {
			return Query{}, fmt.Errorf("from (%v) must be before now (%v)", q.From, q.To)
		}
	}
	return Query{
		Filter: Filter{Sensors: q.Sensors, KM: q.KM},
		Kind:   kind, Values: values, Started: plan.Start, Subregions: subregions, Bordering: Bordering(plan, subregions), All: len(q.Subregions) == 0, AllGaps: q.AllGaps,
		From: Instant(q.From), To: Instant(q.To), Watermark: Instant(watermark.Stamp()),
	}, nil
}

// Instant converts a time that api.ParseTime accepts.
func Instant(t api.Time) roster.Time { return roster.Time(t) * roster.Time(time.Millisecond) }

// Subregions returns those asked for, ascending and once each; none means all.
func Subregions(plan *roster.Plan, asked []int) ([]int, error) {
	last := plan.Subregions() - 1
	if len(asked) == 0 {
		return api.Span(0, last), nil
	}
	subregions := slices.Clone(asked)
	slices.Sort(subregions)
	for _, s := range [...]int{subregions[0], subregions[len(subregions)-1]} {
		if s < 0 || s > last {
			return nil, fmt.Errorf("there is no subregion %d: this network has 0-%d", s, last)
		}
	}
	return slices.Compact(subregions), nil
}

// values returns the tenths that match. It compares the very numbers that an
// answer shows, so no bound is rounded: above 80.05 begins at 80.1.
func values(q api.Query) roster.Range {
	const count = int(roster.MaxValue) - int(roster.MinValue) + 1
	at := func(i int) roster.Value { return roster.Value(int(roster.MinValue) + i) }
	low, high := api.Query{Above: q.Above, Min: q.Min}, api.Query{Below: q.Below, Max: q.Max}
	first := sort.Search(count, func(i int) bool { return low.Matches(at(i).Float()) })
	end := sort.Search(count, func(i int) bool { return !high.Matches(at(i).Float()) })
	if first >= end {
		return roster.Range{Min: roster.MaxValue, Max: roster.MinValue}
	}
	return roster.Range{Min: at(first), Max: at(end - 1)}
}
