package control

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/control/clock"
	"example.com/levee/internal/node/ledger"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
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

// agreement is the time on which deleting rests. A horizon deletes every copy
// for good, so no one clock, process or sensor may bring it about.
type agreement struct {
	// time has been reached both by a clock that is in step and by the recent
	// reports of most of the roster. It is 0 while they do not agree.
	time roster.Time
	// reported is the ledger's Reported, as of soughtAt.
	reported roster.Time
	soughtAt steady.Time
}

// expirer signs and passes on the horizons by which old batches are deleted.
type expirer struct {
	plan    *roster.Plan
	disk    disk.Disk
	out     message.Sender
	peers   *peers
	public  *keys.Public
	signer  ed25519.PrivateKey
	clock   *timekeeping
	layout  *layout
	ledger  *ledger.Ledger
	startup *startup
	office  *office

	agreement agreement
}

// recentPeriods is how old the reports of most of the roster may be, beyond the lag.
const recentPeriods = 3

// expiryCause is the cause of the alarm that nothing can expire.
const expiryCause = "expiry"

// watchAgreement must be called once a heartbeat.
func (x *expirer) watchAgreement() {
	a := &x.agreement
	if x.clock.Now().Add(-min(x.plan.Retention, x.plan.SealAfter)) <= x.plan.Start || !x.startup.ready.Load() {
		return // nothing is due to be deleted
	}
	if x.clock.Steady().Sub(a.soughtAt) >= x.plan.Period/3 {
		a.reported, a.soughtAt = x.ledger.Reported(), x.clock.Steady()
	}
	a.time = 0
	sub, inStep := x.layout.keeper(), x.clock.Verdict() == clock.InStep
	switch recent := x.clock.Date().Sub(a.reported) <= recentPeriods*x.plan.Period+x.plan.Lag; {
	case inStep && recent:
		a.time = min(x.clock.Date(), a.reported)
		x.office.end(sub, api.Clock, expiryCause)
	case x.plan.SubregionsAt(x.clock.Date().Add(-recentPeriods*x.plan.Period)) < x.plan.Subregions(): // added sensors get time to report too
	case inStep && x.startup.settled() && x.startup.age() > recentPeriods*x.plan.Period && x.clock.Date().Sub(x.plan.Start) > x.plan.Retention:
		// A wrong clock has its own alarm, and after a start the sensors get time to report.
		x.office.raise(sub, alarm.Finding{Kind: api.Clock, Cause: expiryCause, Reason: fmt.Sprintf(
			"Old readings of subregions %d-%d are being kept, since most of their sensors have not lately confirmed the time. Disks will fill.",
			x.layout.owned.First, x.layout.owned.Last)})
	}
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

// expire signs a new horizon for a log. Replicas reach the same floor on
// their own, since it follows from the log and the time alone.
func (x *expirer) expire(sub *subregion) {
	x.noteArrivals(sub)
	if x.ripened(sub) {
		sub.expiry.ripe, sub.expiry.ripening, sub.expiry.ripenedAt = sub.expiry.ripening, sub.data.Vector(), x.clock.Steady()
	}
	period := x.plan.PeriodAt(x.agreement.time.Add(-x.plan.Retention)) - 1
	if period <= 0 || period == sub.expiry.expired || !x.startup.ready.Load() {
		return
	}
	limit := x.plan.PeriodStart(period)
	x.ledger.Expire(limit)
	sub.expiry.expired = period
	var moved signedlog.Vector
	var ahead roster.Period
	for _, tip := range sub.expiry.ripe.Highest() {
		if sub.data.Expired(tip) {
			continue
		}
		floor, more := sub.data.Spent(tip, expiryBytes, func(b *signedlog.Batch) bool {
			needed, ignored := x.stillNeeded(b, period, x.ceilingFor(sub, b))
			ahead = max(ahead, ignored)
			return needed
		})
		if !sub.data.Expired(floor) {
			moved = append(moved, floor)
		}
		if more {
			sub.expiry.expired = 0
		}
	}
	for _, h := range sub.data.Grant(limit, moved, int(period)) {
		h.Ahead = max(h.Ahead, ahead)
		x.grant(sub, h.Sign(x.signer))
	}
	x.disk.Write(disk.Change{Key: denialKey(sub.index, ledger.Denial{}), End: denialKey(sub.index, ledger.Denial{Period: period})})
}

// ripened reports whether the ripening position has been held for long enough.
func (x *expirer) ripened(sub *subregion) bool {
	held := x.clock.Steady().Sub(sub.expiry.ripenedAt)
	behind := func(h *holder) bool { return !h.isCopy() }
	return held >= ripeAfter && (held >= min(ripeWithoutCopies, x.plan.Retention/2) || !slices.ContainsFunc(sub.holders, behind))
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
func (x *expirer) expireEntries(sub *subregion, floor roster.Period) {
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
		x.grant(sub, h.Sign(x.signer))
	}
}
