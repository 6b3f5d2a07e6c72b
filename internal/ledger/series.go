package ledger

import (
	"math"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/ledger/rate"
	"example.com/levee/internal/proto/roster"
)

// stepCounts is what one step's figures and label rest on.
type stepCounts struct {
	totals
	gaps, withheld, silent, overByBand int
	equivocator                        *roster.SensorID
	fit                                rate.Fit
}

// trendBuilder gathers one subregion's steps. The partBuilder lends it the window, and judges each label.
type trendBuilder struct {
	tally    partBuilder
	stepping query.Stepping
	// steps[0] has the number first.
	steps  []stepCounts
	first  int
	ahead  prefetcher
	latest rate.Latest
	// absences are of the slots that have no row.
	absences rate.Absences
	// worst, if set, is told of each of them.
	worst *worstGaps
}

var stepRooms = sync.Pool{New: func() any { return new([]stepCounts) }}

// Trend returns the steps of subregion s, which the ledger must own. The query
// must be for all values, and end by its watermark. Between is as in AppendLongPart.
func (l *Ledger) Trend(q query.Query, st query.Stepping, s int, standing Standing, between func() error) (api.Trend, error) {
	var tt trendBuilder
	tt.begin(l, q, st, s, standing, &tt)
	room := stepRooms.Get().(*[]stepCounts)
	tt.steps = append((*room)[:0], make([]stepCounts, st.Count(l.plan, q.From, q.To))...)
	defer func() {
		if *room = tt.steps; len(tt.steps) <= 2*chunkPeriods {
			stepRooms.Put(room)
		}
	}()
	for periods := tt.periods(); !periods.empty(); {
		periods.First = tt.readChunk(periods)
		if err := between(); err != nil {
			return api.Trend{}, err
		}
	}
	trend := tt.trend()
	for _, some := range l.worseAlone(q, st.LabelAs, s, standing.Facts) {
		steps, err := l.Trend(some, *st.LabelAs, s, standing, between)
		if err != nil {
			return api.Trend{}, err
		}
		trend.Label = steps.Label.Worse(trend.Label)
	}
	return trend, nil
}

// begin sets out on a subregion, whose sealed intervals go to a reader. The caller then makes the steps.
func (tt *trendBuilder) begin(l *Ledger, q query.Query, st query.Stepping, s int, standing Standing, reader sealedReader) {
	tt.tally, tt.stepping = partBuilder{ledger: l, Query: q, Standing: standing, part: api.Part{Subregion: s}}, st
	tt.ahead = prefetcher{ledger: l, part: &tt.tally, reader: reader, source: source{s, q.Kind}}
	tt.tally.shelving.summed = true
	tt.latest = rate.Until(min(q.To, q.Watermark), l.plan.Period)
	tt.first, _ = st.Span(l.plan, q.From, q.To)
}

// periods returns those that have a share of the window.
func (tt *trendBuilder) periods() run {
	t := &tt.tally
	return run{max(0, t.ledger.plan.PeriodAt(t.From.Add(time.Millisecond))), t.ledger.plan.PeriodAt(min(t.To, t.Watermark))}
}

// worseAlone returns the parts of a query in which one of some steps can have a worse label than the whole window: one may
// end before its sensors had keys, or have no gap at a time of which a backup knows nothing. They are whole steps.
func (l *Ledger) worseAlone(q query.Query, st *query.Stepping, s int, f availability.Facts) (parts []query.Query) {
	for _, span := range append([]availability.Span{{Until: f.Keyless}}, f.Lost...) {
		from, to := max(q.From, max(span.From, l.plan.StartOf(s)).Add(-time.Millisecond)), min(q.To, span.Until)
		if st != nil && from.Add(time.Millisecond) <= to {
			first, last := st.Span(l.plan, from, to)
			part := q
			part.From, part.To = max(q.From, st.End(l.plan, first-1)), min(q.To, st.End(l.plan, last))
			parts = append(parts, part)
		}
	}
	return parts
}

// wholePeriods returns those that the window does not cut. The others take their pages.
func (tt *trendBuilder) wholePeriods() run {
	t := &tt.tally
	return run{t.ledger.plan.PeriodAt(t.From) + 1, t.ledger.plan.PeriodAt(min(t.To, t.Watermark).Add(time.Millisecond)) - 1}
}

// readChunk reads some of the periods from the first on, and returns the one after them.
func (tt *trendBuilder) readChunk(periods run) (next roster.Period) {
	if next = tt.readRecent(periods); next > periods.First {
		return next
	}
	t := &tt.tally
	whole := tt.wholePeriods()
	tt.ahead.readAhead(periods.within(whole))
	t.ledger.mu.RLock()
	defer t.ledger.mu.RUnlock()
	switch next = tt.readSealed(periods.First); {
	case next > periods.First:
	case next >= t.ledger.floor && (next < whole.First || next > whole.Last):
		tt.addPage(next, t.ledger.readKind(tt.ahead.source, next))
		next++
	default:
		next = t.ledger.readPages(tt.ahead.source, periods, tt.addPage)
	}
	tt.addUnheard(run{periods.First, next - 1})
	return next
}

// addUnheard adds the silent and carried slots of some periods, whose pages have been read under the same hold of the lock.
func (tt *trendBuilder) addUnheard(periods run) {
	t := &tt.tally
	t.Facts.Expired = max(t.Facts.Expired, t.ledger.plan.PeriodStart(t.ledger.floor))
	from, to := max(t.From, t.Deleted-1, t.ledger.plan.PeriodStart(periods.First)-1), min(t.To, t.Watermark, t.ledger.plan.PeriodStart(periods.Last+1)-1)
	if from < to {
		earlier := len(t.excused)
		t.findSilences(from, to)
		for _, absences := range [...][]silence{t.silent, t.excused[earlier:]} {
			for _, absent := range absences {
				tt.addAbsence(absent.sensor, absent.run)
			}
		}
		tt.addCarried(from, min(to, t.gapsUpTo()))
		t.cutCarried()
		for _, silent := range t.silent {
			tt.addSilence(silent)
		}
	}
}

func (tt *trendBuilder) addSilence(s silence) {
	if s.empty() || !tt.tally.Filter.Wants(s.sensor) {
		return
	}
	tt.worst.addSilence(s)
	plan := tt.tally.ledger.plan
	phase := plan.Phase(s.sensor)
	for step := tt.stepping.At(plan, plan.PeriodStart(s.First).Add(phase)); !s.empty(); step++ {
		next := min(s.Last, plan.PeriodAt(tt.stepping.End(plan, step).Add(-phase))) + 1
		tt.steps[step-tt.first].silent += int(next - s.First)
		s.First = next
	}
}

func (tt *trendBuilder) addPage(period roster.Period, p *page) {
	t := &tt.tally
	start, rs := t.ledger.plan.PeriodStart(period), narrow(&t.Filter, t.ledger.plan, t.part.Subregion, p.Rows[t.Kind])
	addRows := func(from, to roster.Time) {
		if first, end := t.upTo(rs, start, from), t.upTo(rs, start, min(to, t.Watermark)); first < end {
			wanted := rs[first:end]
			tt.addStretch(&stretch{wanted[0].key().taken(start), totalsOf(wanted, tt.stepping.Normal), tt.fitOfPage(period, p.Rows[t.Kind], wanted)})
		}
	}
	if cut, isCut := tt.firstCutIn(run{period, period}); isCut {
		addRows(t.From, cut)
		addRows(cut, t.To)
	} else {
		addRows(t.From, t.To)
	}
	tt.addNotes(period, p, rs)
}

// stretch sums up some rows of one step. at is a time in that step.
type stretch struct {
	at roster.Time
	totals
	fit rate.Fit
}

func (tt *trendBuilder) addStretch(s *stretch) {
	step := tt.stepAt(s.at)
	step.add(s.totals)
	step.fit.Add(s.fit)
	tt.latest.Add(s.fit)
}

// addNotes adds all of a page but its rows. Those that pass the filter are rs.
func (tt *trendBuilder) addNotes(period roster.Period, p *page, rs rows) {
	t, start := &tt.tally, tt.tally.ledger.plan.PeriodStart(period)
	for i := range p.Notes {
		n := &p.Notes[i]
		switch taken, covered := t.covers(start, n.Key); {
		case !covered || !t.counts(n, taken) || taken > t.gapsUpTo():
		case n.missing():
			tt.addGap(tt.stepAt(taken), n.Band)
			tt.worst.addBanded(t, roster.Slot{Sensor: n.Key.sensor(), Period: period}, n.Band, func(g *api.Gap) {
				g.Witnesses = len(n.Witnesses)
				g.Cause, g.Reason = t.cause(n, taken)
			})
			tt.addAbsence(n.Key.sensor(), run{period, period})
		default:
			step := tt.stepAt(taken)
			step.withheld++
			if t.Filter.KM != nil && len(rs.at(n.Key)) == 0 { // it is no row, so only its gap shows it
				tt.addBand(step, n.Band)
			}
		}
	}
	for i, id := range p.Conflicts {
		if found := t.equivocatorIn(&page{Conflicts: p.Conflicts[i : i+1]}, start); found != nil {
			tt.stepAt(slotKeyOf(t.ledger.plan, id).taken(start)).equivocator = found
		}
	}
}

func (tt *trendBuilder) addGap(step *stepCounts, band roster.Band) {
	step.gaps++
	tt.addBand(step, band)
}

func (tt *trendBuilder) addBand(step *stepCounts, band roster.Band) {
	if !tt.tally.ledger.plan.Scales[tt.tally.Kind].Range(band).Overlaps(tt.stepping.Normal) {
		step.overByBand++
	}
}

// addCarried counts the digests that came along the levee in from < time <= to, as a query lists them.
func (tt *trendBuilder) addCarried(from, to roster.Time) {
	t := &tt.tally
	t.carried = t.carried[:0]
	t.places = locator{Ledger: t.ledger}
	runs, disputes := t.carriedNear(from, to)
	t.eachDispute(disputes, from, to, func(slot roster.Slot) { tt.stepAt(t.ledger.plan.TimeOf(slot)).equivocator = new(slot.Sensor) })
	for i := range runs {
		r, slot := &runs[i], slotOfRun(&runs[i])
		if taken := t.ledger.plan.TimeOf(slot); r.Carried && from < taken && taken <= to && t.Filter.Wants(slot.Sensor) {
			tt.addGap(tt.stepAt(taken), r.Band)
			tt.worst.addBanded(t, slot, r.Band, func(g *api.Gap) { g.Cause, g.Reason = api.Undetermined, excerpt.ReasonCarried })
			t.carried = append(t.carried, *r)
		}
	}
}

func (tt *trendBuilder) trend() api.Trend {
	t := &tt.tally
	trend := api.Trend{Subregion: t.part.Subregion, Retired: t.countExcused(), Steps: tt.stepping.Steps(t.ledger.plan, t.From, t.To)}
	trend.Started = query.StartedAfter(t.ledger.plan, trend.Subregion, t.From)
	tt.absences.Sort()
	trend.Rate = tt.lastRate()
	tt.rateSteps(trend.Steps)
	figures := make([][3]float64, len(tt.steps))
	for i, found := range tt.steps {
		step := &trend.Steps[i]
		step.Count, step.Over, step.Missing, step.OverByBand = found.count, found.over, found.gaps+found.silent, found.overByBand
		if found.count > 0 {
			figures[i] = [3]float64{found.lowest.Float(), math.Round(10*float64(found.sum)/float64(found.count)) / 100, found.highest.Float()}
			step.Lowest, step.Mean, step.Highest = &figures[i][0], &figures[i][1], &figures[i][2]
		}
		t.From, t.To = query.Instant(step.From), query.Instant(step.To)
		step.Label, step.Reason = tt.labelOf(&tt.steps[i])
		if step.To >= trend.Started || i == len(tt.steps)-1 {
			trend.Label = step.Label.Worse(trend.Label)
		}
	}
	return trend
}

// labelOf returns that of a step, whose times the tally's window must have.
func (tt *trendBuilder) labelOf(found *stepCounts) (api.Label, string) {
	t := &tt.tally
	t.gaps, t.withheld, t.part.Silent, t.equivocator = found.gaps, found.withheld, found.silent, found.equivocator
	return t.label()
}
