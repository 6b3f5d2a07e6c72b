package control

import (
	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/shard/detect"
	"example.com/levee/internal/shard/view"
)

// watchLosses takes a step of the detector's review.
func (n *Node) watchLosses() (aside func(), more bool) {
	detector := n.reader.detector
	if !detector.Reviewing() {
		n.watcher.WatchFaltering()
		detector.BeginReview(n.clock.Now(), n.watcher.Unfaltering)
		for _, node := range n.layout.nodes {
			node.faltered = false
		}
	}
	n.recordLosses(detector.Step(n.clock.Now(), n.watcher.Unfaltering))
	return nil, detector.Reviewing()
}

// recordLosses files what the detector has found.
func (n *Node) recordLosses(findings []detect.Finding) {
	for _, f := range findings {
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
