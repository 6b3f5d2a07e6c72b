package history

import (
	"crypto/ed25519"
	"slices"
	"time"

	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/office"
	"example.com/levee/internal/shard/view"
)

// One step of expiry reads at most expiryBytes of each chain. If that was not
// enough, the next step comes a heartbeat later.
const expiryBytes = 64 << 10

// ripeAfter is how long a batch is held before it may expire, whatever is in it.
// By then each backup has copied it or shown a rival. Sooner, a primary could
// have a horizon signed over a rival that holds stored readings.
const ripeAfter = 10 * time.Second

// ripeWithoutCopies stands in for it while a holder is behind, as the primary can make it. To
// wait for that holder for ever would let one that lies fill the disks.
const ripeWithoutCopies = time.Hour

// expirer signs and passes on the horizons by which old batches are deleted.
type expirer struct {
	plan    *roster.Plan
	public  *keys.Public
	signer  ed25519.PrivateKey
	clock   view.Clock
	layout  *view.Layout
	ledger  *ledger.Ledger
	process view.Process
	office  Office
	auditor Auditor
	watcher Watcher
	host    Host

	states view.Table[expiry]

	agreement agreement
}

type expiry struct {
	// expired is the period before which expiry has nothing left to do.
	expired roster.Period
	// ripe is a position in the log that has been held for ripeAfter at least. ripening was
	// the position at ripenedAt, and becomes the next ripe.
	ripe, ripening signedlog.Vector
	ripenedAt      steady.Time
	// arrivals are oldest first.
	arrivals []arrival
}

// expire raises the floor, and signs a new horizon for an owned log. Replicas reach the same floor on
// their own, since it follows from the log and the time alone.
func (x *expirer) expire(sub *view.Subregion, agreed roster.Time) {
	state := x.states.Of(sub)
	x.noteArrivals(sub)
	if x.ripened(sub) {
		state.ripe, state.ripening, state.ripenedAt = state.ripening, sub.Data.Vector(), x.clock.Steady()
	}
	period := x.plan.PeriodAt(agreed.Add(-max(x.agreement.retention, x.plan.InForce().Retention))) - 1
	if period <= 0 || period == state.expired || !x.process.Ready() {
		return
	}
	x.ledger.QueueUnjudged(period)
	x.ledger.Expire(x.plan.PeriodStart(period))
	state.expired = period
	// Only a subregion's own shard judges its readings for danger, so no other may have them deleted.
	if x.layout.Owned.Contains(sub.Index) {
		state.expired = x.grantBefore(sub, period)
	}
	x.auditor.ExpireReplies(sub.Index, period)
}

// grantBefore signs the horizons for the batches of earlier periods. It returns the period, or 0 if there is more to do.
func (x *expirer) grantBefore(sub *view.Subregion, period roster.Period) (done roster.Period) {
	done = period
	var moved signedlog.Vector
	var ahead roster.Period
	for _, tip := range x.states.Of(sub).ripe.Highest() {
		if sub.Data.Expired(tip) {
			continue
		}
		floor, more := sub.Data.Spent(tip, expiryBytes, func(b *signedlog.Batch) bool {
			needed, ignored := x.stillNeeded(b, period, x.ceilingFor(sub, b))
			ahead = max(ahead, ignored)
			return needed
		})
		if !sub.Data.Expired(floor) {
			moved = append(moved, floor)
		}
		if more {
			done = 0
		}
	}
	for _, h := range sub.Data.Grant(x.plan.PeriodStart(period), moved, int(period)) {
		h.Ahead = max(h.Ahead, ahead)
		x.authorise(sub, h)
	}
	return done
}

// ripened reports whether the ripening position has been held for long enough.
func (x *expirer) ripened(sub *view.Subregion) bool {
	held := x.clock.Steady().Sub(x.states.Of(sub).ripenedAt)
	behind := func(h view.Holder) bool { return !h.IsCopy() }
	return held >= ripeAfter && (held >= min(ripeWithoutCopies, x.plan.InForce().Retention/2) || !slices.ContainsFunc(sub.Holders, behind))
}

// stillNeeded reports whether a batch has an authentic report from the periods first to last.
// If not, it returns the latest period after those that a report has, or 0.
func (x *expirer) stillNeeded(b *signedlog.Batch, first, last roster.Period) (needed bool, ahead roster.Period) {
	for _, entry := range b.Entries {
		switch row, _ := b.RowOf(x.plan, entry); {
		case row.Period > last:
			ahead = max(ahead, row.Period)
		case row.Period >= first && x.ledger.Authentic(entry) != nil:
			return true, 0
		}
	}
	return false, ahead
}

// expireEntries lets go of the entries of segments that ended before a period.
func (x *expirer) expireEntries(sub *view.Subregion, floor roster.Period) {
	needed := func(b *signedlog.Batch) bool {
		return slices.ContainsFunc(office.RecordsOf(b), func(r office.Record) bool { return r.Segment == nil || r.Segment.ID.Last >= floor })
	}
	var moved signedlog.Vector
	for _, tip := range sub.Office.Vector() {
		if sub.Office.Log.Bulk(tip.Incarnation) {
			continue
		}
		if spent, _ := sub.Office.Spent(tip, expiryBytes, needed); !sub.Office.Expired(spent) {
			moved = append(moved, spent)
		}
	}
	for _, h := range sub.Office.Grant(0, moved, int(floor)) {
		x.authorise(sub, h)
	}
}
