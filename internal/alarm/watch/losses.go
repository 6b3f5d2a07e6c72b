package watch

import (
	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/shard/view"
)

// WatchLosses records what the detector has found.
func (w *Watcher) WatchLosses() {
	for _, sub := range w.layout.OwnedSubregions() {
		w.watchFaltering(sub)
	}
	findings := w.detector.Findings(w.clock.Now(), func(s int) bool {
		return w.layout.Followed.Contains(s) && w.states.Of(w.layout.Subregion(s)).health.well && !w.layout.Subregion(s).Primary().Faltered()
	})
	for _, f := range findings {
		if !w.layout.Owned.Contains(f.Subregion) {
			continue
		}
		sub := w.layout.Subregion(f.Subregion)
		if f.Over {
			w.office.EndAfter(sub, api.Misbehaviour, view.DetectorCause, 0)
			continue
		}
		w.office.RecordEvent(sub, &alarm.Event{At: w.clock.Now(), Step: alarm.Raise, Since: f.Since, Suspects: f.Suspects, Weights: f.Weights,
			Finding: alarm.Finding{Kind: api.Misbehaviour, Cause: view.DetectorCause, Reason: f.Reason}})
	}
}
