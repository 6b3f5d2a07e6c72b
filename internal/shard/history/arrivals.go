package history

import (
	"slices"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/view"
)

// A batch is kept until its reports are old, and so are all after it in its chain. A report that
// is dated absurdly far ahead is therefore ignored. That is judged by when its batch arrived:
// judged by the present, a captured sensor's dates would each come within reach in turn, for ever.
//
// The servers' clocks may all have been slow when it arrived, which would make true reports look absurd.
// So that time is worked out again from the present, which the sensors have agreed to, and the later counts.

// maxArrivals bounds the record of one log. While it is full, later batches are judged by the present.
const maxArrivals = 32

// arrival is what a log held at one time, and the last period in which an honest report could then be dated.
type arrival struct {
	at      steady.Time
	tips    signedlog.Vector
	held    signedlog.Snapshot
	ceiling roster.Period
}

// presentCeiling takes the storage nodes' clocks too to call a date absurd.
func (x *expirer) presentCeiling() roster.Period {
	if !x.clock.Seconded() {
		return roster.MaxPeriods
	}
	return x.ledger.Ceiling(max(x.clock.Now(), x.agreement.reported))
}

// noteArrivals must be called once a heartbeat.
func (x *expirer) noteArrivals(sub *view.Subregion) {
	now, all := x.clock.Now(), x.states.Of(sub).arrivals
	// Half of the record spans the time for which an honest report can hold up its batch.
	lead := x.plan.PeriodStart(x.ledger.Ceiling(now)).Sub(now)
	every := (lead + min(x.plan.InForce().SealAfter, x.plan.InForce().Retention)) / (maxArrivals / 2)
	if !x.clock.Seconded() || len(all) > 0 && x.clock.Steady().Sub(all[len(all)-1].at) < every {
		return
	}
	horizon, _ := sub.Data.Horizon()
	all = slices.DeleteFunc(all, func(a arrival) bool { return horizon.Floor.Covers(a.tips) })
	if len(all) < maxArrivals {
		all = append(all, arrival{x.clock.Steady(), sub.Data.Vector(), sub.Data.Snapshot(), x.presentCeiling()})
	}
	x.states.Of(sub).arrivals = all
}

// ceilingFor returns the last period of which a report in a batch can hold up its chain.
func (x *expirer) ceilingFor(sub *view.Subregion, b *signedlog.Batch) roster.Period {
	for _, a := range x.states.Of(sub).arrivals {
		if a.held.Holds(b.Head) {
			return max(a.ceiling, x.ledger.Ceiling(x.clock.Now().Add(-x.clock.Steady().Sub(a.at))))
		}
	}
	return x.presentCeiling()
}
