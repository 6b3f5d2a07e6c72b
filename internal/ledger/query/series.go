package query

import (
	"cmp"
	"slices"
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

const day = api.Day

// Series is a query for all values, in steps.
type Series struct {
	Query
	Stepping Stepping
	// These are set for steps that follow the calendar, and only where it was divided. length is a step's usual one.
	zone, step string
	length     time.Duration
}

// SeriesOf makes a series of a resolved query. A series reads all values, and the query's bound sets
// only which of them count as over the limit.
func SeriesOf(plan *roster.Plan, q Query) Series {
	s := Series{Query: q, Stepping: OneStep(plan.Scales[q.Kind].Normal)}
	if q.Values.Min > roster.MinValue {
		s.Stepping.Normal = roster.Range{Min: roster.MinValue, Max: q.Values.Min - 1}
	} else if q.Values.Max < roster.MaxValue {
		s.Stepping.Normal = roster.Range{Min: q.Values.Max + 1, Max: roster.MaxValue}
	}
	s.Values = roster.AllValues
	return s
}

// Divide sets the steps, once the watermark is known. It first narrows the window to the times that
// are accounted for. A window that has none stays one step, which will be unavailable.
func (s *Series) Divide(plan *roster.Plan, asked api.SeriesQuery) error {
	s.zone = asked.Zone
	if !s.NarrowToAccounted(plan) {
		if asked.Zone != "" {
			s.length, s.step = usualLength(asked), asked.StepText()
		}
		return nil
	}
	if asked.Zone != "" {
		return s.followCalendar(plan, asked)
	}
	s.Stepping.Periods = min(roster.Period((cmp.Or(asked.Step, s.roundStep())-1)/plan.Period+1), plan.End())
	return nil
}

// roundStep returns the shortest that fits, or else the longest.
func (s *Series) roundStep() time.Duration {
	if i := slices.IndexFunc(roundSteps, s.fits); i >= 0 {
		return roundSteps[i]
	}
	return roundSteps[len(roundSteps)-1]
}

// fits reports whether a step gives few enough for a series that has asked for none.
func (s *Series) fits(step time.Duration) bool {
	steps := int(s.To.Sub(s.From) / step)
	return steps <= usualSteps && (steps+2)*len(s.Subregions) <= MaxSteps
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
	piece, earlier = *s, min(lookBack, first-oldest)
	piece.Subregions, piece.From = []int{subregion}, max(s.From, s.Stepping.End(plan, first-earlier-1))
	if first+steps <= last {
		piece.To = s.Stepping.End(plan, first+steps-1)
	}
	if s.Stepping.Ends != nil {
		piece.Stepping.Ends = s.Stepping.Ends[first-earlier : min(first+steps, last+1)]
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
	a := &api.Series{Watermark: s.Watermark.Stamp(), From: s.From.Stamp(), To: s.To.Stamp(), Started: plan.Start.Stamp(), Network: plan.ID(),
		StepSeconds: cmp.Or(s.length, time.Duration(s.Stepping.Periods)*plan.Period).Seconds(), Step: s.step, Zone: s.zone,
		Subregions: trends, Query: s.Question(s.Stepping.Normal)}
	if s.Stepping.Periods >= plan.End() && s.step == "" {
		a.StepSeconds = s.To.Sub(s.From).Seconds()
	}
	for i := range trends {
		a.Label = trends[i].Label.Worse(a.Label)
	}
	return a
}

// Question returns that of a read of all values, with the limits of some normal ones for its bounds.
func (q *Query) Question(normal roster.Range) api.Question {
	limits := normal.Limits()
	return api.Question{Kind: q.Kind.String(), Unit: api.Units[q.Kind.String()], Above: limits.High, Below: limits.Low,
		Sensors: q.Filter.Sensors.String(), KM: q.Filter.KM.String()}
}
