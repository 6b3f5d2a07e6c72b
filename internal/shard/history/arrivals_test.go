package history

import (
	"testing"
	"time"

	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/parttest"
)

// A captured sensor dates reports 1, 3, 5... hours ahead, so that one is always just within reach.
func TestReportsDatedAheadHoldUpTheirChainOnlyForTheLead(t *testing.T) {
	for name, floorPasses := range map[string]func(*rig, *signedlog.Batch) bool{
		"expiry": func(r *rig, b *signedlog.Batch) bool {
			r.expirer.expire(r.Sub, r.Now())
			return r.Sub.Data.Expired(b.Head)
		},
		"sealing": func(r *rig, b *signedlog.Batch) bool {
			r.expirer.noteArrivals(r.Sub)
			due := r.Plan.PeriodAt(r.Now().Add(-r.Plan.Retention))
			r.Ledger.Expire(r.Plan.PeriodStart(due)) // as good as sealed
			d := &deletion{chains: r.Sub.Data.Vector(), check: ledger.DeletionCheck{Due: due, Relied: map[segment.Interval]bool{}}}
			r.sealer.check(r.Sub, d, sealingBytes)
			return d.checked.Contains(b.Head)
		},
	} {
		r := newRig(t, keepsFiveMinutes)
		began := r.Now()
		var last *signedlog.Batch
		for ahead := time.Hour; ahead < 24*time.Hour; ahead += 2 * time.Hour {
			last = r.Report(parttest.Reading(21, r.Plan.PeriodAt(began.Add(ahead))))
		}
		for !floorPasses(r, last) && r.Now().Sub(began) < 5*time.Hour {
			r.After(time.Minute)
		}
		if held := r.Now().Sub(began); held < time.Hour+r.Plan.Retention || held > time.Hour+2*r.Plan.Retention {
			t.Errorf("%s waits for %v", name, held)
		}
	}
}

func TestArrivalsAreNotedOnlyByASecondedClockAndOnlySoMany(t *testing.T) {
	r := newRig(t)
	b := r.Report(parttest.Reading(21, 1))
	r.DoubtClock(r.Now())
	if r.expirer.noteArrivals(r.Sub); r.expirer.ceilingFor(r.Sub, b) != roster.MaxPeriods {
		t.Error("one clock calls a date absurd")
	}
	for range 2 * maxArrivals {
		r.After(time.Hour)
		r.expirer.noteArrivals(r.Sub)
	}
	full := len(r.expirer.states.Of(r.Sub).arrivals)
	r.expireTo(signedlog.Horizon{Floor: r.Sub.Data.Vector()})
	if r.expirer.noteArrivals(r.Sub); full != maxArrivals || len(r.expirer.states.Of(r.Sub).arrivals) != 1 {
		t.Errorf("it notes %d, and keeps %d once the batch has gone", full, len(r.expirer.states.Of(r.Sub).arrivals))
	}
}
