package cli

import (
	"slices"

	"example.com/levee/api"
)

// pollGaps remembers the gaps and excused slots that may be filled between two polls, once the window has passed them.
type pollGaps struct {
	gaps    unfilledGaps
	excused excusedSlots
	// resumed has the subregions that have not been available since the stream last began.
	resumed []int
}

// note takes the next event, and adds to a label's Missed.
func (b *pollGaps) note(e api.Event) {
	switch {
	case e.Answer != nil:
		b.resumed = nil
		b.gaps.Note(e.Answer.Gaps...)
		b.excused.Note(e.Answer.From, e.Answer.Subregions, nil)
		for _, p := range e.Answer.Subregions {
			b.resumed = append(b.resumed, p.Subregion)
		}
	case e.Change != nil:
		b.gaps.Note(e.Change.Gaps...)
	case e.Label != nil:
		b.excused.Note(e.Label.From, e.Label.Subregions, e.Label.Retired)
		b.resumed = slices.DeleteFunc(b.resumed, func(s int) bool {
			if slices.ContainsFunc(e.Label.Subregions, func(p api.Part) bool { return p.Subregion == s && p.Label == api.Unavailable }) {
				return false
			}
			e.Label.Missed = e.Label.Missed.Join(b.gaps.Take(s, e.Label.From)).Join(b.excused.InDoubt(s, e.Label.From))
			return true
		})
	}
}

// unfilledGaps remembers, by subregion, the span of the gaps that a stream's reader has not been told to query.
// Their readings may arrive during a break, once the window has passed them. The zero value has none.
type unfilledGaps struct {
	from, to map[int]api.Time
}

// Note takes gaps that the reader has been sent, or spans in which it could not be sent any.
func (u *unfilledGaps) Note(gaps ...api.Gap) {
	for _, g := range gaps {
		if u.from == nil {
			u.from, u.to = map[int]api.Time{}, map[int]api.Time{}
		}
		if from, noted := u.from[g.Subregion]; !noted || g.From < from {
			u.from[g.Subregion] = g.From
		}
		u.to[g.Subregion] = max(u.to[g.Subregion], g.From, g.To)
	}
}

// Take returns what to query of a subregion after a break, or nil. The window now begins at start.
func (u *unfilledGaps) Take(subregion int, start api.Time) *api.Missed {
	from, noted := u.from[subregion]
	if !noted || from > start {
		return nil
	}
	if u.to[subregion] > start { // gaps that are still in the window wait for the next break
		u.from[subregion] = start + 1
	} else {
		delete(u.from, subregion)
	}
	return &api.Missed{Subregions: []int{subregion}, From: from - 1, To: start}
}

// excusedSlots remembers, by subregion, since when a stream has had slots of retired sensors. They are no gaps, yet such a sensor
// may bring their readings in any break. No count shows whether it has, since another may have been retired
// meanwhile. So every break leaves them all in doubt. The zero value has none.
type excusedSlots struct{ parts map[int]excusing }

// excusing says whether a part has had a Retired count, and where the last window began in which it was available before that.
type excusing struct {
	counted bool
	since   api.Time
}

// Note takes the parts of a window that begins at start, and the Retired counts of any that are not listed.
func (x *excusedSlots) Note(start api.Time, listed []api.Part, unlisted map[int]int) {
	if x.parts == nil {
		x.parts = map[int]excusing{}
	}
	var unavailable []int
	for _, p := range listed {
		was, noted := x.parts[p.Subregion]
		if !noted {
			was.since = start
		}
		x.parts[p.Subregion] = excusing{was.counted || p.Retired > 0, was.since}
		if p.Label == api.Unavailable {
			unavailable = append(unavailable, p.Subregion)
		}
	}
	for s, was := range x.parts {
		switch {
		case was.counted:
		case unlisted[s] > 0:
			x.parts[s] = excusing{true, was.since}
		case !slices.Contains(unavailable, s):
			x.parts[s] = excusing{false, start}
		}
	}
}

// InDoubt returns what to query of a subregion after a break, or nil. The window now begins at start.
func (x *excusedSlots) InDoubt(subregion int, start api.Time) *api.Missed {
	if p := x.parts[subregion]; p.counted && p.since < start {
		return &api.Missed{Subregions: []int{subregion}, From: p.since, To: start}
	}
	return nil
}
