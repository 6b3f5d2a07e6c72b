package history

import (
	"fmt"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/shard/catalog"
	"example.com/levee/internal/shard/view"
)

// Without a segment the ledger has heard nothing of its slots, and lists them as silent like any
// others. That misses only what no slot is owed for: a second version, or an unenrolled spare's readings.

// disputed reports whether a segment has something that makes a part suspect.
func disputed(seg *segment.Segment) bool {
	return len(seg.Conflicts) > 0 || slices.ContainsFunc(seg.Notes, func(n segment.Note) bool { return n.Proof != nil })
}

// Doubts returns the times for which a subregion is suspect: those of its
// alarms, and those of lost segments whose absence may leave no gap.
func (hist *History) Doubts(sub *view.Subregion) []alarm.Doubt {
	all := sub.Alarms.Doubts()
	for _, e := range hist.catalog.Lost(sub.Index) {
		if from, until := e.ID.Times(hist.plan); e.Disputed || e.Spare {
			all = append(slices.Clip(all), alarm.Doubt{Since: from, Until: until - 1,
				Reason: "sealed history of this time has been lost, and it held readings that were disputed or came from an unenrolled spare"})
		}
	}
	return all
}

// Unneeded returns the segments that the store lacks, and of which it has deleted no original.
func (hist *History) Unneeded(sub *view.Subregion) []segment.ID {
	return hist.catalog.AbsentAfter(sub.Index, hist.SealedBy(sub))
}

// watchLost gives up the segments that no holder has, and tells the operator.
// The cause names this process, since another replica may still have them.
func (hist *History) watchLost(sub *view.Subregion) {
	now, state := hist.clock.Steady(), hist.sealer.states.Of(sub)
	if slices.ContainsFunc(hist.catalog.GiveUp(now, sub.Index), func(e catalog.Entry) bool { return !hist.expiring(e.ID) }) {
		state.lostAt = now
	}
	if !hist.layout.Owned.Contains(sub.Index) || !hist.process.Settled() {
		return
	}
	cause := fmt.Sprintf("lost segments at control %d", hist.index)
	lost := hist.catalog.Lost(sub.Index)
	if len(lost) == 0 || now.Sub(state.lostAt) > reportFor {
		hist.office.End(sub, api.Disk, cause)
		return
	}
	from, _ := lost[0].ID.Times(hist.plan)
	_, until := lost[len(lost)-1].ID.Times(hist.plan)
	hist.office.Raise(sub, alarm.Finding{Kind: api.Disk, Cause: cause, Reason: fmt.Sprintf(
		"No storage node has some of subregion %d's sealed history from between %v and %v. Control %d lists the readings that it lacks as gaps.",
		sub.Index, from, until, hist.index)})
}
