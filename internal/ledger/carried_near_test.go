package ledger

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

// carriedFound is what a part has of the carried digests.
type carriedFound struct {
	slots    []excerpt.Silence
	disputed []roster.Slot
}

// walkCarried is carriedNear with no view and no short cut. It also counts the disputes from next door.
func walkCarried(l *Ledger, s int, kind roster.Kind, from, to roster.Time) (all carriedFound, nextDoor int) {
	for near := range l.paged.All {
		l.eachCarried(near, kind, from, to, func(d report.Digest, _ roster.Time) {
			switch heard := l.heardOf(d.Slot); {
			case l.concerns(d.Slot) && !l.Owes(d.Slot):
			case near == s:
				all.slots = append(all.slots, excerpt.Silence{Sensor: int32(d.Sensor), Phase: int32(l.plan.Phase(d.Sensor).Milliseconds()), First: d.Period, Last: d.Period,
					KM: kmOrNowhere((&locator{Ledger: l}).lastKnown(d.Slot)), Band: d.Band, Carried: true})
				if heard || len(l.carriedVersions(d.Slot)) > 1 {
					all.disputed = append(all.disputed, d.Slot)
				}
			case heard && l.read(s, d.Period).versions(kind, slotKeyOf(l.plan, d.Sensor)) > 0:
				all.disputed, nextDoor = append(all.disputed, d.Slot), nextDoor+1
			}
		})
	}
	slices.SortFunc(all.slots, excerpt.CompareSilences)
	return all, nextDoor
}

func TestViewsChangeNoCarriedDigest(t *testing.T) {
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
				// Every fourth window is too long ago for a view.
				part := partBuilder{ledger: l, places: locator{Ledger: l}, Query: query.Query{Kind: l.plan.Kind(heard.Sensor), Watermark: to.Add(2 * Recent * time.Duration(r.IntN(4)/3))}}
				part.part.Subregion = s
				var got carriedFound
				runs, disputed := part.carriedNear(from, to)
				part.placeAll(runs)
				part.eachDispute(disputed, from, to, func(slot roster.Slot) { got.disputed = append(got.disputed, slot) })
				for _, r := range runs {
					if taken := l.plan.TimeOf(slotOfRun(&r)); r.Carried && from < taken && taken <= to {
						got.slots = append(got.slots, r)
					}
				}
				slices.SortFunc(got.slots, excerpt.CompareSilences)
				want, nextDoor := walkCarried(l, s, part.Kind, from, to)
				if disputes += nextDoor; !reflect.DeepEqual(got, want) {
					t.Fatalf("seed %d, step %d: subregion %d has %+v by its view, and %+v without", seed, step, s, got, want)
				}
			}
		}
	}
	if disputes == 0 {
		t.Error("no digest disputed a slot next door")
	}
}
