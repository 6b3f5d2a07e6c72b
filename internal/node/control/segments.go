package control

import (
	"fmt"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/control/alarm"
	"example.com/levee/internal/node/control/catalog"
	"example.com/levee/internal/node/control/clock"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

// This file joins the catalog and the sealer to the rest of the process.

const (
	// reportFor is how long the alarm about a lost or altered copy stands after the last was found.
	reportFor = time.Minute
	// dangerLead is how much of the time before a danger alarm counts as its evidence.
	dangerLead = 15 * time.Minute
	// Sealing has stalled once nothing has been deleted for stalledAges times the sealing age: a day, by default.
	stalledAges  = 6
	sealingCause = "sealing"
)

func (n *Node) assembleHistory() {
	rank := n.Index % n.Plan.Replicas
	n.catalog = catalog.New(catalog.Options{
		Plan: n.Plan, Subregions: n.Plan.Widen(n.owned, 2*n.Plan.Reach), Store: segment.Store{Disk: n.Disk}, Random: n.auditor.random,
		Send:   func(node int, q *segment.Request) { n.Out.Send(n.node(node).addr, &message.Message{SegmentRequest: q}) },
		Stored: n.fileEntry, Arrived: n.adopt, Expiring: n.expiring,
	})
	n.sealer = sealer{plan: n.Plan, clock: &n.clock, ledger: n.ledger, catalog: n.catalog, disk: n.Disk, signer: n.signer,
		rank: rank, subregion: n.subregion, alarmed: n.alarmed, grant: n.grant}
}

// EntryRecord returns a segment's entry as an office log holds it.
func EntryRecord(e catalog.Entry) []byte { return codec.Encode(record{Segment: &e}) }

// fileEntry writes to a chain of its own, so that entries can expire while other records are kept for good.
func (n *Node) fileEntry(e catalog.Entry) {
	sub := n.subregion(e.ID.Subregion)
	b := sub.office.Append(n.signer, ^n.Incarnation, [][]byte{EntryRecord(e)})
	n.office.file(n.Out, &pendingRecord{sub: sub, batch: b, ticket: n.sync()})
	n.readRecords(sub, b)
}

func (n *Node) readEntry(e catalog.Entry) {
	if n.catalog.Subregions.Contains(e.ID.Subregion) {
		n.catalog.Add(n.now, e, n.ledger.Adopted(e.ID))
	}
}

// tendHistory must be called once a heartbeat.
func (n *Node) tendHistory(sub *subregion) {
	horizon, _ := sub.data.Horizon()
	floor := max(n.ledger.Floor(), n.Plan.PeriodAt(horizon.Time))
	n.catalog.Expire(sub.index, floor)
	if !n.owned.Contains(sub.index) || n.now.Sub(n.Plan.Start) < n.Plan.SealAfter {
		return
	}
	n.watchSealing(sub)
	// Only what the horizon has let go of: this process's own floor may be ahead of the others'.
	if first := segment.IntervalAt(n.Plan, sub.index, max(0, n.Plan.PeriodAt(horizon.Time))).First; first > sub.sealing.entriesFrom && n.Ready() {
		sub.sealing.entriesFrom = first
		n.expireEntries(sub, first)
	}
}

// watchSealing raises an alarm while a subregion's originals pile up, whatever the cause.
func (n *Node) watchSealing(sub *subregion) {
	state, from := &sub.sealing, min(n.now, n.Plan.PeriodStart(sub.data.FirstPeriod()))
	if from > state.originalsFrom {
		state.deletedAt = n.now
	}
	state.originalsFrom = from
	patience := stalledAges * n.Plan.SealAfter
	switch {
	case !n.settled() || patience >= n.Plan.Retention:
	case n.now.Sub(from) < patience:
		n.end(sub, api.Disk, sealingCause)
	case n.now.Sub(state.deletedAt) >= patience:
		n.raise(sub, alarm.Finding{Kind: api.Disk, Cause: sealingCause, Reason: fmt.Sprintf(
			"Old readings of subregion %d are not being sealed, so its disks fill some thirty times as fast. That takes all the copies of it "+
				"and of its neighbours, and most sensors reporting: see `levee status`.", sub.index)})
	}
}

// expireEntries lets go of the entries of segments that ended before a period.
func (n *Node) expireEntries(sub *subregion, floor roster.Period) {
	needed := func(b *signedlog.Batch) bool {
		return slices.ContainsFunc(recordsOf(b), func(r record) bool { return r.Segment == nil || r.Segment.ID.Last >= floor })
	}
	var moved signedlog.Vector
	for _, tip := range sub.office.Vector() {
		if spent, _ := sub.office.Spent(tip, expiryBytes, needed); !sub.office.Expired(spent) {
			moved = append(moved, spent)
		}
	}
	for _, h := range sub.office.Grant(0, moved, int(floor)) {
		n.grant(sub, h.Sign(n.signer))
	}
}

func (n *Node) adopt(id segment.ID) {
	seg, conflicts := n.ledger.Adopt(n.now, id)
	if seg == nil || !n.owned.Contains(id.Subregion) {
		return
	}
	for _, r := range seg.Replies {
		n.Disk.Write(disk.Change{Key: denialKey(id.Subregion, r.Denial), Value: codec.Encode(r.Statements)})
	}
	for _, c := range conflicts {
		n.accuseSensor(c)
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
		r := segment.Replies{Denial: *note.Denial}
		if codec.DecodeOwn(d.Get(denialKey(seg.Subregion, r.Denial)), &r.Statements) == nil {
			all = append(all, r)
		}
	}
	return all
}

// expiring says yes when in doubt, since a no can bring an alarm or a rebuild.
func (n *Node) expiring(id segment.ID) bool {
	_, until := id.Times(n.Plan)
	return n.clock.Verdict() != clock.InStep || until <= n.now.Add(clock.Tolerance-n.Plan.Retention)
}

// alarmed returns the times whose reports an alarm rests on: one of danger in the
// subregion, or one that the losses in or next to it raised. A proven cheat needs
// no more, since the office log holds the proof, and other alarms rest on absence.
func (n *Node) alarmed(s int) func(roster.Time) bool {
	var times []alarm.Doubt
	for near := range n.Plan.Widen(roster.Span{First: s, Last: s}, 1).All {
		for _, e := range n.subregion(near).alarms.Episodes() {
			if e.Kind == api.Danger && near == s {
				times = append(times, alarm.Doubt{Since: e.Opened.Add(-dangerLead), Until: e.Closed})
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
func (n *Node) sealedBy(sub *subregion) (made roster.Time) {
	for _, log := range Sources(n.Plan, []int{sub.index}) {
		horizon, _ := n.subregion(log).data.Horizon()
		made = max(made, horizon.Sealed)
	}
	return made
}

// unreadHistory returns the times for which an owned subregion cannot be answered
// yet. That takes the segments of every place where its sensors can be.
func (n *Node) unreadHistory(sub *subregion) (from, until roster.Time) {
	places := n.Plan.Widen(roster.Span{First: sub.index, Last: sub.index}, 2*n.Plan.Reach)
	if !n.owned.Contains(sub.index) || n.catalog.AllRead(places) {
		return 0, 0
	}
	return n.catalog.Unread(places, n.sealedBy(sub))
}

// tendSegments must be called once a heartbeat. Segments wait until recent windows can be answered.
func (n *Node) tendSegments(node *storageNode) {
	index := node.addr.Index
	n.catalog.Tend(n.now, index, n.Ready() && !node.down && !node.crowded() && node.replied != 0 && !n.clock.Checking())
	// The cause names this process, since another replica has not seen what it has.
	keeper := n.subregion(max(n.owned.First, min(index, n.owned.Last)))
	cause := fmt.Sprintf("%s segments at control %d", node.addr, n.Index)
	if at := n.catalog.FaultAt(index); at == 0 || n.now.Sub(at) > reportFor {
		if n.settled() {
			n.end(keeper, api.Disk, cause)
		}
		return
	}
	// It does not wait to be settled: the copy is repaired at once, and only this process knows.
	n.raise(keeper, alarm.Finding{Kind: api.Disk, Cause: cause, Reason: fmt.Sprintf(
		"Storage %d has lost or altered a copy of sealed history, or does not keep one. It is sent the segment again: check its disk, and who can reach it.", index)})
}
