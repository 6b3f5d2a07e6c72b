package ledger

import (
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/latest"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/ledger/rate"
	"example.com/levee/internal/proto/roster"
)

// fitOfPage returns what a page's rows add to the rates. Wanted is those of them that a step is for.
func (tt *trendBuilder) fitOfPage(period roster.Period, all, wanted rows) rate.Fit {
	t := &tt.tally
	// A sealed period gives the same rate whether or not its page had to be read.
	if len(wanted) == len(all) && t.ledger.onlySealed(t.part.Subregion, run{period, period}) && !t.filters() && !tt.wholePeriods().within(run{period, period}).empty() {
		return fitTotals(t.ledger.plan, period, totalsOf(all, roster.AllValues))
	}
	return fitOf(wanted, t.ledger.plan.PeriodStart(period))
}

// fitOf returns that of some rows of the period that began at start.
func fitOf(rs rows, start roster.Time) rate.Fit {
	var sums rate.Sums
	for _, r := range rs {
		sums.Add(r.key().millis(), r.value())
	}
	return sums.Fit(start)
}

// fitTotals returns what a sealed period adds to the rates.
func fitTotals(plan *roster.Plan, period roster.Period, sum totals) rate.Fit {
	if sum.count == 0 {
		return rate.Fit{}
	}
	return rate.OfTotals(plan.PeriodStart(period), plan.PeriodStart(period+1).Add(-time.Millisecond),
		sum.count, sum.lowest.Float(), sum.mean(), sum.highest.Float())
}

// addAbsence tells the rates of some slots that have no reading. One that reaches an end of the series has no edge there.
func (tt *trendBuilder) addAbsence(id roster.SensorID, slots run) {
	t := &tt.tally
	if slots.empty() || !t.Filter.Wants(id) {
		return
	}
	all := t.ledger.slotsOf(id, t.From, min(t.To, t.Watermark))
	if slots.First > all.First {
		tt.absences = append(tt.absences, rate.Edge{At: t.ledger.plan.PeriodStart(slots.First), Sensor: id})
	}
	if slots.Last < all.Last {
		tt.absences = append(tt.absences, rate.Edge{At: t.ledger.plan.PeriodStart(slots.Last + 1), Sensor: id, Starts: true})
	}
}

// lastRate returns the rate at the end of the series. It reads the rows again, to compare like with like.
// Only sealed totals will do instead, if no sensor has come or gone.
func (tt *trendBuilder) lastRate() *api.Rate {
	t := &tt.tally
	from, to := max(tt.latest.From(), t.From), min(t.To, t.Watermark)
	if from >= to {
		return nil
	}
	id, alone := onlySensor(&t.Filter)
	if !alone && tt.sealedAt(to) && !tt.latest.Uneven() && len(tt.absences.Between(from, to)) == 0 {
		return tt.latest.PresentRate(nil, t.ledger.plan.Period, nil)
	}
	pr, whole := t.ledger.raterFor(new(t.Query)), []latest.Place{{Subregion: t.part.Subregion, Last: latest.Cells - 1}}
	defer pr.putBack()
	pr.rateUpTo(whole, t.From, to)
	if alone && pr.newest != 0 {
		return pr.followed(id, whole[0])
	}
	return whole[0].Rate
}

// onlySensor returns the sensor that a filter follows, if it is one, wherever that goes.
func onlySensor(f *query.Filter) (_ roster.SensorID, alone bool) {
	if len(f.Sensors) != 1 || f.KM != nil {
		return 0, false
	}
	return roster.SensorID(f.Sensors[0][0]), f.Sensors[0][0] == f.Sensors[0][1]
}

// followed takes a whole subregion that has just been rated for one sensor. If that has the sensor's
// newest reading, it returns the rate of all its readings, on either side of a border.
func (pr *placeRater) followed(id roster.SensorID, here latest.Place) *api.Rate {
	pr.mu.RLock()
	defer pr.mu.RUnlock()
	newestHere := pr.newest
	pr.panels[0].Reset(pr.to, pr.plan.Period)
	for s := range pr.plan.Territory(id).All {
		pr.readAll(source{s, pr.q.Kind})
	}
	if pr.newest > newestHere {
		return here.Rate
	}
	return pr.panels[0].PresentRate()
}

func (tt *trendBuilder) sealedAt(at roster.Time) bool {
	l := tt.tally.ledger
	l.mu.RLock()
	defer l.mu.RUnlock()
	period := l.plan.PeriodAt(at)
	return l.onlySealed(tt.tally.part.Subregion, run{period, period})
}
