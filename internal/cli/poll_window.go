package cli

import (
	"time"

	"example.com/levee/api"
)

// polledWindow says what has left a moving window unseen, for a watch that has turned from a stream to asking again and again.
// The zero value has seen nothing.
type polledWindow struct {
	lapses api.Lapses
	breaks pollGaps
	// began is set once a try has failed.
	began time.Time
	// unsaid has the gaps that breaks has let go of during the stream. They may yet be filled.
	unsaid *api.Missed
}

// Failed says that a try has, of a reader that began at some time. Its window has been moving since, even if it has had no answer yet.
func (v *polledWindow) Failed(began time.Time) { v.began = began }

// Streamed takes an event of the stream that went before. That resumes by itself, so its labels stay as they are.
func (v *polledWindow) Streamed(e api.Event) {
	if e.Label == nil {
		v.Note(e)
		return
	}
	l := *e.Label
	l.Missed = nil
	v.Note(api.Event{Label: &l})
	v.unsaid = v.unsaid.Join(l.Missed)
}

// Note takes the next event, and adds to a label's Missed.
func (v *polledWindow) Note(e api.Event) {
	if e.Answer != nil {
		if v.lapses.Break(); !v.began.IsZero() {
			v.lapses.Waited = time.Since(v.began)
		}
	}
	v.breaks.gaps.Note(v.lapses.Note(e)...)
	v.breaks.note(e)
}

// Polled takes the answer to an ordinary query, which is like a stream that broke after one label. It returns that label's Missed.
func (v *polledWindow) Polled(a *api.Answer) *api.Missed {
	// An answer's watermark may be beyond its window, but nothing from there has been shown.
	l := &api.Labeling{Label: a.Label, Watermark: min(a.Watermark, a.To), From: a.From, To: a.To, Asked: a.To, Subregions: a.Subregions}
	v.Note(api.Event{Answer: a})
	v.Note(api.Event{Label: l})
	l.Missed, v.unsaid = l.Missed.Join(v.unsaid), nil
	return l.Missed
}
