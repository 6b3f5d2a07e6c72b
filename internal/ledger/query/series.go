package query

import (
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// MaxSteps bounds the steps that are made at once, of all subregions together.
const MaxSteps = 200_000

// usualSteps is the most that a subregion gets if no step is asked for.
const usualSteps = 360

var roundSteps = []time.Duration{time.Minute, 2 * time.Minute, 5 * time.Minute, 10 * time.Minute, 30 * time.Minute,
	time.Hour, 3 * time.Hour, 6 * time.Hour, 12 * time.Hour, day, 2 * day, 7 * day, 14 * day, 30 * day, 91 * day, 365 * day}

const day = 24 * time.Hour

// Series is a query for all values, in steps.
type Series struct {
	Query
	Stepping Stepping
}

// SeriesOf makes a series of a resolved query. A series reads all values, and the query's bound sets
// only which of them count as over the limit.
func SeriesOf(plan *roster.Plan, q Query) Series {
	s := Series{Query: q, Stepping: Stepping{Periods: roster.MaxPeriods, Normal: plan.Scales[q.Kind].Normal}}
	if q.Values.Min > roster.MinValue {
		s.Stepping.Normal = roster.Range{Min: roster.MinValue, Max: q.Values.Min - 1}
	} else if q.Values.Max < roster.MaxValue {
		s.Stepping.Normal = roster.Range{Min: q.Values.Max + 1, Max: roster.MaxValue}
	}
	s.Values = roster.AllValues
	return s
}

// Divide sets the step, once the watermark is known. It first narrows the window
// to the times that are accounted for, so that each label speaks for its whole
// step. A window that has none stays one step, which will be unavailable.
func (s *Series) Divide(plan *roster.Plan, step time.Duration) {
	from, to := max(s.From, plan.Start.Add(-time.Millisecond)), min(s.To, s.Watermark)
	if from >= to {
		return
	}
	s.From, s.To = from, to
	if step == 0 {
		for _, step = range roundSteps {
			if steps := int(to.Sub(from) / step); steps <= usualSteps && (steps+2)*len(s.Subregions) <= MaxSteps {
				break
			}
		}
	}
	s.Stepping.Periods = min(roster.Period((step-1)/plan.Period+1), plan.End())
}

// Steps returns how many it has, in all its subregions together.
func (s *Series) Steps(plan *roster.Plan) int {
	return len(s.Subregions) * s.Stepping.Count(plan, s.From, s.To)
}

// Piece returns a series with so many of one subregion's steps, from the end of a step on. It
// begins with some earlier ones, since a step's rate rests on those before it.
func (s *Series) Piece(plan *roster.Plan, subregion int, from roster.Time, steps int) (piece Series, earlier int) {
	const lookBack = 40
	oldest, _ := s.Stepping.Span(plan, s.From, s.To)
	first, last := s.Stepping.Span(plan, from, s.To)
	before := func(step int) roster.Time {
		return plan.PeriodStart(roster.Period(step) * s.Stepping.Periods).Add(-time.Millisecond)
	}
	piece, earlier = *s, min(lookBack, first-oldest)
	piece.Subregions, piece.From = []int{subregion}, max(s.From, before(first-earlier))
	if first+steps <= last {
		piece.To = before(first + steps)
	}
	return piece, earlier
}

// Unanswered returns the trends of a shard that gave none.
func (s *Series) Unanswered(plan *roster.Plan, sh ShardSplit, detail string) (trends []api.Trend) {
	steps := s.Stepping.Steps(plan, s.From, s.To)
	for i := range steps {
		steps[i].Label, steps[i].Reason = api.Unavailable, sh.unanswered(detail)
	}
	for _, n := range sh.Subregions {
		trends = append(trends, api.Trend{Subregion: n, Label: api.Unavailable, Started: StartedAfter(plan, n, s.From), Steps: steps})
	}
	return trends
}

// Answer puts the trends of all its subregions together.
func (s *Series) Answer(plan *roster.Plan, trends []api.Trend) *api.Series {
	limits := s.Stepping.Normal.Limits()
	a := &api.Series{Watermark: s.Watermark.Stamp(), From: s.From.Stamp(), To: s.To.Stamp(), Started: plan.Start.Stamp(), Network: plan.ID(),
		StepSeconds: (time.Duration(s.Stepping.Periods) * plan.Period).Seconds(), Subregions: trends,
		Query: api.Question{Kind: s.Kind.String(), Unit: api.Units[s.Kind.String()], Above: limits.High, Below: limits.Low,
			Sensors: s.Filter.Sensors.String(), KM: s.Filter.KM.String()}}
	if s.Stepping.Periods >= plan.End() {
		a.StepSeconds = s.To.Sub(s.From).Seconds()
	}
	for i := range trends {
		a.Label = trends[i].Label.Worse(a.Label)
	}
	return a
}
