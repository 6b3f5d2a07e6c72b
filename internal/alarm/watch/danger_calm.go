package watch

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/cell"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/ledger/observed"
	"example.com/levee/internal/proto/roster"
)

// A rule that stands anywhere in a subregion keeps its row of cells open. So each cell also closes by itself, once
// every rule that holds its row has left it. Water that returns there then opens it again, and asks.
//
// Invariant: a cell closes only on the terms on which a rule ends. Missing data never closes one.

// dangerRow names a row of a subregion's open danger.
type dangerRow struct {
	class string
	level int
}

// calmCells has, for each place in a row, since when it has looked calm at every turn.
type calmCells map[int]roster.Time

// closeCalmCells records the cells that have been calm for long enough.
func (j *dangerJudge) closeCalmCells(l evaluation, turns turns) {
	b := j.briefOf(l.subregion)
	standing, before := j.standing(l.subregion), b.calmCells
	if b.calmCells = nil; !l.clear || l.checking {
		return
	}
	var seen []dangerRow
	for _, st := range standing {
		for level := 1; level <= levelOf(st.rule); level++ {
			if row := (dangerRow{st.rule.Class(), level}); !slices.Contains(seen, row) {
				seen = append(seen, row)
				b.keepCalm(row, j.followCalm(l, turns, row, standing, before[row]))
			}
		}
	}
}

func (b *brief) keepCalm(row dangerRow, since calmCells) {
	if len(since) == 0 {
		return
	}
	if b.calmCells == nil {
		b.calmCells = map[dangerRow]calmCells{}
	}
	b.calmCells[row] = since
}

// followCalm takes one row's turn, if that is due. It returns the cells that look calm, and have yet to close.
func (j *dangerJudge) followCalm(l evaluation, turns turns, row dangerRow, standing []stand, before calmCells) calmCells {
	var holders []*danger.Rule
	every := dueEvery
	for _, st := range standing {
		if st.rule.Class() == row.class && levelOf(st.rule) >= row.level {
			holders, every = append(holders, st.rule), max(every, j.beatsApart(l.subregion, st.rule))
		}
	}
	if !turns.include(every, l.subregion/10) {
		return before
	}
	open := standing[0].open
	// Slots are silent only up to the watermark. By then, the calm of the present must have reached that.
	wait, waiting, closing := max(danger.CalmFor(j.plan), j.plan.Lag), calmCells{}, cell.Steps("")
	for place := range j.leftBy(l, holders, open.OpenCells(row.class, row.level)).Open() {
		switch since, found := before[place]; {
		case !found:
			waiting[place] = l.now
		case l.now.Sub(since) < wait:
			waiting[place] = since
		default:
			closing = closing.With(place, 0)
		}
	}
	if closing.Any() {
		j.record(l.subregion, open.Calming(l.date, l.present, row.class, row.level, closing))
	}
	return waiting
}

// leftBy returns those of some cells that all of some rules have left, both at the present and at the watermark.
// The present comes first, since it is counted already, and in a flood it holds every cell.
func (j *dangerJudge) leftBy(l evaluation, rules []*danger.Rule, cells cell.Steps) cell.Steps {
	for _, r := range rules {
		if cells.Any() {
			cells = r.CalmCells(j.scaleOf(l, r), l.seen.Tally(l.subregion, r, j.where(l, r).present), 0, cells)
		}
	}
	for _, r := range rules {
		if cells.Any() {
			cells = j.leftAtWatermark(j.where(l, r), r, cells)
		}
	}
	return cells
}

func (j *dangerJudge) leftAtWatermark(l evaluation, r *danger.Rule, cells cell.Steps) cell.Steps {
	s, scale, watermark, silent := l.subregion, j.scaleOf(l, r), j.plan.WatermarkAt(l.present), j.silentFor(l, r)
	cells = r.CalmCells(scale, l.seen.Tally(s, r, watermark), silent, cells)

	// Retired sensors owe nothing, so a cell must also be heard from.
	window := max(r.Window(), j.plan.Period)
	usual := observed.UsualOf(j.plan, j.census.in(s, l.present).Usual[r.Measures], window)
	cells = scale.Heard(l.seen.uncounted(0, r.Measures, alarm.Span{From: watermark.Add(-window), To: watermark}), usual/3, cells)

	for place := range cells.Open() {
		var km api.KMRange // the cell for no place may be anywhere
		if place != cell.Whole {
			km.From, km.To = j.plan.CellKM(s, place-1)
		}
		if j.mayCross(l, r, km, silent) {
			cells = cells.Without(place)
		}
	}
	return cells
}
