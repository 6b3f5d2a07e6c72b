package control

import (
	"slices"
	"time"

	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/audit"
	"example.com/levee/internal/shard/clock"
	"example.com/levee/internal/shard/fresh"
	"example.com/levee/internal/shard/history"
	"example.com/levee/internal/shard/office"
	"example.com/levee/internal/shard/view"
)

// assessor says whether a subregion can be answered for, and releases the queries that wait for it.
type assessor struct {
	plan       *roster.Plan
	book       *revision.Book
	clock      *timekeeping
	layout     *layout
	follower   *follower
	ledger     *ledger.Ledger
	office     *office.Office
	revoker    *office.Revoker
	auditor    *audit.Auditor
	history    *history.History
	wipes      *wipes
	precaution *precaution
}

// condition returns what the latest replies say of a subregion's storage.
func (a *assessor) condition(sub *subregion) availability.Reason {
	return a.conditionIf(sub, a.follower.holdsMore)
}

// sampled is condition for the work that looks once a heartbeat, and never for an answer. It leaves out a backup's
// bare word until that has stood for a heartbeat. Otherwise a claim timed for each look would cost the
// subregion all its audits and alarms, and the backup next to none of its time.
func (a *assessor) sampled(sub *subregion) availability.Reason {
	return a.conditionIf(sub, func(h *holder) bool { return a.follower.holdsMore(h) && !h.justClaimed(a.clock.Steady()) })
}

func (a *assessor) conditionIf(sub *subregion, holdsMore func(backup *holder) bool) availability.Reason {
	primary := sub.holders[0]
	node := primary.node
	switch {
	case node.down || node.replied == 0:
		return availability.NodeDown
	case primary.lagging || slices.ContainsFunc(sub.holders[1:], holdsMore) || slices.ContainsFunc(sub.holders, (*holder).maySkipRecent):
		return availability.LogUnread
	case primary.LacksEarlierStarts():
		return availability.Restarted
	case node.lasting() == message.RadioQuiet:
		return availability.RadioCut
	case node.lasting() == message.NoBackup, !slices.ContainsFunc(sub.holders[1:], func(h *holder) bool { return !h.node.down }):
		return availability.NoBackup
	case node.lasting() != message.Well:
		return availability.DiskStalled
	case a.wipes.mayHideOrders(sub):
		return availability.OrdersUnread
	}
	return availability.Available
}

// facts returns all that bears on a subregion's availability.
func (a *assessor) facts(sub *subregion) availability.Facts {
	horizon, _ := sub.data.Horizon()
	unreadFrom, unreadUntil := a.history.Unread(sub.view)
	var skipped roster.Time
	if unreadFrom < unreadUntil {
		skipped = a.history.SkippedUntil(sub.index)
	}
	expired := max(horizon.Time, a.clock.Date().Add(-a.keptFor()))
	if floor := a.ledger.Floor(); floor > 0 { // the retention may have been shorter
		expired = max(expired, a.plan.PeriodStart(floor))
	}
	return availability.Facts{Lost: a.office.LostTimes(), Storage: a.condition(sub), InStep: a.clock.Verdict() == clock.InStep && !a.awaitsWitness(), Audited: a.auditor.Audited(sub.view),
		Expired: expired, UnreadFrom: unreadFrom, UnreadUntil: unreadUntil, Unlisted: unreadFrom < unreadUntil, Skipped: skipped,
		Undecided: a.undecided(sub), Keyless: a.revoker.KeylessUntil(sub.view), Withholding: sub.withholding()}
}

// awaitsWitness reports whether the sensors have yet to show that the clock tells the present. While no slot is due, no part is vouched for anyway.
func (a *assessor) awaitsWitness() bool {
	return !a.clock.Witnessed() && view.WatermarkAt(a.plan, a.clock.WallAt(a.clock.Now())) >= a.plan.Start
}

// undecided returns when sensors that can come to a subregion would begin, if it is not known whether they have been added.
func (a *assessor) undecided(sub *subregion) roster.Time {
	if _, from := a.book.State().Undecided(); from != 0 && sub.index+a.plan.Reach >= a.plan.Subregions() {
		return a.plan.PeriodStart(from)
	}
	return 0
}

// keptFor is how long readings are sure to be kept. A horizon spares a period
// more than the retention, so a query about the whole retention has a moment to be answered.
func (a *assessor) keptFor() time.Duration {
	return a.plan.InForce().Retention + max(0, a.plan.Period/2-clock.Tolerance)
}

// settle releases the queries for which every holder has replied, or need not
// be waited for. A backup's reply is what exposes a primary that understates its log.
func (a *assessor) settle(sub *subregion) {
	for _, backup := range sub.holders[1:] {
		if backup.reading.BehindSince() != 0 {
			a.follower.reckon(backup)
		}
	}
	if a.precaution.syncSoon(); len(sub.waiting) == 0 {
		return
	}
	// While the primary lags the part is unavailable, and its backups may be as slow to read.
	hopeless := sub.holders[0].lagging && !sub.holders[0].node.down &&
		!slices.ContainsFunc(sub.waiting, func(w waiter) bool { return w.query.everyHolder })
	served := ^fresh.Round(0)
	for _, h := range sub.holders {
		if !h.node.down && !h.lagging && !hopeless {
			served = min(served, h.reading.Round())
		}
	}
	released := 0
	for i := 0; i < len(sub.waiting) && sub.waiting[i].query.round <= served; i++ {
		if !a.precaution.holdsBack(sub, &sub.waiting[i]) && released == i {
			released++
		}
	}
	if released == 0 {
		return
	}
	found := &assessment{Standing: ledger.Standing{Facts: a.shownFacts(sub), Doubts: a.history.Doubts(sub.view), Overdue: view.WatermarkAt(a.plan, a.clock.Date())}}
	horizon, _ := sub.data.Horizon()
	found.Deleted, found.nearUnread = horizon.Time, a.awaitsNear(sub)
	found.lull = found.Facts.Storage == availability.RadioCut && a.condition(sub) == availability.Available
	ready := make([]*PendingQuery, 0, 16)
	for _, w := range sub.waiting[:released] {
		w.query.parts[w.part] = found
		if w.query.awaiting--; w.query.awaiting == 0 {
			ready = append(ready, w.query)
		}
	}
	sub.waiting = slices.Delete(sub.waiting, 0, released)
	for _, t := range ready { // last, since this may lead to further queries being admitted
		t.finishWaiting()
	}
}
