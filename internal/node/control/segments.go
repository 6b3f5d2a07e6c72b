package control

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/control/catalog"
	"example.com/levee/internal/node/control/clock"
	"example.com/levee/internal/node/ledger"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
)

const (
	// reportFor is how long the alarm about a lost or altered copy stands after the last was found.
	reportFor = time.Minute
	// dangerLead is how much of the time before a danger alarm counts as its evidence.
	dangerLead = 15 * time.Minute
	// Sealing has stalled once nothing has been deleted for stalledAges times the sealing age: a day, by default.
	stalledAges  = 6
	sealingCause = "sealing"
)

// history joins the catalog of segments to the ledger, the logs and the alarms.
type history struct {
	restoration *restoration
	plan        *roster.Plan
	index       int
	disk        disk.Disk
	clock       *timekeeping
	layout      *layout
	ledger      *ledger.Ledger
	catalog     *catalog.Catalog
	startup     *startup
	office      *office
	auditor     *auditor
	expirer     *expirer
	bequests    *bequests
	out         message.Sender
	// unsyncedFaults counts the faults of copies whose alarms are not yet on the disk.
	unsyncedFaults int
	// untold has, by subregion, the period before which a report may have been let go with no horizon saying so.
	untold map[int]roster.Period
}

// EntryRecord returns a segment's entry as an office log holds it.
func EntryRecord(e catalog.Entry) []byte { return codec.Encode(record{Segment: &e}) }

// file dates a segment by when it reached its last holder. A horizon names only the date of the last segment that it
// rests on, so one that had been slow to deliver would otherwise pass for needed before any replica could have fetched it.
func (hist *history) file(e catalog.Entry) {
	e.Made = max(e.Made, hist.clock.Now())
	hist.office.fileEntry(e)
}

func (hist *history) readEntry(e catalog.Entry) {
	arrived := hist.catalog.Store.Has
	if hist.ledger.Covers(e.ID.Subregion) {
		arrived = hist.ledger.Adopted
	}
	hist.catalog.Add(hist.clock.Steady(), e, arrived(e.ID))
}

// tend must be called once a heartbeat.
func (hist *history) tend(sub *subregion) {
	horizon, _ := sub.data.Horizon()
	floor := max(hist.ledger.Floor(), hist.plan.PeriodAt(horizon.Time))
	if hist.catalog.Expire(sub.index, floor) && !hist.ledger.Covers(sub.index) {
		hist.catalog.Store.Expire(sub.index, floor)
	}
	hist.watchLost(sub)
	if !hist.layout.owned.Contains(sub.index) || hist.clock.Now().Sub(hist.plan.Start) < hist.plan.SealAfter {
		return
	}
	hist.watchSealing(sub)
	hist.watchUnlisted(sub)
	// Only what the horizon has let go of: this process's own floor may be ahead of the others'.
	if first := segment.IntervalAt(hist.plan, sub.index, max(0, hist.plan.PeriodAt(horizon.Time))).First; first > sub.sealing.entriesFrom && hist.startup.ready.Load() {
		sub.sealing.entriesFrom = first
		hist.expirer.expireEntries(sub, first)
	}
}

// watchSealing raises an alarm while a subregion's originals pile up, unless an outage's alarm accounts for that.
func (hist *history) watchSealing(sub *subregion) {
	state, from := &sub.sealing, min(hist.clock.Date(), hist.plan.PeriodStart(sub.data.FirstPeriod()))
	// While a backlog drains, the oldest report can stay or grow older for days, though batches are deleted as usual.
	if deleted := catchup.Expired(sub.data).Batches; from > state.originalsFrom || deleted > state.deleted {
		state.deletedAt, state.deleted = hist.clock.Steady(), deleted
	}
	state.originalsFrom = from
	if hist.outageStopsSealing(sub) { // also one that is too wide for the process to be settled
		state.deletedAt = hist.clock.Steady()
	}
	patience := stalledAges * hist.plan.SealAfter
	switch {
	case !hist.startup.settled() || patience >= hist.plan.Retention:
	case hist.clock.Date().Sub(from) < patience:
		hist.office.end(sub, api.Disk, sealingCause)
	case hist.clock.Steady().Sub(state.deletedAt) >= patience:
		hist.office.raise(sub, alarm.Finding{Kind: api.Disk, Cause: sealingCause, Reason: fmt.Sprintf(
			"Old readings of subregion %d are not being sealed, so its disks fill some thirty times as fast. That takes all the copies of it "+
				"and of its neighbours, and most sensors reporting: see `levee status`.", sub.index)})
	}
}

// outageStopsSealing reports whether an alarm is open about a holder of what a subregion's log tells of. Without an agreed time, any will do.
func (hist *history) outageStopsSealing(sub *subregion) bool {
	near := hist.plan.Widen(roster.Span{First: sub.index, Last: sub.index}, roster.StorageReach+1)
	return slices.ContainsFunc(hist.layout.subregions, func(other *subregion) bool {
		return (near.Contains(other.index) || hist.expirer.agreed() == 0) && openOutage(other) != nil
	})
}

func (hist *history) adopt(e catalog.Entry) {
	id := e.ID
	seg, conflicts := hist.ledger.AdoptAs(id, ledger.Adoption{RestoredBefore: hist.plan.PeriodAt(hist.restoration.at()) + 1, Unjudged: hist.bequests.inherits(e)})
	if seg == nil || !hist.layout.owned.Contains(id.Subregion) {
		return
	}
	for _, r := range seg.Replies {
		hist.disk.Write(disk.Change{Key: denialKey(id.Subregion, r.Denial), Value: codec.Encode(r.Statements)})
	}
	if e.Imported {
		return // it accuses nobody, since a sensor may have run in two networks
	}
	for _, c := range conflicts {
		hist.auditor.accuseSensor(c)
	}
}

// repliesFor returns what storage nodes signed about a draft's missing readings.
func repliesFor(d disk.Disk, seg *segment.Segment) (all []segment.Replies) {
	seen := map[segment.Denial]bool{}
	for _, note := range seg.Notes {
		if note.Denial == nil || seen[*note.Denial] {
			continue
		}
		seen[*note.Denial] = true
		if statements, found := storedReplies(d, seg.Subregion, *note.Denial); found {
			all = append(all, segment.Replies{Denial: *note.Denial, Statements: statements})
		}
	}
	return all
}

// expiring says yes when in doubt, since a no can bring an alarm or a rebuild.
func (hist *history) expiring(id segment.ID) bool {
	_, until := id.Times(hist.plan)
	horizon, _ := hist.layout.subregion(id.Subregion).data.Horizon() // the retention may have been shorter
	return hist.clock.Verdict() != clock.InStep || until <= horizon.Time || until <= hist.clock.Date().Add(clock.Tolerance-hist.plan.Retention)
}

// alarmed returns the times whose reports an alarm rests on: one of danger in the
// subregion, or one that the losses in or next to it raised. A proven cheat needs
// no more, since the office log holds the proof, and other alarms rest on absence.
func (hist *history) alarmed(s int) func(roster.Time) bool {
	var times []alarm.Doubt
	for near := range hist.plan.Widen(roster.Span{First: s, Last: s}, 1).All {
		for _, e := range hist.layout.subregion(near).alarms.Episodes() {
			if (e.Kind == api.Danger || e.Kind == alarm.LateDanger) && near == s {
				times = append(times, alarm.Doubt{Since: e.Lasted().From.Add(-dangerLead), Until: e.Lasted().To})
			}
			for _, event := range e.Events {
				if event.Step == alarm.Raise && event.Cause == detectorCause {
					times = append(times, alarm.Doubt{Since: event.Since, Until: e.Closed})
				}
			}
		}
	}
	return func(t roster.Time) bool {
		return slices.ContainsFunc(times, func(d alarm.Doubt) bool { return d.Since <= t && t <= d.Until })
	}
}

// sealedBy returns when the last segment was made that stands in for deleted
// batches of the logs behind a subregion's answers.
func (hist *history) sealedBy(sub *subregion) (made roster.Time) {
	for _, log := range Sources(hist.plan, []int{sub.index}) {
		horizon, _ := hist.layout.subregion(log).data.Horizon()
		made = max(made, horizon.Sealed)
	}
	return made
}

// unreadHistory returns the times for which an owned subregion cannot be answered
// yet. That takes the segments of every place where its sensors can be.
func (hist *history) unreadHistory(sub *subregion) (from, until roster.Time) {
	places := hist.plan.Widen(roster.Span{First: sub.index, Last: sub.index}, 2*hist.plan.Reach)
	if !hist.layout.owned.Contains(sub.index) || hist.catalog.AllRead(places) {
		return 0, 0
	}
	return hist.catalog.Unread(places, hist.sealedBy(sub))
}

// readFrom returns the period from which on no segment that bears on the danger in an owned subregion is still to come.
func (hist *history) readFrom(s int) roster.Period {
	near := hist.plan.Widen(roster.Span{First: s, Last: s}, 1)
	if hist.catalog.AllRead(near) {
		return 0
	}
	// A later segment is judged when it comes, and its originals are still there.
	madeBy := max(cmp.Or(hist.bequests.from, roster.Never), hist.sealedBy(hist.layout.subregion(s)))
	switch _, until := hist.catalog.Unread(near, madeBy); until {
	case 0:
		return 0
	case roster.Never:
		return roster.MaxPeriods
	default:
		return hist.plan.PeriodAt(until.Add(hist.bequests.monitor.longestWindow(s))) + 1
	}
}

// tendCopies must be called once a heartbeat. Segments wait until recent windows can be answered.
func (hist *history) tendCopies(node *storageNode) {
	index := node.addr.Index
	route := catalog.Route{Working: hist.startup.ready.Load() && !hist.clock.Checking(), Up: !node.down && node.replied > node.connectedIn,
		Guest: hist.office.peers.guestOf(node), Allowed: node.probing.allowed()}
	if node.leader != nil {
		route.Leader = &node.leader.addr
	}
	hist.catalog.Tend(hist.clock.Steady(), index, route)
	hist.watchCopies(index)
}

// recordFault raises the alarm about a copy before that is repaired, since after a power cut nothing else would show it.
func (hist *history) recordFault(node int) {
	hist.watchCopies(node)
	hist.unsyncedFaults++
	hist.office.afterSync(func() { hist.unsyncedFaults-- })
}

// Send is the catalog's way out. A repair waits here until its alarm is on this disk.
func (hist *history) Send(to message.Addr, m *message.Message) {
	if hist.unsyncedFaults == 0 {
		hist.out.Send(to, m)
		return
	}
	hist.office.afterSync(func() { hist.out.Send(to, m) })
}

func (hist *history) watchCopies(index int) {
	// The cause names this process, since another replica has not seen what it has.
	keeper := hist.layout.subregion(max(hist.layout.owned.First, min(index, hist.layout.owned.Last)))
	cause := fmt.Sprintf("%s segments at control %d", message.StorageAddr(index), hist.index)
	if at := hist.catalog.FaultAt(index); at == 0 || hist.clock.Steady().Sub(at) > reportFor {
		if hist.startup.settled() {
			hist.office.end(keeper, api.Disk, cause)
		}
		return
	}
	// It does not wait to be settled: the copy is repaired at once, and only this process knows.
	hist.office.raise(keeper, alarm.Finding{Kind: api.Disk, Cause: cause, Reason: fmt.Sprintf(
		"Storage %d has lost or altered a copy of sealed history, or does not keep one. It is sent the segment again: check its disk, and who can reach it.", index)})
}
