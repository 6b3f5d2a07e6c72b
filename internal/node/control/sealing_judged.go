package control

import (
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/control/catalog"
	"example.com/levee/internal/node/ledger"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

// A process judges for danger whatever is new to it, in a batch or in a segment. The exception is the history
// that fills a new disk, which would take hours. Of that it judges the segments whose entries say
// that they were sealed with judging left to do. So sealing never waits for the danger monitor.

// judgesFromKey holds bequests.from.
var judgesFromKey = []byte("Judges from")

// bequests knows which segments pass on the duty to judge their readings.
type bequests struct {
	plan    *roster.Plan
	disk    disk.Disk
	clock   *timekeeping
	layout  *layout
	startup *startup
	monitor *dangerMonitor

	// from is the first time that was agreed on with this disk, or 0.
	from roster.Time
}

func (q *bequests) recall() error {
	if blob := q.disk.Get(judgesFromKey); blob != nil {
		return codec.DecodeOwn(blob, &q.from)
	}
	return nil
}

func (q *bequests) begin(agreed roster.Time) {
	if q.from == 0 {
		q.from = agreed
		q.disk.Write(disk.Change{Key: judgesFromKey, Value: codec.Encode(agreed)})
	}
}

// inherits reports whether this process must judge what a segment brings.
func (q *bequests) inherits(e catalog.Entry) bool {
	return e.Unjudged || q.from != 0 && e.Made >= q.from
}

// leaves reports whether a segment that is made now may have readings that are yet to be
// judged, in its subregion or beside it, or whose alarm is yet to reach its holders.
func (q *bequests) leaves(in segment.Interval) bool {
	for s := range q.plan.Widen(roster.Span{First: in.Subregion, Last: in.Subregion}, 1).All {
		if !q.layout.owned.Contains(s) {
			if q.mayHaveGrownSinceDue(in) {
				return true // the other shard may have sealed its side of the border without these readings
			}
		} else if q.listed(s, in) || !dangerStored(q.layout.subregion(s)) {
			return true
		}
	}
	return false
}

// listed reports whether a subregion has a window to judge that may hold readings of an interval.
func (q *bequests) listed(s int, in segment.Interval) bool {
	last := q.plan.PeriodAt(q.plan.PeriodStart(in.Last + 1).Add(q.monitor.longestWindow(s)))
	return slices.ContainsFunc([]ledger.Docket{ledger.Arrived, ledger.Postponed, ledger.Partial}, func(d ledger.Docket) bool {
		_, _, found := q.monitor.ledger.Listed(d, s, in.First, last)
		return found
	})
}

// mayHaveGrownSinceDue reports whether late readings may have come since an interval could first be sealed.
func (q *bequests) mayHaveGrownSinceDue(in segment.Interval) bool {
	due := q.clock.Date().Sub(q.plan.PeriodStart(in.Last+1)) - q.plan.SealAfter
	return min(q.clock.Steady().Sub(q.startup.began), q.sinceBacklog(in.Subregion)) < due+ripeAfter
}

func (q *bequests) sinceBacklog(s int) time.Duration {
	return q.clock.Now().Sub(q.monitor.reviews[s-q.layout.owned.First].arrived)
}

func (state *sealState) noteEvent(e *alarm.Event, in signedlog.Head) {
	if e.Kind == api.Danger || e.Kind == alarm.LateDanger {
		state.dangerRecords = state.dangerRecords.With(in)
	}
}

// dangerStored reports whether every holder has all that this process knows of a subregion's danger alarms.
func dangerStored(sub *subregion) bool {
	return !slices.ContainsFunc(sub.holders, func(h *holder) bool { return h.office.Lacks(sub.sealing.dangerRecords) })
}
