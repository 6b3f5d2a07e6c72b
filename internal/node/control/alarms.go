package control

import (
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
)

const (
	// Trouble must last for downAfter before it is an incident, and be gone for
	// upAfter before that is over, so that a slow node does not chatter.
	downAfter = 5 * time.Second
	upAfter   = 5 * time.Second
	// detectorCause is the cause of alarms that rest on statistics.
	detectorCause = "losses"
)

// watchLosses records what the detector has found.
func (w *watcher) watchLosses() {
	for _, sub := range w.layout.ownedSubregions() {
		w.watchFaltering(sub)
	}
	findings := w.detector.Findings(w.clock.Now(), func(s int) bool {
		return w.layout.followed.Contains(s) && w.layout.subregion(s).health.well && !w.layout.node(s).faltered
	})
	for _, node := range w.layout.nodes {
		node.faltered = false
	}
	for _, f := range findings {
		if !w.layout.owned.Contains(f.Subregion) {
			continue
		}
		sub := w.layout.subregion(f.Subregion)
		if f.Over {
			w.office.endAfter(sub, api.Misbehaviour, detectorCause, 0)
			continue
		}
		w.office.record(sub, record{Event: &alarm.Event{At: w.clock.Now(), Step: alarm.Raise, Since: f.Since, Suspects: f.Suspects, Weights: f.Weights,
			Finding: alarm.Finding{Kind: api.Misbehaviour, Cause: detectorCause, Reason: f.Reason}}}, nil)
	}
}

// watchDates brings back the records that fast clocks have dated ahead. Most of storage must
// vouch for this clock, and the subregion's sensors must have reported lately by it, and not for any later time.
func (w *watcher) watchDates(sub *subregion) {
	now := w.clock.Date()
	if ev := sub.alarms.Redating(now); ev != nil && w.clock.Seconded() && w.clock.mayOutdate(ev.Ahead[len(ev.Ahead)-1]) {
		if age := now.Sub(w.ledger.ReportedIn(sub.index)); age >= 0 && age <= w.plan.Period+w.plan.Lag {
			w.office.record(sub, record{Event: ev}, nil)
		}
	}
}

// AlarmEventsAfter is AlarmEvents without those of each owned subregion that are known
// already. It also returns how many each has. Until it restarts, a process only adds to them.
func (n *Node) AlarmEventsAfter(known []int) (events []alarm.PlacedEvent, counts []int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	counts = make([]int, n.layout.owned.Len())
	copy(counts, known)
	for i, sub := range n.layout.ownedSubregions() {
		all := sub.alarms.Events()
		for _, e := range all[max(0, min(counts[i], len(all))):] {
			events = append(events, alarm.PlacedEvent{Subregion: sub.index, Event: e})
		}
		counts[i] = len(all)
	}
	return events, counts
}
