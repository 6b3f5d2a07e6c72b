package query

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// Owed returns as much of what is missed as can have had readings, or nil. A query about
// a subregion before it began is unavailable for good, so no reader may be sent to ask one.
func Owed(plan *roster.Plan, m *api.Missed) *api.Missed {
	if m == nil {
		return nil
	}
	owed := &api.Missed{From: m.To, To: m.To}
	owed.Subregions = slices.DeleteFunc(slices.Clone(m.Subregions), func(s int) bool {
		beforeStart := plan.StartOf(s).Stamp() - 1
		owed.From = min(owed.From, max(m.From, beforeStart))
		return beforeStart >= m.To
	})
	if owed.From == owed.To {
		return nil
	}
	return owed
}
