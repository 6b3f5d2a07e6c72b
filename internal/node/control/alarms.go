package control

import (
	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/control/view"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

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

// ControlDownAfter is for how long a control process must have been silent to have an alarm.
const ControlDownAfter = view.DownAfter

// SawControl tells the process whether another control process answers. Control
// processes share no link, so the host asks, about once a second.
func (n *Node) SawControl(now roster.Time, index int, answers bool) {
	n.lock(now)
	defer n.mu.Unlock()
	answers = answers && n.OtherRelease(message.ControlAddr(index)) == "" && !n.peers.limps(index) // or it answers, but reads nothing in time
	n.watcher.WatchControl(index, answers || !n.reopening.latest().HasControl(index))
}

// MissedControl counts the silence of a process that another is to tell of, in case that one fails before it has.
func (n *Node) MissedControl(now roster.Time, index int) {
	n.lock(now)
	defer n.mu.Unlock()
	n.watcher.MissedControl(index)
}

// Rules returns those in force, with their defaults filled in.
func (n *Node) Rules() *api.Rules {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.watcher.Rules()
}

// AlarmEventCount returns how many AlarmEvents there are. Until the process restarts, it only rises.
func (n *Node) AlarmEventCount() (count int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, sub := range n.layout.ownedSubregions() {
		count += len(sub.alarms.Events())
	}
	return count
}

// Recorded returns the owned subregions of which this start of the process has recorded something.
func (n *Node) Recorded() (subregions []int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, sub := range n.layout.ownedSubregions() {
		if n.office.Written(sub.view).Seq > 0 {
			subregions = append(subregions, sub.index)
		}
	}
	return subregions
}
