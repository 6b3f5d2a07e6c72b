package history

import (
	"fmt"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/clock"
	"example.com/levee/internal/shard/view"
)

// Deleting cannot be undone, so no one clock, process or sensor may bring it about. All that a
// process deletes or seals of its own accord goes by the time that agreed returns. All else that
// is deleted anywhere follows from a horizon, which only authorise signs.

// agreement is the time on which deleting rests.
type agreement struct {
	// time has been reached both by a clock that is in step and by the recent reports of most
	// of the roster, and the plan was still the latest then. It is 0 while they do not agree.
	time roster.Time
	// reported is the ledger's Reported, as of soughtAt.
	reported roster.Time
	soughtAt steady.Time
	// The peers knew of no other revision once confirmed had come. They have been asked
	// the same for proposed since proposedAt, unless that is 0.
	confirmed, proposed roster.Time
	proposedAt          steady.Time
	// retention is the one that was in force when they were asked.
	retention time.Duration
	// outageAt is when an outage was last wide enough to take the agreement away, or 0.
	outageAt steady.Time
}

// recentPeriods is how old the reports of most of the roster may be, beyond the lag.
const recentPeriods = 3

// confirmPatience is how long the peers may take to confirm the plan before an alarm says so.
const confirmPatience = 10 * steady.Seldom

// expiryCause is the cause of the alarm that nothing can expire.
const expiryCause = "expiry"

// agreed returns the time by which readings may be deleted under the process's plan, or 0.
func (x *expirer) agreed() roster.Time {
	if !x.host.PlanIsLatest() || x.agreement.retention != x.plan.InForce().Retention {
		return 0
	}
	return x.agreement.time
}

// watchAgreement must be called once a heartbeat.
func (x *expirer) watchAgreement() {
	a := &x.agreement
	if retention := x.plan.InForce().Retention; retention != a.retention {
		a.retention, a.confirmed, a.proposed = retention, 0, 0
	}
	if a.time = 0; x.wideOutage() {
		a.outageAt = x.clock.Steady()
	}
	if x.clock.Now().Add(-min(x.plan.InForce().Retention, x.plan.InForce().SealAfter)) <= x.plan.Start || !x.process.Ready() {
		return // nothing is due to be deleted
	}
	if x.clock.Steady().Sub(a.soughtAt) >= x.plan.Period/3 {
		a.reported, a.soughtAt = x.ledger.Reported(), x.clock.Steady()
	}
	sub, inStep := x.layout.Keeper(), x.clock.Verdict() == clock.InStep
	switch recent := x.clock.Date().Sub(a.reported) <= recentPeriods*x.plan.Period+x.plan.Lag; {
	case inStep && recent:
		a.time = x.confirm(min(x.clock.Date(), a.reported))
		if a.proposed == 0 {
			x.office.End(sub, api.Clock, expiryCause)
		} else if x.clock.Steady().Sub(a.proposedAt) > confirmPatience {
			x.warnOfKeeping("storage nodes have not confirmed that the settings are the latest", x.clock.Steady().Sub(a.proposedAt))
		}
	case x.plan.SubregionsAt(x.clock.Date().Add(-recentPeriods*x.plan.Period)) < x.plan.Subregions(): // added sensors get time to report too
	case x.missesReports() && x.process.Age() > recentPeriods*x.plan.Period && x.expiryIsDue(): // after a start the sensors get time to report
		x.warnOfKeeping("sensors have not lately confirmed the time", x.clock.Date().Sub(max(a.reported, x.plan.Start)))
	}
}

// missesReports reports whether a lack of agreement is for this process to tell of. A wrong clock has its own alarm.
// One that lacks most of its nodes is never settled, and may have nothing to check its clock by. It tells unless a replica has them.
func (x *expirer) missesReports() bool {
	if x.process.Isolated() {
		return x.process.Awake() && !x.clock.Verdict().Wrong() && !x.host.ReplicaReachesNodes()
	}
	return x.process.Settled() && x.clock.Verdict() == clock.InStep
}

// expiryIsDue reports whether the network is older than its retention.
func (x *expirer) expiryIsDue() bool {
	return x.clock.Date().Sub(x.plan.Start) > x.plan.InForce().Retention
}

// wideOutage reports whether a third of the owned subregions have an outage's alarm. With some
// sensors lost besides, that can leave no majority. A lone dead node of several excuses nothing.
func (x *expirer) wideOutage() bool {
	owned, out := x.layout.OwnedSubregions(), 0
	for _, sub := range owned {
		if x.isOut(sub) {
			out++
		}
	}
	return 3*out >= len(owned) && (out > 1 || len(owned) < 3)
}

// isOut reports whether a subregion has an outage's alarm. A node that only hears no sensor is not out.
func (x *expirer) isOut(sub *view.Subregion) bool {
	return sub.Alarms.OpenOutage() != nil && !x.watcher.RadioCut(sub.Index)
}

// longestExcuse is for how long an outage's alarm may stand for the disks that fill because of it.
const longestExcuse = 24 * time.Hour

// ownCutPatience is for how long a process that may itself be cut off leaves the telling to its isolation alarm.
const ownCutPatience = 2 * steady.Seldom

// warnOfKeeping is told how long the cause has lasted. While no reading is due to expire, only sealing waits. That is
// left to a wide outage's own alarm for a day, and until nodes and sensors have had time to be heard after it.
func (x *expirer) warnOfKeeping(why string, lasted time.Duration) {
	if at := x.agreement.outageAt; at != 0 && !x.expiryIsDue() && lasted < longestExcuse && x.clock.Steady().Sub(at) <= steady.Seldom+recentPeriods*x.plan.Period {
		return
	}
	owned := x.layout.Owned
	reason := fmt.Sprintf("Old readings of subregions %d-%d are being kept, since most of their %s. Disks will fill.", owned.First, owned.Last, why)
	if x.process.Isolated() && x.host.HearsNoReplica() { // its own cut looks the same as the loss of all else
		if lasted < ownCutPatience {
			return
		}
		reason = fmt.Sprintf("A control process of subregions %d-%d is keeping old readings, since it reaches no replica and few storage nodes. "+
			"It may be the one that is cut off. If no replica is at work, disks will fill.", owned.First, owned.Last)
	}
	x.office.Raise(x.layout.Keeper(), alarm.Finding{Kind: api.Clock, Cause: expiryCause, Reason: reason})
}

// confirm holds a time back until the peers, asked after it came, know of no other revision: the
// retention may have been lengthened while the process was paused or cut off. It asks once for each period that expires.
func (x *expirer) confirm(t roster.Time) roster.Time {
	a := &x.agreement
	asGood := func() bool {
		return a.confirmed != 0 && x.plan.PeriodAt(t.Add(-a.retention)) <= x.plan.PeriodAt(a.confirmed.Add(-a.retention))
	}
	if a.proposed == 0 && !asGood() {
		a.proposed, a.proposedAt = t, x.clock.Steady()
	}
	if a.proposed != 0 && x.host.Canvassed(a.proposedAt) {
		a.confirmed, a.proposed = a.proposed, 0
	}
	if asGood() {
		return t
	}
	return a.confirmed
}
