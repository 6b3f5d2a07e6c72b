package query

import (
	"cmp"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/ledger/sheet"
	"example.com/levee/internal/proto/roster"
)

// A standing answer's gaps are those of its list and those of its GapSheets together: see sheeted.go.

// gapsIn returns all of one subregion's gaps, in any order.
func (s *standing) gapsIn(subregion int) (gaps []api.Gap) {
	for i := range s.Gaps {
		if s.Gaps[i].Subregion == subregion {
			gaps = append(gaps, s.Gaps[i])
		}
	}
	return s.appendSheeted(gaps, func(of int) bool { return of == subregion })
}

// allGaps returns a copy of them all, in any order.
func (s *standing) allGaps() []api.Gap {
	return s.appendSheeted(slices.Clone(s.Gaps), func(int) bool { return true })
}

func (s *standing) appendSheeted(gaps []api.Gap, chosen func(subregion int) bool) []api.Gap {
	if len(s.GapSheets) == 0 {
		return gaps
	}
	return appendSheeted(gaps, s.cursor.Plan, &s.Answer, chosen)
}

// gapsChangeTo returns the gaps that only this answer has, and those that only the next has.
func (s *standing) gapsChangeTo(next *standing) (gone, added []api.Gap) {
	if len(s.GapSheets)+len(next.GapSheets) == 0 {
		return differentGaps(s.Gaps, next.Gaps)
	}
	was, is := newSheetCursor(next.cursor.Plan, s), newSheetCursor(next.cursor.Plan, next)
	defer gapReaders.Put(was.gapReader)
	defer gapReaders.Put(is.gapReader)
	for before, after := range sheet.Pairs(s.GapSheets, next.GapSheets) {
		was.moveTo(before)
		is.moveTo(after)
		// A sheet that both have need not be read, unless an end of the window has moved across its phases.
		if before == after {
			if first, last := sheet.PhasesOf(before); was.cutter.CutsLike(&is.cutter, first, last) {
				continue
			}
		}
		was.cut(before)
		is.cut(after)
		was.keepLacking(&is)
		is.keepLacking(&was)
	}
	// A gap that has moved between a list and a sheet is on both sides, and so in no change.
	return differentGaps(was.keptAnd(s.Gaps), is.keptAnd(next.Gaps))
}

func differentGaps(before, after []api.Gap) (gone, added []api.Gap) {
	change := (&api.Answer{Gaps: before}).ChangeTo(&api.Answer{Gaps: after})
	return change.Gone.Gaps, change.Gaps
}

// sheetCursor goes through an answer's sheets of gaps in order.
type sheetCursor struct {
	*gapReader
	// part is that of the present sheet, or nil at first. left has those after it.
	part   *api.SheetedPart
	left   []api.SheetedPart
	cutter excerpt.Cutter
}

func newSheetCursor(plan *roster.Plan, of *standing) sheetCursor {
	return sheetCursor{gapReader: takeGapReader(plan), left: of.Unlisted.Sheeted}
}

// keptAnd returns the gaps that it has kept and those of a sorted list, in order. The result is scratch space.
func (c *sheetCursor) keptAnd(listed []api.Gap) []api.Gap {
	if len(c.kept) == 0 {
		return listed
	}
	c.kept = append(excerpt.GrowGaps(c.kept, len(listed)), listed...)
	(&api.Answer{Gaps: c.kept}).Sort()
	return c.kept
}

func (c *sheetCursor) moveTo(s sheet.Sheet) {
	for s != (sheet.Sheet{}) && (c.part == nil || c.part.Subregion < sheet.SubregionOf(s)) {
		c.part, c.left = &c.left[0], c.left[1:]
		c.cutter = excerpt.NewCutter(c.plan, &c.part.GapWindow)
	}
}

// cut replaces the cuts with those of the present sheet, or with none for the zero Sheet.
func (c *sheetCursor) cut(s sheet.Sheet) {
	if c.cuts = c.cuts[:0]; s != (sheet.Sheet{}) {
		c.open(c.part.Subregion, s)
		c.cuts, _ = c.cutter.Append(c.cuts, c.table.Runs)
	}
}

// keepLacking keeps the gaps of the present sheet that the other's lacks.
func (c *sheetCursor) keepLacking(other *sheetCursor) {
	theirs := other.cuts
	for i := range c.cuts {
		mine, order := &c.cuts[i], 1
		for ; len(theirs) > 0; theirs = theirs[1:] {
			if order = c.compare(mine, other, &theirs[0]); order <= 0 {
				break
			}
		}
		if order != 0 || mine.To != theirs[0].To || c.table.Runs[mine.Run].KM != other.table.Runs[theirs[0].Run].KM {
			c.kept = c.appendGaps(c.kept, *mine)
		}
		if order == 0 {
			theirs = theirs[1:]
		}
	}
}

// compare orders one of its cuts and one of another's as a Cutter does.
func (c *sheetCursor) compare(mine *excerpt.Cut, other *sheetCursor, theirs *excerpt.Cut) int {
	a, b := &c.table.Runs[mine.Run], &other.table.Runs[theirs.Run]
	switch {
	case a.Sensor != b.Sensor || a.Carried != b.Carried:
		return excerpt.CompareSilences(*a, *b)
	case mine.From != theirs.From:
		return cmp.Compare(mine.From, theirs.From)
	}
	return int(a.Band) - int(b.Band)
}

// copyOfGaps returns a copy that is never nil. It uses the room, if that is enough.
func copyOfGaps(room, gaps []api.Gap) []api.Gap {
	return append(excerpt.GrowGaps(emptied(room), len(gaps)), gaps...)
}
