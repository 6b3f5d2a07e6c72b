package backfill

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/proof"
	"example.com/levee/internal/world/past"
)

// question is a query, and the rows that it must give.
type question struct {
	api.Query
	want []api.Reading
}

func (q *question) judge(a *api.Answer) error {
	if a.Label != api.Complete || !slices.Equal(a.Readings, q.want) {
		return fmt.Errorf("%s gave %d rows for the %d taken, and %+v", q.Values().Encode(), len(a.Readings), len(q.want), a.Subregions)
	}
	return nil
}

// window asks for one subregion's pressures, so long after the start.
func (r *run) window(s int, after, length time.Duration) *question {
	from := r.plan.Start.Add(after.Truncate(time.Millisecond))
	return r.question(api.Query{Kind: "pressure", Subregions: api.Span(s, s), From: from.Stamp(), To: from.Add(length).Stamp()})
}

// question works out the rows of a query for pressures.
func (r *run) question(asked api.Query) *question {
	q := &question{Query: asked}
	for _, s := range q.Subregions {
		first, last := max(0, r.plan.PeriodAt(roster.TimeOf(q.From.UTC()))), r.plan.PeriodAt(roster.TimeOf(q.To.UTC()))
		r.truth.Survey(roster.Span{First: s, Last: s}, roster.Pressure).Each(first, last, func(x *past.Reading) {
			if taken := r.plan.TimeOf(x.Slot).Stamp(); q.From < taken && taken <= q.To && q.Matches(x.Value.Float()) {
				q.want = append(q.want, api.Reading{Sensor: int(x.Sensor), Subregion: s, Time: taken, Value: x.Value.Float(), KM: r.plan.KM(s, x.X)})
			}
		})
	}
	slices.SortFunc(q.want, func(a, b api.Reading) int {
		return cmp.Or(cmp.Compare(a.Subregion, b.Subregion), cmp.Compare(a.Time, b.Time), cmp.Compare(a.Sensor, b.Sensor))
	})
	return q
}

func (r *run) recent() *question { return r.window(0, r.Age-10*time.Minute, 10*time.Minute) }

// whole asks for the high pressures of the first two subregions, in all that was filled in.
func (r *run) whole() *question {
	return r.question(api.Query{Kind: "pressure", Above: new(High), Subregions: api.Span(0, 1), From: r.plan.Start.Stamp() - 1, To: r.plan.Start.Add(r.Age).Stamp()})
}

// await asks until there is an answer that is not unavailable, which must be right.
func (r *run) await(ctx context.Context, q *question) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	for ; ; time.Sleep(50 * time.Millisecond) {
		a, err := r.client.Query(ctx, q.Query)
		switch {
		case err == nil && a.Label != api.Unavailable:
			return q.judge(a)
		case ctx.Err() != nil:
			return fmt.Errorf("%s was never answered: %w", q.Values().Encode(), cmp.Or(err, ctx.Err()))
		}
	}
}

// timeCold returns the waits for some questions. It empties the page cache before each.
func (r *run) timeCold(ctx context.Context, next func() *question) (waits []time.Duration, err error) {
	for range r.Samples {
		q := next()
		if err := evict(r.Dir); err != nil {
			return nil, err
		}
		began := time.Now()
		a, err := r.client.Query(ctx, q.Query)
		if err != nil {
			return nil, err
		}
		waits = append(waits, time.Since(began))
		if err := q.judge(a); err != nil {
			return nil, err
		}
	}
	return waits, nil
}

func (r *run) askCold(ctx context.Context) error {
	dice := rand.New(rand.NewPCG(r.Scenario.Seed, 0))
	waits, err := r.timeCold(ctx, func() *question {
		q := r.window(dice.IntN(r.plan.Subregions()), time.Duration(dice.Int64N(int64(r.Age-MinAge+time.Minute))), time.Hour)
		r.Report.Rows = len(q.want)
		return q
	})
	if err == nil {
		r.Report.Median, r.Report.P99, r.Report.Worst = quantile(waits, 0.5), quantile(waits, 0.99), quantile(waits, 1)
	}
	return err
}

// askWhole follows a restart, so that its first query finds nothing in the store's own cache either.
func (r *run) askWhole(ctx context.Context) error {
	q := r.whole()
	waits, err := r.timeCold(ctx, func() *question { return q })
	if err == nil {
		r.Report.WholeRows, r.Report.WholeFirst, r.Report.WholeMedian = len(q.want), check.Took(waits[0]), quantile(waits, 0.5)
	}
	return err
}

// askSeries asks for the whole history in hourly steps, whose highest values must be the high pressures.
func (r *run) askSeries(ctx context.Context) error {
	whole := r.whole()
	q := api.SeriesQuery{Query: whole.Query, Step: time.Hour}
	q.Above = nil
	if err := evict(r.Dir); err != nil {
		return err
	}
	began := time.Now()
	series, err := r.client.Series(ctx, q)
	if err != nil {
		return err
	}
	r.Report.Series = check.Took(time.Since(began))
	for _, trend := range series.Subregions {
		for _, step := range trend.Steps {
			highest := High
			for _, row := range whole.want {
				if row.Subregion == trend.Subregion && step.From < row.Time && row.Time <= step.To {
					highest = max(highest, row.Value)
				}
			}
			if step.Label != api.Complete || step.Count > 0 && max(High, *step.Highest) != highest {
				return fmt.Errorf("the series of subregion %d has the step %+v, whose highest is %v", trend.Subregion, step, highest)
			}
		}
	}
	return nil
}

func quantile(waits []time.Duration, q float64) check.Took {
	return check.Took(check.Quantile(slices.Sorted(slices.Values(waits)), q))
}

// prove has the first ten minutes proven, and works the answer out again from the proof.
func (r *run) prove(ctx context.Context) error {
	q := r.window(0, 0, 10*time.Minute)
	reply, err := r.client.Proof(ctx, q.Query)
	if err != nil {
		return err
	}
	verdict, err := proof.Verify(reply.Body, r.authority.Public(roster.Span{}).Authority, &r.authority)
	if err == nil && (verdict.Label != api.Complete || verdict.Readings != len(q.want) || verdict.Segments == 0) {
		err = fmt.Errorf("the proof of the %d readings of the first ten minutes says %+v", len(q.want), verdict)
	}
	return err
}
