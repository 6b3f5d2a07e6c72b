package alarm

import (
	"slices"

	"example.com/levee/api"
)

// A flood of a week has thousands of events in each subregion, and is described anew at each of them.
// So an episode sums its events up as they come, and to describe it reads none of them again.

// summary is what an episode's events add up to. Copies share its slices, of which only actions is ever appended to in place.
type summary struct {
	// actions are those that acknowledged the episode.
	actions []*api.Action
	// ever is where its findings have been, and placed the length of those that rest on no reading without a place.
	ever   whereabouts
	placed api.KMRange
	// largest is the highest Size since it last eased.
	largest int
	// along is the subregion, if a finding has had cells along it.
	along api.KMRange
	peak  *api.Peak
	// met has the ends of the first and the last window in which a rule was recorded as met.
	met   Span
	rates []rates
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

func (s *summary) add(ev *Event) {
	m := ev.Measure
	if s.along = s.along.Join(ev.Along); ev.Step == Raise {
		if s.largest = max(s.largest, ev.Size); ev.Eased {
			s.largest = ev.Size
		}
		if s.ever.add(&ev.Finding); m == nil || !m.Unplaced {
			s.placed = s.placed.Join(ev.KM)
		}
		if m == nil || !m.Unmet && m.Hold == NotHeld || s.met == (Span{}) {
			s.met = s.met.Join(Span{From: ev.Judged(), To: ev.Judged()})
		}
	}
	if m != nil && m.Peak != nil {
		if s.rates = withRatesOf(m, s.rates); m.Peak.Beats(s.peak) {
			s.peak = m.Peak
		}
	}
}

// length returns where the trouble is or asks, or has ever been. Readings that were carried without a
// place widen a danger to its whole subregion only while it stands on them, or if it has had no others.
func (e *Episode) length(ever bool) api.KMRange {
	km := e.whereabouts(ever).km
	if (ever || e.Kind == LateDanger && e.Open()) && e.sum.placed != (api.KMRange{}) {
		km = e.sum.placed
	}
	found := km
	for _, c := range e.cells(ever) {
		if !c.Unplaced && (c.Asks || ever) && (c.KM.To <= found.From || found.To < c.KM.From) {
			km = km.Join(c.KM)
		}
	}
	return km
}
