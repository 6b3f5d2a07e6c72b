package query

import (
	"cmp"
	"slices"
	"sync"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/ledger/sheet"
	"example.com/levee/internal/proto/roster"
)

// A part with many gaps need not list its silent and carried slots to an asker that only counts them, or looks for changes.
// It gives the sheets that have them, which all such answers share, and the window that it would cut from those.
//
// Invariant: each gap of the plain answer is either in the list, or cut from the GapSheets of one of the Sheeted parts.
// How they are divided may change with any answer.

// gapReader cuts gaps from sheets. It is scratch space.
type gapReader struct {
	plan  *roster.Plan
	table excerpt.Silences
	cuts  []excerpt.Cut
	kept  []api.Gap
	// bands are the plan's, once a gap has needed any.
	bands [roster.Kinds][]api.Band
}

var gapReaders = sync.Pool{New: func() any { return new(gapReader) }}

// takeGapReader returns one that the caller puts back in the pool.
func takeGapReader(plan *roster.Plan) *gapReader {
	r := gapReaders.Get().(*gapReader)
	if r.cuts, r.kept = r.cuts[:0], r.kept[:0]; r.plan != plan {
		r.plan, r.bands = plan, [roster.Kinds][]api.Band{}
	}
	return r
}

// open replaces the table with the runs of some sheets.
func (r *gapReader) open(subregion int, sheets ...sheet.Sheet) {
	r.table.Subregion, r.table.Runs = subregion, r.table.Runs[:0]
	for _, s := range sheets {
		r.table.Runs = sheet.AppendRuns(r.table.Runs, s)
	}
}

// addPart appends to cuts those of a part, and returns them. They refer to the table until the next call.
func (r *gapReader) addPart(a *api.Answer, p *api.SheetedPart) []excerpt.Cut {
	r.open(p.Subregion, sheet.Within(a.GapSheets, p.Subregion, p.Subregion)...)
	cutter, first := excerpt.NewCutter(r.plan, &p.GapWindow), len(r.cuts)
	r.cuts, _ = cutter.Append(r.cuts, r.table.Runs)
	return r.cuts[first:]
}

// addAll returns the cuts of all of an answer's sheets. They refer to no table.
func (r *gapReader) addAll(a *api.Answer) []excerpt.Cut {
	for i := range a.Unlisted.Sheeted {
		r.addPart(a, &a.Unlisted.Sheeted[i])
	}
	return r.cuts
}

// appendGaps appends some cuts of the table in full.
func (r *gapReader) appendGaps(gaps []api.Gap, cuts ...excerpt.Cut) []api.Gap {
	gaps = excerpt.GrowGaps(gaps, len(cuts))
	for _, c := range cuts {
		kind := r.plan.Kind(roster.SensorID(c.Sensor))
		if r.bands[kind] == nil {
			r.bands[kind] = BandsOf(&r.plan.Scales[kind])
		}
		r.table.Bands = r.bands[kind]
		g := r.table.Gap(c)
		if g.KM != nil {
			g.KM = new(*g.KM) // the table is used again
		}
		gaps = append(gaps, g)
	}
	return gaps
}

// BandsOf returns the Edges of each of a scale's bands.
func BandsOf(scale *roster.Scale) []api.Band {
	bands := make([]api.Band, scale.Bands())
	for band := range bands {
		bands[band] = Edges(scale.Range(roster.Band(band)))
	}
	return bands
}

// appendSheeted appends the gaps that the chosen parts have in sheets.
func appendSheeted(gaps []api.Gap, plan *roster.Plan, a *api.Answer, chosen func(subregion int) bool) []api.Gap {
	r := takeGapReader(plan)
	defer gapReaders.Put(r)
	for i := range a.Unlisted.Sheeted {
		if p := &a.Unlisted.Sheeted[i]; chosen(p.Subregion) {
			gaps, r.cuts = r.appendGaps(gaps, r.addPart(a, p)...), r.cuts[:0]
		}
	}
	return gaps
}

// listSheeted moves the gaps of the chosen parts from their sheets to the answer's list.
func listSheeted(plan *roster.Plan, a *api.Answer, chosen func(subregion int) bool) {
	listed := len(a.Gaps)
	if a.Gaps = appendSheeted(a.Gaps, plan, a, chosen); len(a.Gaps) == listed {
		return
	}
	sortGaps(a.Gaps)
	a.Unlisted.Sheeted = slices.DeleteFunc(a.Unlisted.Sheeted, func(p api.SheetedPart) bool { return chosen(p.Subregion) })
	a.GapSheets = slices.DeleteFunc(a.GapSheets, func(s sheet.Sheet) bool { return chosen(sheet.SubregionOf(s)) })
}

// sortGaps puts them in the order that an answer promises.
func sortGaps(gaps []api.Gap) {
	slices.SortStableFunc(gaps, func(a, b api.Gap) int {
		return cmp.Or(cmp.Compare(a.Subregion, b.Subregion), cmp.Compare(a.From, b.From))
	})
}
