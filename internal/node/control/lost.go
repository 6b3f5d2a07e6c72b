package control

import (
	"fmt"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/control/catalog"
	"example.com/levee/internal/proto/segment"
)

// Without a segment the ledger has heard nothing of its slots, and lists them as silent like any
// others. That misses only what no slot is owed for: a second version, or an unenrolled spare's readings.

// disputed reports whether a segment has something that makes a part suspect.
func disputed(seg *segment.Segment) bool {
	return len(seg.Conflicts) > 0 || slices.ContainsFunc(seg.Notes, func(n segment.Note) bool { return n.Proof != nil })
}

// doubts returns the times for which a subregion is suspect: those of its
// alarms, and those of lost segments whose absence may leave no gap.
func (hist *history) doubts(sub *subregion) []alarm.Doubt {
	all := sub.alarms.Doubts()
	for _, e := range hist.catalog.Lost(sub.index) {
		if from, until := e.ID.Times(hist.plan); e.Disputed || e.Spare {
			all = append(slices.Clip(all), alarm.Doubt{Since: from, Until: until - 1,
				Reason: "sealed history of this time has been lost, and it held readings that were disputed or came from an unenrolled spare"})
		}
	}
	return all
}

// watchLost gives up the segments that no holder has, and tells the operator.
// The cause names this process, since another replica may still have them.
func (hist *history) watchLost(sub *subregion) {
	now, state := hist.clock.Steady(), &sub.sealing
	if slices.ContainsFunc(hist.catalog.GiveUp(now, sub.index), func(e catalog.Entry) bool { return !hist.expiring(e.ID) }) {
		state.lostAt = now
	}
	if !hist.layout.owned.Contains(sub.index) || !hist.startup.settled() {
		return
	}
	cause := fmt.Sprintf("lost segments at control %d", hist.index)
	lost := hist.catalog.Lost(sub.index)
	if len(lost) == 0 || now.Sub(state.lostAt) > reportFor {
		hist.office.end(sub, api.Disk, cause)
		return
	}
	from, _ := lost[0].ID.Times(hist.plan)
	_, until := lost[len(lost)-1].ID.Times(hist.plan)
	hist.office.raise(sub, alarm.Finding{Kind: api.Disk, Cause: cause, Reason: fmt.Sprintf(
		"No storage node has some of subregion %d's sealed history from between %v and %v. Control %d lists the readings that it lacks as gaps.",
		sub.index, from, until, hist.index)})
}
