package control

import (
	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/shard/view"
)

// recordLosses files what the detector has found.
func (n *Node) recordLosses() {
	n.watcher.WatchFaltering()
	for _, f := range n.reader.detector.Findings(n.clock.Now(), n.watcher.Unfaltering) {
		if !n.layout.owned.Contains(f.Subregion) {
			continue
		}
		sub := n.layout.subregion(f.Subregion).view
		if f.Over {
			n.office.EndAfter(sub, api.Misbehaviour, view.DetectorCause, 0)
			continue
		}
		n.office.RecordEvent(sub, &alarm.Event{At: n.clock.Now(), Step: alarm.Raise, Since: f.Since, Suspects: f.Suspects, Weights: f.Weights,
			Finding: alarm.Finding{Kind: api.Misbehaviour, Cause: view.DetectorCause, Reason: f.Reason}})
	}
}
