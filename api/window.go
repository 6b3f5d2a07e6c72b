package api

import (
	"errors"
	"fmt"
	"net/url"
	"time"
)

// Window is the Last stretch of the server's clock or, if that is zero,
// From < time <= To. A From or To of zero leaves that end open.
type Window struct {
	Last     time.Duration
	From, To Time
}

// ParseWindow reads the parameters last, from and to, of which none need be given.
func ParseWindow(v url.Values) (Window, error) {
	var q Query
	for _, name := range [...]string{"last", "from", "to"} {
		if !v.Has(name) {
			continue
		}
		if err := q.set(name, v.Get(name)); err != nil {
			return Window{}, fmt.Errorf("%s=%s: %w", name, v.Get(name), err)
		}
	}
	switch {
	case v.Has("last") && (v.Has("from") || v.Has("to")):
		return Window{}, errors.New("give last, or from and to, but not both")
	case v.Has("to") && q.From >= q.To:
		return Window{}, q.backwards()
	}
	if v.Has("from") && q.From == 0 {
		q.From = 1 // or it would pass for one that was left out, and get a default
	}
	return Window{q.Last, q.From, q.To}, nil
}

// AddTo is the inverse of ParseWindow. It returns v.
func (w Window) AddTo(v url.Values) url.Values {
	if w.Last != 0 {
		v.Set("last", w.Last.String())
	}
	if w.From != 0 {
		v.Set("from", w.From.String())
	}
	if w.To != 0 {
		v.Set("to", w.To.String())
	}
	return v
}

// At returns the window with Last replaced by the times that it means now.
func (w Window) At(now Time) Window {
	if w.Last != 0 {
		return Window{From: max(1, now-Time(w.Last.Milliseconds()))}
	}
	return w
}

// Contains reports whether a time is between From and To.
func (w Window) Contains(t Time) bool { return w.From < t && (w.To == 0 || t <= w.To) }

// Sees reports whether an alarm was open at some time between From and To.
func (w Window) Sees(a *Alarm) bool {
	began := a.Opened
	if a.During != nil {
		began = min(began, a.During.From) // a late alarm counts from when its danger began
	}
	return (w.To == 0 || began <= w.To) && (a.Closed == nil || w.From < *a.Closed)
}

// PlacedNote is the body of a request that adds a note to the operator log.
type PlacedNote struct {
	Note
	// Subregions is what it is about: numbers, ranges and names of stretches, or empty for the whole levee.
	Subregions string `json:"subregions,omitempty"`
	// Keep is a condition such as "pressure > 80". The answer to it, about that place and the last ten minutes, is kept with the note.
	Keep string `json:"keep,omitempty"`
	// Ticket, in place of Keep, is that of a KeepableAnswer. That very answer is kept with the note.
	Ticket string `json:"ticket,omitempty"`
	// Shown, in place of either, sums up an answer that has no ticket. Its query is asked again, and the new answer is kept beside it.
	Shown *ShownAnswer `json:"shown,omitempty"`
}
