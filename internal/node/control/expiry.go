package control

import (
	"fmt"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/control/alarm"
	"example.com/levee/internal/node/control/clock"
	"example.com/levee/internal/node/control/ledger"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// One step of expiry reads at most expiryBytes of each chain. If that was not
// enough, the next step comes a heartbeat later.
const expiryBytes = 64 << 10

// ripeAfter is how long a batch is held before it may expire, whatever is in it.
// By then each backup has copied it or shown a rival. Sooner, a primary could
// have a horizon signed over a rival that holds stored readings.
const ripeAfter = 10 * time.Second

// agreement is the time on which deleting rests. A horizon deletes every copy
// for good, so no one clock, process or sensor may bring it about.
type agreement struct {
	// time has been reached both by a clock that is in step and by the recent
	// reports of most of the roster. It is 0 while they do not agree.
	time roster.Time
	// reported is the ledger's Reported, as of soughtAt.
	reported, soughtAt roster.Time
}

// recentPeriods is how old the reports of most of the roster may be, beyond the lag.
const recentPeriods = 3

// expiryCause is the cause of the alarm that nothing can expire.
const expiryCause = "expiry"

// watchAgreement must be called once a heartbeat.
func (n *Node) watchAgreement() {
	a := &n.agreement
	if n.now.Add(-min(n.Plan.Retention, n.Plan.SealAfter)) <= n.Plan.Start || !n.Ready() {
		return // nothing is due to be deleted
	}
	if n.now.Sub(a.soughtAt) >= n.Plan.Period/3 {
		a.reported, a.soughtAt = n.ledger.Reported(), n.now
	}
	a.time = 0
	sub, inStep := n.ownedSubregions()[0], n.clock.Verdict() == clock.InStep
	switch recent := n.now.Sub(a.reported) <= recentPeriods*n.Plan.Period+n.Plan.Lag; {
	case inStep && recent:
		a.time = min(n.now, a.reported)
		n.end(sub, api.Clock, expiryCause)
	case inStep && n.settled() && n.now.Sub(n.started) > recentPeriods*n.Plan.Period && n.now.Sub(n.Plan.Start) > n.Plan.Retention:
		// A wrong clock has its own alarm, and after a start the sensors get time to report.
		n.raise(sub, alarm.Finding{Kind: api.Clock, Cause: expiryCause, Reason: fmt.Sprintf(
			"Old readings of subregions %d-%d are being kept, since most of their sensors have not lately confirmed the time. Disks will fill.",
			n.owned.First, n.owned.Last)})
	}
}

type expiry struct {
	// expired is the period before which expiry has nothing left to do.
	expired roster.Period
	// ripe is a position in the log that has been held for ripeAfter at least. ripening was
	// the position at ripenedAt, and becomes the next ripe.
	ripe, ripening signedlog.Vector
	ripenedAt      roster.Time
}

// expire signs a new horizon for a log. Replicas reach the same floor on
// their own, since it follows from the log and the time alone.
func (n *Node) expire(sub *subregion) {
	if n.now.Sub(sub.expiry.ripenedAt) >= ripeAfter {
		sub.expiry.ripe, sub.expiry.ripening, sub.expiry.ripenedAt = sub.expiry.ripening, sub.data.Vector(), n.now
	}
	period := n.Plan.PeriodAt(n.agreement.time.Add(-n.Plan.Retention)) - 1
	if period <= 0 || period == sub.expiry.expired || !n.Ready() {
		return
	}
	limit := n.Plan.PeriodStart(period)
	n.ledger.Expire(limit)
	sub.expiry.expired = period
	var moved signedlog.Vector
	for _, tip := range sub.expiry.ripe.Highest() {
		if sub.data.Expired(tip) {
			continue
		}
		floor, more := sub.data.Spent(tip, expiryBytes, func(b *signedlog.Batch) bool { return n.stillNeeded(b, period) })
		if !sub.data.Expired(floor) {
			moved = append(moved, floor)
		}
		if more {
			sub.expiry.expired = 0
		}
	}
	for _, h := range sub.data.Grant(limit, moved, int(period)) {
		n.grant(sub, h.Sign(n.signer))
	}
	n.Disk.Write(disk.Change{Key: denialKey(sub.index, ledger.Denial{}), End: denialKey(sub.index, ledger.Denial{Period: period})})
}

// stillNeeded reports whether a batch has an authentic report from the given
// period on. One that is dated absurdly far ahead would hold up its chain for
// ever, but it takes the storage nodes' clocks too to call it so.
func (n *Node) stillNeeded(b *signedlog.Batch, period roster.Period) bool {
	return slices.ContainsFunc(b.Entries, func(entry []byte) bool {
		if row, _ := b.RowOf(n.Plan, entry); row.Period < period || row.Period > n.ledger.Ceiling(n.now) && n.clock.Seconded() {
			return false
		}
		return n.ledger.Authentic(entry) != nil
	})
}

func (n *Node) grant(sub *subregion, signed codec.Signed) {
	if sub.data.Expire(signed) || sub.office.Expire(signed) {
		for _, holder := range sub.holders {
			n.Out.Send(holder.node.addr, &message.Message{Horizon: signed})
		}
	}
}

// takeHorizon learns what another replica has allowed to expire.
func (n *Node) takeHorizon(signed codec.Signed) {
	theirs, err := signedlog.OpenHorizon(signed, n.public)
	if err == nil && n.followed.Contains(theirs.Log.Subregion) {
		n.grant(n.subregion(theirs.Log.Subregion), signed)
	}
}
