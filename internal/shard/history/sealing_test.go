package history

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/clock"
	"example.com/levee/internal/shard/parttest"
	"example.com/levee/internal/shard/view"
)

func TestADeletionWaitsForTheSegmentsOfItsEvidenceToo(t *testing.T) {
	r := newRig(t)
	b, interval := r.Report(), segment.IntervalAt(r.Plan, 2, 5)
	d := &deletion{checked: signedlog.Vector{b.Head}, evidence: map[segment.Interval][]codec.Signed{interval: {b.Signed}},
		check: ledger.DeletionCheck{Relied: map[segment.Interval]bool{}}}
	r.sealer.keepEvidence(d)
	r.deliverSegments()
	r.history.Catalog().Restarted(1, parttest.Chain+1)
	if r.After(time.Minute); r.sealer.delete(r.Sub, d) {
		t.Error("it deletes what one holder may lack")
	}
	r.deliverSegments()
	if r.After(time.Minute); !r.sealer.delete(r.Sub, d) {
		t.Error("it waits for a segment that every holder has")
	}
}

func TestOnlyTheDetectorsAlarmsKeepTheReportsOfTheirTime(t *testing.T) {
	r := newRig(t)
	for s, cause := range map[int]string{3: view.DetectorCause, 2: "storage 2"} {
		r.Layout.Subregion(s).Alarms.Add(alarm.Event{At: r.Now(), Step: alarm.Raise, Since: roster.Time(100 * s), Finding: alarm.Finding{Kind: api.Misbehaviour, Cause: cause}})
	}
	if alarmed := r.sealer.alarmed(2); !alarmed(300) || alarmed(299) {
		t.Error("they do not")
	}
}

func TestASegmentMayBeGoneOnceItsRetentionIsOverOrTheClockIsInDoubt(t *testing.T) {
	r := newRig(t)
	id := segment.ID{Interval: segment.IntervalAt(r.Plan, 2, 0)}
	_, until := id.Times(r.Plan)
	over := until.Add(r.Plan.Retention - clock.Tolerance)
	for i, step := range []struct {
		set  func(roster.Time)
		now  roster.Time
		want bool
	}{{r.At, over - 1, false}, {r.At, over, true}, {r.DoubtClock, over - 1, true}} {
		if step.set(step.now); r.history.expiring(id) != step.want {
			t.Errorf("step %d: expiring is not %v", i, step.want)
		}
	}
}

func TestRoundsThatNeverEndStillComeToADeletion(t *testing.T) {
	r := newRig(t)
	state, deletions, sealed := r.sealer.states.Of(r.Sub), 0, 0
	for due := range roster.Period(6) {
		r.sealer.beginRound(r.Sub, due+1)
		state.intervals = slices.Repeat([]segment.Interval{segment.IntervalAt(r.Plan, 2, 0)}, 100)
		for range 10 {
			if r.sealer.advance(r.Sub, sealingBytes); state.deletion != nil {
				deletions++
			}
		}
		sealed += 100 - len(state.intervals)
	}
	if deletions < 2 || sealed < 30 {
		t.Errorf("%d steps went on deletions, and %d on sealing", deletions, sealed)
	}
}
