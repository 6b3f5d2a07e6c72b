package ledger

import (
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/peak"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
)

// peakBuilder gathers one subregion's figures. It takes the rows itself, and leaves what is
// missing to a series of one step. So its counts and its label are those of that series.
type peakBuilder struct {
	series  trendBuilder
	limit   roster.Value
	figures *peak.Figures
	missed  worstGaps
}

// Peak returns how bad subregion s was, which the ledger must own, with its time above a limit.
// The query and between are as for Trend.
func (l *Ledger) Peak(q query.Query, limit roster.Value, s int, standing Standing, between func() error) (api.PeakPlace, error) {
	pb := &peakBuilder{limit: limit, figures: peak.NewFigures(l.plan, limit)}
	tt := &pb.series
	tt.begin(l, q, query.OneStep(roster.AllValues), s, standing, pb)
	tt.steps, tt.worst = make([]stepCounts, 1), &pb.missed
	for periods := tt.periods(); !periods.empty(); {
		periods.First = pb.readChunk(periods)
		if err := between(); err != nil {
			return api.PeakPlace{}, err
		}
	}
	return pb.place(), nil
}

// readChunk reads some of the periods from the first on, and returns the one after them.
func (pb *peakBuilder) readChunk(periods run) (next roster.Period) {
	tt, l := &pb.series, pb.series.tally.ledger
	tt.ahead.readAhead(periods)
	l.mu.RLock()
	defer l.mu.RUnlock()
	if next = pb.readSealed(periods.First); next == periods.First {
		next = l.readPages(tt.ahead.source, periods, pb.addPage)
	}
	tt.addUnheard(run{periods.First, next - 1})
	return next
}

func (pb *peakBuilder) addPage(period roster.Period, p *page) {
	t := &pb.series.tally
	start, rs := t.ledger.plan.PeriodStart(period), narrow(&t.Filter, t.ledger.plan, t.part.Subregion, p.Rows[t.Kind])
	first := t.upTo(rs, start, t.From)
	for _, r := range rs[first:max(first, t.upTo(rs, start, min(t.To, t.Watermark)))] {
		pb.figures.Add(r.peakReading(period))
	}
	pb.series.addNotes(period, p, rs)
}

func (r row) peakReading(period roster.Period) peak.Reading {
	return peak.Reading{Slot: roster.Slot{Sensor: r.key().sensor(), Period: period}, X: r.x(), Value: r.value()}
}

func (pb *peakBuilder) place() api.PeakPlace {
	t, found := &pb.series.tally, &pb.series.steps[0]
	silences, silent := pb.missed.longestSilences(t)
	place := api.PeakPlace{Part: api.Part{Subregion: t.part.Subregion, Delivered: pb.figures.Count(), WitnessedOnly: found.gaps, Silent: silent,
		Retired: t.countExcused(), Started: query.StartedAfter(t.ledger.plan, t.part.Subregion, t.From)}}
	place.Expected = place.Delivered + place.WitnessedOnly + place.Silent
	place.Label, place.Reason = pb.series.labelOf(found)
	pb.figures.Describe(&place, max(t.From, t.ledger.plan.Start.Add(-time.Millisecond)), min(t.To, t.Watermark))
	place.Hidden = pb.missed.hiddenFrom(t, &place, silences)
	return place
}
