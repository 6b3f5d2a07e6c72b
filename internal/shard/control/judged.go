package control

import (
	"time"

	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/view"
)

// Judged says whether a subregion's records have every alarm that the readings of a window give.
type Judged struct {
	Subregion int
	// Unread says that storage may have readings which the process has not read, or that a restore has lost some of that time.
	Unread bool
	// Waiting says that the process has late readings which it has yet to hold against the danger rules.
	Waiting bool
	// Otherwise it has done so for all but those that arrived in the last Behind.
	Behind time.Duration
	// Expired, unless it is 0, is the time up to which the window's readings and records may have been deleted.
	Expired roster.Time
}

// JudgedIn tells that for some owned subregions and the window from < t <= to.
func (n *Node) JudgedIn(wall roster.Time, subregions []int, from, to roster.Time) []Judged {
	n.lock(wall)
	defer n.mu.Unlock()
	// A period that is not yet due is judged as the present, at each heartbeat.
	first, last := n.Plan.PeriodAt(from), min(n.Plan.PeriodAt(to), n.Plan.PeriodAt(view.WatermarkAt(n.Plan, n.clock.Date()))-1)
	all := make([]Judged, len(subregions))
	for i, s := range subregions {
		if all[i].Subregion = s; to < n.Plan.StartOf(s) {
			continue
		}
		facts := n.assessor.facts(n.layout.subregion(s))
		all[i].Unread = facts.Storage != availability.Available || facts.UnreadIn(from, to) || facts.LostIn(from, to)
		behind, known := n.watcher.Unjudged(s, first, last)
		all[i].Behind, all[i].Waiting = behind, !known
		if max(from, n.Plan.StartOf(s)) < facts.Expired {
			all[i].Expired = facts.Expired
		}
	}
	return all
}
