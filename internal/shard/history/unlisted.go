package history

import (
	"fmt"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/clock"
	"example.com/levee/internal/shard/view"
)

// The list of a subregion's segments is on the same three nodes as they are, so one failure can take both. No
// segment is then missed by name. What shows the loss is a subregion without a past, among others that have sealed theirs.

// blankFor is how much of its oldest time a subregion must lack. One that begins later than that has an alarm for it.
const blankFor = 30 * time.Second

// unlistedLoss is what a process has seen of such a loss.
type unlistedLoss struct {
	// foundAt is when the past was found to be missing, and toldAt when the alarm was raised. Each is 0 until then.
	foundAt, toldAt steady.Time
}

// pastMissing reports whether nothing is left of the oldest periods of a subregion that should still be kept, and when those begin.
// Had its sensors only been unheard, its office log would have an alarm from that time.
func (hist *History) pastMissing(sub *view.Subregion) (from roster.Time, missing bool) {
	plan := hist.plan
	horizon, _ := sub.Data.Horizon()
	from = max(plan.StartOf(sub.Index), horizon.Time, plan.PeriodStart(hist.ledger.Floor()), hist.clock.Date().Add(clock.Tolerance-plan.InForce().Retention))
	first := plan.PeriodAt(from) + 1
	last := plan.PeriodAt(plan.PeriodStart(first).Add(blankFor) - 1)
	for period := first; period <= last; period++ {
		if in := segment.IntervalAt(plan, sub.Index, period); hist.catalog.FirstMade(in) != roster.Never || !hist.ledger.Blank(in) {
			return from, false
		}
	}
	sealed := roster.Never
	for s := range hist.layout.Followed.All {
		in := segment.IntervalAt(plan, s, last)
		// A segment that began before the subregion did may have only earlier readings, if the network was then stopped.
		older := plan.StartOf(sub.Index) > max(plan.PeriodStart(in.First), plan.StartOf(s))
		if made := hist.catalog.FirstMade(in); made < sealed && (!older || hist.ledger.HasRows(s, last)) {
			sealed = made
		}
	}
	if sealed == roster.Never {
		sealed = hist.sealedWithout(sub, last)
	}
	return from, sealed != roster.Never && !slices.ContainsFunc(sub.Alarms.Episodes(), func(e alarm.Episode) bool { return e.Opened <= sealed })
}

// sealedWithout is for a past that begins while the network was off. It goes on from a period for as long as the subregion
// has nothing, and returns when another sealed an interval through whose last blankFor it was heard, or Never.
func (hist *History) sealedWithout(sub *view.Subregion, from roster.Period) roster.Time {
	plan := hist.plan
	for p := from; p < plan.PeriodAt(hist.clock.Date()); {
		in := segment.IntervalAt(plan, sub.Index, p)
		if hist.catalog.FirstMade(in) != roster.Never || !hist.ledger.Blank(in) {
			break
		}
		running := plan.PeriodAt(plan.PeriodStart(in.Last).Add(-blankFor))
		for s := range hist.layout.Followed.All {
			made := hist.catalog.FirstMade(segment.IntervalAt(plan, s, in.Last))
			if made != roster.Never && running >= from && hist.ledger.HasRows(s, running) && hist.ledger.HasRows(s, in.Last) {
				return made
			}
		}
		p = in.Last + 1
	}
	return roster.Never
}

// watchUnlisted tells the operator of an owned subregion whose history was lost with its list. It
// begins to suspect that only before the subregion has sealed again, and takes it back if the past turns up.
func (hist *History) watchUnlisted(sub *view.Subregion) {
	now, state := hist.clock.Steady(), &hist.sealer.states.Of(sub).unlisted
	cause := fmt.Sprintf("unlisted history at control %d", hist.index)
	horizon, _ := sub.Data.Horizon()
	from, missing := roster.Time(0), false
	if state.toldAt != 0 && now.Sub(state.toldAt) <= reportFor || state.toldAt == 0 && (state.foundAt != 0 || horizon.Sealed == 0 && allCopies(sub)) {
		from, missing = hist.pastMissing(sub)
	}
	switch {
	case !missing:
		if state.foundAt = 0; hist.process.Settled() {
			hist.office.End(sub, api.Disk, cause)
		}
	case state.foundAt == 0:
		state.foundAt = now
	case state.toldAt == 0 && now.Sub(state.foundAt) >= view.SettleAfter && hist.process.Settled() && allCopies(sub):
		state.toldAt = now
		hist.office.Raise(sub, alarm.Finding{Kind: api.Disk, Cause: cause, Reason: fmt.Sprintf(
			"No storage node has subregion %d's sealed history from %v on, nor the list of it. It may all be lost, up to %v. Control %d lists the readings that it lacks as gaps.",
			sub.Index, from, min(hist.clock.Now(), hist.plan.PeriodStart(sub.Data.FirstPeriod())), hist.index)})
	}
}
