package control

import (
	"testing"
	"time"

	"example.com/levee/internal/node/ledger"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

// A captured sensor dates reports 1, 3, 5... hours ahead, so that one is always just within reach.
func TestReportsDatedAheadHoldUpTheirChainOnlyForTheLead(t *testing.T) {
	for name, floorPasses := range map[string]func(*rig, *signedlog.Batch) bool{
		"expiry": func(r *rig, b *signedlog.Batch) bool {
			r.expirer.agreement.time = r.now()
			r.expirer.expire(r.sub)
			return r.sub.data.Expired(b.Head)
		},
		"sealing": func(r *rig, b *signedlog.Batch) bool {
			r.expirer.noteArrivals(r.sub)
			due := r.Plan.PeriodAt(r.now().Add(-r.Plan.Retention))
			r.ledger.Expire(r.Plan.PeriodStart(due)) // as good as sealed
			d := &deletion{chains: r.sub.data.Vector(), check: ledger.DeletionCheck{Due: due, Relied: map[segment.Interval]bool{}}}
			r.sealer.check(r.sub, d, sealingBytes)
			return d.checked.Contains(b.Head)
		},
	} {
		r := newRig(t, keepsFiveMinutes)
		began := r.now()
		var last *signedlog.Batch
		for ahead := time.Hour; ahead < 24*time.Hour; ahead += 2 * time.Hour {
			last = r.log(readingOf(21, r.Plan.PeriodAt(began.Add(ahead))))
		}
		for !floorPasses(r, last) && r.now().Sub(began) < 5*time.Hour {
			r.after(time.Minute)
		}
		if held := r.now().Sub(began); held < time.Hour+r.Plan.Retention || held > time.Hour+2*r.Plan.Retention {
			t.Errorf("%s waits for %v", name, held)
		}
	}
}

func TestArrivalsAreNotedOnlyByASecondedClockAndOnlySoMany(t *testing.T) {
	r := newRig(t)
	b := r.log(readingOf(21, 1))
	r.doubtClock(r.now())
	if r.expirer.noteArrivals(r.sub); r.expirer.ceilingFor(r.sub, b) != roster.MaxPeriods {
		t.Error("one clock calls a date absurd")
	}
	for range 2 * maxArrivals {
		r.after(time.Hour)
		r.expirer.noteArrivals(r.sub)
	}
	full := len(r.sub.expiry.arrivals)
	r.expireTo(signedlog.Horizon{Floor: r.sub.data.Vector()})
	if r.expirer.noteArrivals(r.sub); full != maxArrivals || len(r.sub.expiry.arrivals) != 1 {
		t.Errorf("it notes %d, and keeps %d once the batch has gone", full, len(r.sub.expiry.arrivals))
	}
}
