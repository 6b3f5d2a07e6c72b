package client

import (
	"slices"

	"example.com/levee/api"
)

// breaks covers for what a server cannot know: that its reader was away, and had gaps or excused slots that may have been filled meanwhile.
type breaks struct {
	gaps    api.Unfilled
	excused api.Excused
	// resumed has the subregions that have not been available since the stream last began.
	resumed []int
}

// note takes the next event, and adds to a label's Missed.
func (b *breaks) note(e api.Event) {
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
