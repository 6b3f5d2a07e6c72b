package ledger

import (
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

// walkCarried is eachCarriedNear with no list and no short cut.
func walkCarried(l *Ledger, s int, kind roster.Kind, from, to roster.Time) (all []carriedEntry) {
	for near := range l.paged.All {
		l.eachCarried(near, kind, from, to, func(d report.Digest, taken roster.Time) {
			switch heard := l.heardOf(d.Slot); {
			case l.concerns(d.Slot) && !l.Owes(d.Slot):
			case near == s:
				all = append(all, carriedEntry{d.Claim, taken, (&locator{Ledger: l}).lastKnown(d.Slot), heard || len(l.carriedVersions(d.Slot)) > 1})
			case heard && l.read(s, d.Period).versions(kind, slotKeyOf(l.plan, d.Sensor)) > 0:
				all = append(all, carriedEntry{d.Claim, taken, nil, true})
			}
		})
	}
	return all
}

func TestListsChangeNoCarriedDigest(t *testing.T) {
	const periods, sensors = 20, 4
	disputes := 0
	for seed := range uint64(30) {
		r := rand.New(rand.NewPCG(seed, 3))
		l := filled(t, r, 3, sensors, 0, 0)
		for step := range 400 {
			heard := reports(l.plan, r, roster.Slot{Sensor: roster.SensorID(r.IntN(3 * sensors)), Period: roster.Period(r.IntN(periods))})
			if heard.X = uint8(r.Uint32()); r.IntN(3) == 0 {
				heard.Subregion = 1
			}
			switch n := r.IntN(200); {
			case n < 20:
				heard.Witnessed, heard.HasReading = []report.Claim{heard.Claim(l.plan)}, false
				fallthrough
			case n < 50:
				l.Enter([]Verified{heard})
			case n < 52:
				l.Withhold(&heard.Header, signedlog.Head{})
			case n < 58:
				l.Obey(Order{Sensor: heard.Sensor, Verb: []Verb{Retire, Enroll}[n%2], At: l.plan.PeriodStart(heard.Period), First: heard.Period})
			case n < 60:
				l.Expire(l.plan.PeriodStart(roster.Period(step / 100)))
			case n < 66:
				l.Checkpoint(l.plan.PeriodStart(heard.Period / 2).Add(Recent * time.Duration(n%2)))
			case n < 67:
				l.Revoke(revision.Revocation{Sensor: heard.Sensor, First: heard.Period})
			case n < 70:
				seg := &segment.Segment{Interval: l.history.intervalAt(heard.Subregion, heard.Period), Readings: segment.Readings{{Slot: heard.Slot, Value: heard.Value, X: heard.X}}}
				id, signed := seg.Sign(keys.Authority{}.Signer())
				l.history.store().Put(id, signed)
				l.Adopt(id)
			default:
				l.EnterCarried([]report.Digest{{Claim: heard.Claim(l.plan)}})
			}
			from, to := l.plan.PeriodStart(0).Add(time.Duration(r.Int64N(1e11))), l.plan.PeriodStart(periods).Add(-time.Duration(r.Int64N(1e11)))
			for s := range 3 {
				// A trend's builder has no more than this.
				part := partBuilder{ledger: l, Query: query.Query{Kind: l.plan.Kind(heard.Sensor)}}
				part.part.Subregion = s
				var got []carriedEntry
				part.eachCarriedNear(from, to, func(e *carriedEntry) {
					if got = append(got, *e); e.km == unplaced {
						got[len(got)-1].km = (&locator{Ledger: l}).lastKnown(e.Slot)
					}
					if e.Subregion != s {
						disputes++
					}
				})
				if want := walkCarried(l, s, part.Kind, from, to); !reflect.DeepEqual(got, want) {
					t.Fatalf("seed %d, step %d: subregion %d has %+v by its lists, and %+v without", seed, step, s, got, want)
				}
			}
		}
	}
	if disputes == 0 {
		t.Error("no digest disputed a slot next door")
	}
}
