package alarm

import (
	"slices"

	"example.com/levee/api"
)

// A flood of a week has thousands of events in each subregion, and is described anew at each of them.
// So an episode sums its events up as they come, and to describe it reads none of them again.

// summary is what an episode's first so many events add up to. Copies share its slices, of which only actions is ever appended to in place.
type summary struct {
	events, asks int
	// actions are those that acknowledged the episode, and unanswered the asks that none of them covers.
	actions    []*api.Action
	unanswered []Ask
	// ever is where its findings have been.
	ever whereabouts
	peak *api.Peak
	// met has the ends of the first and the last window in which a rule was recorded as met.
	met   Span
	rates []rates
	// marksPartly says that one of the events does.
	marksPartly bool
}

// whereabouts is what some findings are about.
type whereabouts struct {
	subregion bool
	processes []string
	km        api.KMRange
}

func (w *whereabouts) add(f *Finding) {
	if w.km = w.km.Join(f.KM); f.Process == "" {
		w.subregion = true
	} else {
		w.processes = union(slices.Clip(w.processes), []string{f.Process})
	}
}

// summary takes in any events that the episode was given without apply, as by another process.
func (e *Episode) summary() summary {
	s := e.sum
	for ; s.events < len(e.Events); s.events++ {
		ev := e.Events[s.events]
		for ; s.asks < len(e.Asks) && e.Asks[s.asks].At <= ev.At; s.asks++ {
			s.unanswered = append(slices.Clip(s.unanswered), e.Asks[s.asks])
		}
		s.add(ev)
	}
	return s
}

func (s *summary) add(ev *Event) {
	m := ev.Measure
	s.marksPartly = s.marksPartly || ev.MarksPartly
	switch {
	case ev.Step == Raise:
		if s.ever.add(&ev.Finding); m == nil || !m.Unmet && m.Hold == NotHeld || s.events == 0 {
			s.met = s.met.Join(Span{From: ev.Judged(), To: ev.Judged()})
		}
	// To clear what nobody had acknowledged acknowledges it.
	case ev.Step == Acknowledge || ev.Step == Clear && len(s.unanswered) > 0:
		s.actions = append(s.actions, ev.Action)
		s.unanswered = slices.DeleteFunc(slices.Clone(s.unanswered), ev.covers)
	}
	if m != nil && m.Peak != nil {
		if s.rates = withRatesOf(m, s.rates); m.Peak.Beats(s.peak) {
			s.peak = m.Peak
		}
	}
}

// detach lets a copy of an episode take events without changing the original.
func (e *Episode) detach() {
	e.Standing, e.Doubts = slices.Clone(e.Standing), slices.Clone(e.Doubts)
	e.Events, e.Asks, e.sum.actions = slices.Clip(e.Events), slices.Clip(e.Asks), slices.Clip(e.sum.actions)
	e.Suspects, e.Proven = slices.Clip(e.Suspects), slices.Clip(e.Proven)
}
