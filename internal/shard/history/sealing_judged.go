package history

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/catalog"
	"example.com/levee/internal/shard/view"
)

// A process judges for danger whatever is new to it, in a batch or in a segment. The exception is the history
// that fills a new disk, which would take hours. Of that it judges the segments whose entries say
// that they were sealed with judging left to do. So sealing never waits for the danger monitor.

// judgesFromKey holds judgingDuty.from.
var judgesFromKey = []byte("Judges from")

// judgingDuty knows which segments pass on the duty to judge their readings.
type judgingDuty struct {
	plan    *roster.Plan
	disk    disk.Disk
	clock   view.Clock
	layout  *view.Layout
	process view.Process
	ledger  *ledger.Ledger
	watcher Watcher

	// dangerRecords is how far each office log goes with records of danger.
	dangerRecords view.Table[signedlog.Vector]

	// from is the first time that was agreed on with this disk, or 0.
	from roster.Time
}

func (q *judgingDuty) recall() error {
	if blob := q.disk.Get(judgesFromKey); blob != nil {
		return codec.DecodeOwn(blob, &q.from)
	}
	return nil
}

func (q *judgingDuty) begin(agreed roster.Time) {
	if q.from == 0 {
		q.from = agreed
		q.disk.Write(disk.Change{Key: judgesFromKey, Value: codec.Encode(agreed)})
	}
}

// inherits reports whether this process must judge what a segment brings.
func (q *judgingDuty) inherits(e catalog.Entry) bool {
	return e.Unjudged || !e.OnlyRemarks && q.from != 0 && e.Made >= q.from
}

// leaves reports whether a segment that is made now may have readings that are yet to be
// judged, in its subregion or beside it, or whose alarm is yet to reach its holders.
func (q *judgingDuty) leaves(in segment.Interval) bool {
	for s := range q.plan.Widen(roster.Span{First: in.Subregion, Last: in.Subregion}, 1).All {
		if !q.layout.Owned.Contains(s) {
			if q.mayHaveGrownSinceDue(in) {
				return true // the other shard may have sealed its side of the border without these readings
			}
		} else if q.listed(s, in) || !q.dangerStored(q.layout.Subregion(s)) {
			return true
		}
	}
	return false
}

// listed reports whether a subregion has a window to judge that may hold readings of an interval.
func (q *judgingDuty) listed(s int, in segment.Interval) bool {
	last := q.plan.PeriodAt(q.plan.PeriodStart(in.Last + 1).Add(q.watcher.LongestWindow(s)))
	return slices.ContainsFunc([]ledger.Docket{ledger.Arrived, ledger.Postponed, ledger.Partial}, func(d ledger.Docket) bool {
		_, _, found := q.ledger.Listed(d, s, in.First, last)
		return found
	})
}

// mayHaveGrownSinceDue reports whether late readings may have come since an interval could first be sealed.
func (q *judgingDuty) mayHaveGrownSinceDue(in segment.Interval) bool {
	due := q.clock.Date().Sub(q.plan.PeriodStart(in.Last+1)) - q.plan.InForce().SealAfter
	return min(q.clock.Steady().Sub(q.process.Began()), q.clock.Now().Sub(q.watcher.BacklogAt(in.Subregion))) < due+ripeAfter
}

func (q *judgingDuty) noteEvent(sub *view.Subregion, e *alarm.Event, in signedlog.Head) {
	if e.Kind == api.Danger || e.Kind == alarm.LateDanger {
		*q.dangerRecords.Of(sub) = q.dangerRecords.Of(sub).With(in)
	}
}

// dangerStored reports whether every holder has all that this process knows of a subregion's danger alarms.
func (q *judgingDuty) dangerStored(sub *view.Subregion) bool {
	return !slices.ContainsFunc(sub.Holders, func(h view.Holder) bool { return h.LacksRecords(*q.dangerRecords.Of(sub)) })
}
