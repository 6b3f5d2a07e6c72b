package client

import (
	"time"

	"example.com/levee/api"
)

// Vigil follows a moving window across streams and polls, and says what has left it unseen. Stream and Events have their
// own, so it is only for a reader that turns from a stream to asking again and again. The zero value has seen nothing.
type Vigil struct {
	lapses api.Lapses
	breaks breaks
	// began is set once a try has failed.
	began time.Time
}

// Failed says that a try has, of a reader that began at some time. Its window has been moving since, even if it has had no answer yet.
func (v *Vigil) Failed(began time.Time) { v.began = began }

// Note takes a stream's next event, and adds to a label's Missed.
func (v *Vigil) Note(e api.Event) {
	if e.Answer != nil {
		if v.lapses.Break(); !v.began.IsZero() {
			v.lapses.Waited = time.Since(v.began)
		}
	}
	v.breaks.gaps.Note(v.lapses.Note(e)...)
	v.breaks.note(e)
}

// Polled takes the answer to an ordinary query, which is like a stream that broke after one label. It returns that label's Missed.
func (v *Vigil) Polled(a *api.Answer) *api.Missed {
	l := &api.Labeling{Label: a.Label, Watermark: a.Watermark, From: a.From, To: a.To, Asked: a.To, Subregions: a.Subregions}
	v.Note(api.Event{Answer: a})
	v.Note(api.Event{Label: l})
	return l.Missed
}
