package ledger

import (
	"cmp"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

// checkPlaces holds the km of each gap with a band against a search of every page.
func checkPlaces(t *testing.T, l *Ledger, gaps []api.Gap) {
	t.Helper()
	for _, g := range gaps {
		id := roster.SensorID(g.Sensor)
		slot := roster.Slot{Sensor: id, Period: l.plan.PeriodAt(query.Instant(g.From))}
		want := (&locator{Ledger: l}).lastKnown(slot)
		if heard := (&locator{Ledger: l}).runBefore(slot); heard != nil {
			newest := min(slot.Period, heard.Last.Period)
			for period := max(l.floor, newest-lookBack); period <= newest; period++ {
				for _, s := range slices.Backward(slices.Collect(l.plan.Territory(id).All)) {
					if rs := l.read(s, period).Rows[l.plan.Kind(id)].at(slotKeyOf(l.plan, id)); len(rs) > 0 {
						want = new(l.plan.KM(s, rs[0].x()))
					}
				}
			}
		}
		if g.Band != nil && !reflect.DeepEqual(g.KM, want) {
			t.Fatalf("%+v is at %v, not %v", g, kmOrNowhere(g.KM), kmOrNowhere(want))
		}
	}
}

func TestViewsChangeNoSilence(t *testing.T) {
	const periods, sensors = 60, 4
	for seed := range uint64(15) {
		r := rand.New(rand.NewPCG(seed, 2))
		l := filled(t, r, 3, sensors, 0, 0)
		// Times fall on a slot, or just beside one.
		instant := func() roster.Time {
			return l.plan.TimeOf(roster.Slot{Sensor: roster.SensorID(r.IntN(3 * sensors)), Period: roster.Period(r.IntN(periods) - 1)}).Add(time.Duration(r.IntN(3)-1) * time.Millisecond)
		}
		for step := range 2000 {
			heard := reports(l.plan, r, roster.Slot{Sensor: roster.SensorID(r.IntN(3 * sensors)), Period: roster.Period(r.IntN(periods))})
			if heard.X = uint8(r.Uint32()); r.IntN(4) == 0 {
				heard.Subregion = 1
			}
			switch n := r.IntN(400); {
			case n < 20:
				heard.Witnessed, heard.HasReading = []report.Claim{heard.Claim(l.plan)}, false
				fallthrough
			case n < 40:
				l.Enter([]Verified{heard})
			case n < 42:
				l.Withhold(&heard.Header, signedlog.Head{})
			case n < 46:
				l.Obey(Order{Sensor: heard.Sensor, Verb: []Verb{Retire, Enroll}[n%2], At: l.plan.PeriodStart(heard.Period), First: heard.Period})
			case n < 47:
				l.Expire(l.plan.PeriodStart(roster.Period(step / 200)))
			case n < 60:
				l.Checkpoint(l.plan.PeriodStart(periods))
			case n < 61:
				l.Revoke(revision.Revocation{Sensor: heard.Sensor, First: heard.Period})
			case n < 66:
				l.EnterCarried([]report.Digest{{Claim: heard.Claim(l.plan)}})
			case n < 72: // a segment of the ledger's own pages, or one that brings a reading
				interval := l.history.intervalAt(heard.Subregion, heard.Period)
				seg := &segment.Segment{Interval: interval, Readings: segment.Readings{{Slot: heard.Slot, Value: heard.Value, X: heard.X}}}
				if n%2 == 0 {
					seg = cmp.Or(l.Draft(interval), seg)
				}
				id, signed := seg.Sign(keys.Authority{}.Signer())
				l.history.store().Put(id, signed)
				l.Adopt(id)
			}
			s, kind, from, to := r.IntN(3), roster.Kind(r.IntN(2)), instant(), instant()
			from, to = min(from, to), max(from, to)+1
			var kept api.Answer
			q := query.Query{Kind: kind, Values: roster.AllValues, From: from, To: to, Watermark: to}
			l.AppendPart(&kept, q, s, Standing{})
			checkPlaces(t, l, kept.Gaps)
			q.Watermark, q.Filter = to.Add(-time.Duration(r.Int64N(2e10))), query.Filter{}
			q.Values.Min, q.AllGaps = roster.Value(r.IntN(900)), r.IntN(3) == 0
			if r.IntN(2) == 0 {
				q.Filter.Sensors = api.SensorSet{{int(heard.Sensor), int(heard.Sensor) + 1}}
			}
			accounted := to
			for _, o := range l.findObstacles(s, kind, q.Watermark, to) {
				if q.Filter.Wants(o.sensor) && (o.silent || q.AllGaps || o.values.Overlaps(q.Values)) {
					accounted = min(accounted, o.first-1)
				}
			}
			if step%2 == 0 {
				l.obstacles(s, kind, 0, l.plan.PeriodStart(periods))
			}
			if got := l.AccountedFor(&q, to, s); got != accounted {
				t.Fatalf("seed %d, step %d: accounted for up to %v by the view, and %v without", seed, step, got, accounted)
			}
			part := partBuilder{ledger: l, places: locator{Ledger: l}, Query: query.Query{Kind: kind, Watermark: to}, Standing: Standing{Facts: availability.Sound()}}
			part.part.Subregion = s
			part.readSilences(from, to)
			silent := l.silences(nil, s, kind, from, to)
			for i := range silent {
				silent[i].placed, silent[i].km = true, (&locator{Ledger: l}).lastKnown(roster.Slot{Sensor: silent[i].sensor, Period: silent[i].First})
			}
			for name, both := range map[string][2][]silence{
				"silent":  {part.silent, silent},
				"excused": {part.excused, l.excusedSilences(nil, s, kind, from, to)},
			} {
				slices.SortStableFunc(both[0], bySensor)
				slices.SortStableFunc(both[1], bySensor)
				if !reflect.DeepEqual(both[0], both[1]) {
					t.Fatalf("seed %d, step %d: %s are %v by the view, and %v without", seed, step, name, both[0], both[1])
				}
			}
		}
	}
}
