package control

import (
	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/view"
)

// Entries returns the actions that the process answers for, and those of them that are pending. Until it restarts, it only appends to them.
func (n *Node) Entries() (all []*api.Action, pending []api.Action) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.office.Entries()
}

// Alarms returns those of the process's own shard, as its records stand.
func (n *Node) Alarms() *alarm.Index {
	n.alarms.Update(n.changedEpisodes)
	return n.alarms
}

// changedEpisodes yields the episodes of each owned subregion that has had an event since the last call.
func (n *Node) changedEpisodes(yield func(int, []alarm.Episode) bool) {
	n.mu.Lock()
	changed := n.office.TakeAlarmNews()
	n.mu.Unlock()
	for _, s := range changed {
		if !yield(s, n.EpisodesOf(s)) {
			return
		}
	}
}

// EpisodesOf returns the alarm history of an owned subregion. The caller must not change it.
func (n *Node) EpisodesOf(subregion int) []alarm.Episode {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.layout.subregion(subregion).alarms.Episodes()
}

// ControlDownAfter is for how long a control process must have been silent to have an alarm.
const ControlDownAfter = view.DownAfter

// SawControl tells the process whether another control process answers. Control
// processes share no link, so the host asks, about once a second.
func (n *Node) SawControl(now roster.Time, index int, answers bool) {
	n.lock(now)
	defer n.mu.Unlock()
	if n.Asleep() || n.Plan.IsStandby(index) {
		return // a standby's own replicas watch it, by their links
	}
	answers = answers && n.OtherRelease(message.ControlAddr(index)) == "" && !n.peers.limps(index) // or it answers, but reads nothing in time
	n.watcher.WatchControl(index, answers || !n.reopening.latest().HasControl(index))
}

// SawGateway is SawControl for a gateway.
func (n *Node) SawGateway(now roster.Time, number int, answers bool) {
	n.lock(now)
	defer n.mu.Unlock()
	n.watcher.WatchGateway(number, answers)
}

// MissedControl counts the silence of a process that another is to tell of, in case that one fails before it has.
func (n *Node) MissedControl(now roster.Time, index int) {
	n.lock(now)
	defer n.mu.Unlock()
	if !n.Asleep() && !n.Plan.IsStandby(index) {
		n.watcher.MissedControl(index)
	}
}

// Rules returns those in force, with their defaults filled in.
func (n *Node) Rules() *api.Rules {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.watcher.Rules()
}

// Recorded returns the owned subregions of which this start of the process has recorded something.
func (n *Node) Recorded() (subregions []int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, sub := range n.layout.ownedSubregions() {
		if len(n.office.Written(sub.view)) > 0 {
			subregions = append(subregions, sub.index)
		}
	}
	return subregions
}
