package danger

import (
	"slices"

	"example.com/levee/internal/proto/roster"
)

// Stray readings beside a place keep its spell going, even when nothing at all is heard from the place itself.
// What happened there meanwhile is not known, so no ask covers a reading across such a time.

// vacancy is a time in which two strips side by side had gone without a reading for longer than a deserted spell lasts.
type vacancy struct {
	Span
	strips uint64
}

// vacancies returns those of some time. A reading beyond the limit that has no place may lie anywhere.
func (t *trial) vacancies(during Span) (found []vacancy) {
	after := t.memory + desertedFor
	heardAt := slices.Repeat([]roster.Time{during.From.Add(-after)}, int(t.grid)-1)
	hear := func(first, end int, at roster.Time) {
		for west := max(0, first); west < min(end, len(heardAt)); west++ {
			if since := heardAt[west].Add(after); since < at {
				found = append(found, vacancy{Span{since, at - 1}, 0b11 << west})
			}
			heardAt[west] = at
		}
	}
	for _, h := range t.uncounted(0, during.From.Add(-after), during.To) {
		if strip := t.grid.index(h.X); h.Placed {
			hear(strip-1, strip+1, h.Taken)
		} else if t.isBeyond(&h) {
			hear(0, len(heardAt), h.Taken)
		}
	}
	hear(0, len(heardAt), during.To+1)
	return found
}

// vacantDuring returns the strips that had a vacancy in some time.
func (s *strips) vacantDuring(during Span) (strips uint64) {
	for _, v := range s.vacancies {
		if v.Overlaps(during) {
			strips |= v.strips
		}
	}
	return strips
}
