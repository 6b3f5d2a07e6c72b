package cli

import (
	"cmp"
	"maps"
	"slices"

	"example.com/levee/api"
)

// unprinted keeps what comes between two whole answers that are printed, since the window may pass it before the second.
type unprinted struct {
	// Each entry is true once it has been printed.
	readings map[api.Reading]bool
	bands    map[slotOf]band
	gaps     map[silent][]gap
}

type slotOf struct {
	sensor int
	time   api.Time
}

type band struct {
	api.Pending
	printed bool
}

// gap is one that has been seen. A run of silence has all the slots that it had as it moved with the window.
type gap struct {
	api.Gap
	// printedTo is the last of its slots that has been printed, or 0.
	printedTo api.Time
}

func (u *unprinted) noteGap(g api.Gap, printed bool) {
	who := silent{g.Sensor, g.Subregion}
	i := slices.IndexFunc(u.gaps[who], func(seen gap) bool {
		return seen.From <= g.To && g.From <= seen.To && seen.Cause == g.Cause && (seen.Band == nil) == (g.Band == nil)
	})
	if i < 0 {
		i, u.gaps[who] = len(u.gaps[who]), append(u.gaps[who], gap{Gap: g})
	}
	seen := &u.gaps[who][i]
	seen.From, seen.To = min(seen.From, g.From), max(seen.To, g.To)
	if printed {
		seen.printedTo = seen.To
	}
}

func (u *unprinted) note(e api.Entries, printed bool) {
	if u.readings == nil {
		u.readings, u.bands, u.gaps = map[api.Reading]bool{}, map[slotOf]band{}, map[silent][]gap{}
	}
	for _, g := range e.Gaps {
		u.noteGap(g, printed)
	}
	for _, p := range slices.Concat(e.Pending, api.BandsOf(e.Gaps)) {
		slot := slotOf{p.Sensor, p.Time}
		u.bands[slot] = band{p, printed || u.bands[slot].printed}
	}
	for _, r := range e.Readings {
		u.readings[r] = printed || u.readings[r]
		delete(u.bands, slotOf{r.Sensor, r.Time})
	}
}

// take notes an event's entries.
func (u *unprinted) take(e api.Event) {
	switch {
	case e.Answer != nil:
		u.note(entriesOf(e.Answer), false)
	case e.Change != nil:
		u.note(e.Change.Entries, false)
	}
}

// readingsAfter returns those that have not been printed, and were taken after a time.
func (u *unprinted) readingsAfter(from api.Time) (readings []api.Reading) {
	for r, printed := range u.readings {
		if !printed && r.Time > from {
			readings = append(readings, r)
		}
	}
	slices.SortFunc(readings, api.Reading.Compare)
	return readings
}

// passed takes an answer that is being printed, and returns what its window has passed and none had.
func (u *unprinted) passed(a *api.Answer) *api.Entries {
	var late api.Entries
	for r, printed := range u.readings {
		if !printed && r.Time <= a.From {
			late.Readings = append(late.Readings, r)
		}
	}
	for b := range maps.Values(u.bands) {
		if !b.printed && b.Time <= a.From {
			late.Pending = append(late.Pending, b.Pending)
		}
	}
	for _, seen := range u.gaps {
		for _, g := range seen {
			if first := max(g.From, g.printedTo+1); first <= g.To && first <= a.From {
				late.Gaps = append(late.Gaps, g.Gap)
			}
		}
	}
	slices.SortStableFunc(late.Gaps, func(a, b api.Gap) int {
		return cmp.Or(cmp.Compare(a.From, b.From), a.Sensor-b.Sensor, a.Subregion-b.Subregion)
	})
	slices.SortFunc(late.Readings, func(a, b api.Reading) int { return cmp.Or(cmp.Compare(a.Time, b.Time), a.Sensor-b.Sensor) })
	slices.SortFunc(late.Pending, func(a, b api.Pending) int { return cmp.Or(cmp.Compare(a.Time, b.Time), a.Sensor-b.Sensor) })
	*u = unprinted{}
	u.note(entriesOf(a), true)
	return &late
}

func entriesOf(a *api.Answer) api.Entries {
	return api.Entries{Gaps: a.Gaps, Pending: a.Pending, Readings: a.Readings}
}
