package watch

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/watched"
	"example.com/levee/internal/proto/roster"
)

// A ledger that has not read some sensors' last reports knows neither where nor when they fell silent, and lists each at its home.

// mayHaveForgotten reports whether the sensors of an open alarm may only seem to be no cluster.
func (w *Watcher) mayHaveForgotten(sub *watched.Subregion) bool {
	open := sub.Alarms.Standing(api.Silence, "")
	if open == nil {
		return false
	}
	facts := w.host.Facts(sub.Index)
	if facts.UnreadUntil != 0 {
		return true
	}
	since := open.Opened.Add(-alarm.SilenceLooksBack)
	if max(since, w.plan.Start) >= facts.Expired && !w.host.HasLostSegments(sub.Index) {
		return false
	}
	return slices.ContainsFunc(w.silentAround(sub, w.plan.Reach+1, open.Opened), func(s api.Sensor) bool {
		return s.LastHeard == nil && !slices.Contains(open.Events[0].Bystanders, s.Sensor)
	})
}

// bystanders returns the sensors that are no part of a cluster which is found now, so that nothing is lost if they are forgotten.
// One that has never been heard is at its home in any ledger. Those that are long silent are a part if they make a cluster alone, as after an outage.
func (w *Watcher) bystanders(sub *watched.Subregion, now roster.Time) (ids []int) {
	old := slices.DeleteFunc(w.silentAround(sub, 2*w.plan.Reach+1, now), func(s api.Sensor) bool {
		return s.LastHeard != nil && now.UTC().Sub(s.LastHeard.UTC()) <= alarm.SilenceLooksBack
	})
	in := func(subregion int) []api.Sensor {
		return slices.DeleteFunc(slices.Clone(old), func(s api.Sensor) bool { return s.Subregion != subregion })
	}
	cluster := alarm.Clustered(w.density(), now, sub.Index, in(sub.Index), w.beside(sub.Index, in))
	for _, s := range old {
		if s.LastHeard == nil || !cluster {
			ids = append(ids, s.Sensor)
		}
	}
	return ids
}

// silentAround returns the sensors that owe a slot since some time, in a subregion and so many on each side.
func (w *Watcher) silentAround(sub *watched.Subregion, reach int, since roster.Time) (silent []api.Sensor) {
	for s := range w.plan.Widen(roster.Span{First: sub.Index, Last: sub.Index}, reach).All {
		silent = append(silent, w.ledger.SilentIn(s, since)...)
	}
	return silent
}
