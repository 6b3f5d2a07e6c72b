package query

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/ledger/sheet"
)

// A standing answer's gaps are those of its list and those of its GapSheets together.
//
// Invariant: each gap of the round's plain answer is in exactly one of them. How they are divided may change with any round.

// gapsIn returns all of one subregion's gaps, in any order.
func (s *standing) gapsIn(subregion int) (gaps []api.Gap) {
	for i := range s.Gaps {
		if s.Gaps[i].Subregion == subregion {
			gaps = append(gaps, s.Gaps[i])
		}
	}
	for _, one := range sheet.Within(s.GapSheets, subregion, subregion) {
		gaps = sheet.AppendGaps(gaps, one)
	}
	return gaps
}

// allGaps returns a copy of them all, in any order.
func (s *standing) allGaps() []api.Gap {
	gaps := slices.Clone(s.Gaps)
	for _, one := range s.GapSheets {
		gaps = sheet.AppendGaps(gaps, one)
	}
	return gaps
}

// gapsChangeTo returns the gaps that only this answer has, and those that only the next has. It reads no sheet that both have.
func (s *standing) gapsChangeTo(next *standing) (gone, added []api.Gap) {
	before, after := api.Answer{Gaps: s.Gaps}, api.Answer{Gaps: next.Gaps}
	if !slices.Equal(s.GapSheets, next.GapSheets) {
		before.Gaps, after.Gaps = copyOfGaps(nil, s.Gaps), copyOfGaps(nil, next.Gaps)
		for was, is := range sheet.Pairs(s.GapSheets, next.GapSheets) {
			if was != is {
				before.Gaps, after.Gaps = sheet.AppendGaps(before.Gaps, was), sheet.AppendGaps(after.Gaps, is)
			}
		}
		before.Sort()
		after.Sort()
		defer excerpt.FreeGaps(before.Gaps)
		defer excerpt.FreeGaps(after.Gaps)
	}
	change := before.ChangeTo(&after)
	return change.Gone.Gaps, change.Gaps
}

// copyOfGaps returns a copy that is never nil. It uses the room, if that is enough.
func copyOfGaps(room, gaps []api.Gap) []api.Gap {
	return append(excerpt.GrowGaps(emptied(room), len(gaps)), gaps...)
}
