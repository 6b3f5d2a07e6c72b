package ledger

import (
	"cmp"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/danger"
	"example.com/levee/internal/node/latest"
	"example.com/levee/internal/node/rate"
	"example.com/levee/internal/proto/roster"
)

// fitPage adds a page's rows to the rates. Wanted is those of them that the query is for.
func (tt *trendBuilder) fitPage(period roster.Period, all, wanted rows) {
	t := &tt.tally
	start := t.ledger.plan.PeriodStart(period)
	from, to := max(t.From, start-1), min(t.To, t.Watermark, t.ledger.plan.PeriodStart(period+1)-1)
	heard := totalsOf(all[t.upTo(all, start, from):t.upTo(all, start, to)], t.ledger.plan.Scales[t.Kind].Normal)
	if !tt.ahead.fair(t.ledger.plan, heard, to.Sub(from)) {
		return
	}
	// A sealed period gives the same rate whether or not its page had to be read.
	if len(wanted) == len(all) && t.ledger.onlySealed(t.part.Subregion, run{period, period}) && !t.filters() && !tt.wholePeriods().within(run{period, period}).empty() {
		tt.addFit(period, tt.ahead.fitTotals(t.ledger.plan, period, heard))
		return
	}
	var sums rate.Sums
	for _, r := range wanted {
		sums.Add(r.key().millis(), r.value())
	}
	tt.addFit(period, sums.Fit(start))
}

// fitTotals returns what a sealed period adds to the rates.
func (s source) fitTotals(plan *roster.Plan, period roster.Period, sum totals) rate.Fit {
	if sum.count == 0 || !s.fair(plan, sum, plan.Period) {
		return rate.Fit{}
	}
	return rate.OfTotals(plan.PeriodStart(period), plan.PeriodStart(period+1).Add(-time.Millisecond),
		sum.count, sum.lowest.Float(), float64(sum.sum)/float64(10*sum.count), sum.highest.Float())
}

// fair reports whether a subregion's readings of some time can stand for all. After an outage
// the alarming ones arrive first, and beside whole periods those alone would fake a rise.
func (s source) fair(plan *roster.Plan, heard totals, over time.Duration) bool {
	return 2*heard.over <= heard.count || 2*float64(heard.count) >= danger.Usual(plan, s.subregion, s.kind, over)
}

func (tt *trendBuilder) addFit(period roster.Period, fit rate.Fit) {
	tt.step(period).fit.Add(fit)
	tt.latest.Add(fit)
}

// lastRate returns the rate at the end of the series. If sensors have come or gone, it reads the rows again to compare like with like.
func (tt *trendBuilder) lastRate() *api.Rate {
	if !tt.latest.Uneven() {
		return tt.latest.Rate()
	}
	t := &tt.tally
	pr, whole := t.ledger.raterFor(new(t.Query)), []latest.Place{{Subregion: t.part.Subregion, Last: latest.Cells - 1}}
	pr.from = max(pr.from, t.From)
	pr.rate(whole)
	return cmp.Or(whole[0].Rate, tt.latest.Rate())
}

// rateSteps gives each step its rate, which takes a microsecond or two.
func (tt *trendBuilder) rateSteps(steps []api.Step) {
	const atOnce = taskWork / 2
	inParallel((len(steps)+atOnce-1)/atOnce, func(task int) {
		for i := task * atOnce; i < min(len(steps), (task+1)*atOnce); i++ {
			steps[i].Rate = tt.rateUpTo(steps[:i+1])
		}
	})
}

// rateUpTo returns the rate at the end of the last of some steps, or nil if it has no readings to speak for.
func (tt *trendBuilder) rateUpTo(steps []api.Step) *api.Rate {
	last := len(steps) - 1
	if tt.steps[last].fit.Count() == 0 {
		return nil
	}
	// The shortest window is a whole step, if that is longer. The last may be only a sliver of one.
	whole := &steps[max(0, last-1)]
	latest := rate.Until(roster.TimeOf(steps[last].To.UTC()), max(tt.tally.ledger.plan.Period, whole.To.UTC().Sub(whole.From.UTC())/rate.Periods))
	for i := range slices.Backward(steps) {
		if steps[i].To <= latest.From().Stamp() {
			break
		}
		latest.Add(tt.steps[i].fit)
	}
	return latest.Rate()
}
