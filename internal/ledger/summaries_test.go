package ledger

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// stir lets a little time pass, and may change the past.
func (s *reporting) stir() {
	r := s.r
	s.pass([]time.Duration{0, time.Millisecond, 300 * time.Millisecond, 4 * time.Second}[r.IntN(4)])
	now := s.plan.PeriodAt(s.now)
	recent := reports(s.plan, r, roster.Slot{Sensor: roster.SensorID(r.IntN(s.plan.Enrolled())), Period: now - roster.Period(r.IntN(2))})
	switch n := r.IntN(200); {
	case n < 60:
		upheaval{s.Ledger, r, now}.change()
	case n < 80: // a second version, in the page that is still filling
		s.Enter([]Verified{recent})
	case n < 90:
		recent.Witnessed, recent.HasReading = []report.Claim{recent.Claim(s.plan)}, false
		s.Enter([]Verified{recent})
	case n < 93:
		s.EnterCarried([]report.Digest{{Claim: recent.Claim(s.plan)}})
	case n < 95:
		s.drowned = append(s.drowned, recent.Sensor)
	case n >= 190 && len(s.drowned) > 0: // its band gets out, or it is no longer owed
		recent = reports(s.plan, r, roster.Slot{Sensor: s.drowned[r.IntN(len(s.drowned))], Period: recent.Period})
		if n < 198 {
			s.EnterCarried([]report.Digest{{Claim: recent.Claim(s.plan)}})
		} else {
			s.Obey(Order{Sensor: recent.Sensor, Verb: Retire, First: now})
		}
	case n < 97:
		s.Obey(Order{Sensor: recent.Sensor, Verb: Retire, First: now})
	case n < 98:
		s.Revoke(revision.Revocation{Sensor: recent.Sensor, First: now})
	}
}

// afresh calls ask with none of the rates and findings that queries have left, and then puts those back.
func (s *reporting) afresh(ask func()) {
	for i := range s.subregions {
		sub := &s.subregions[i]
		ratingsBefore, newestBefore := sub.ratings, sub.newest
		defer func() { sub.ratings, sub.newest = ratingsBefore, newestBefore }()
		sub.ratings, sub.newest = new([roster.Kinds]ratings), new([roster.Kinds]newest)
	}
	ask()
}

// difference shows where two values' JSON first differs.
func difference(got, want any) string {
	a, _ := json.Marshal(got)
	b, _ := json.Marshal(want)
	same := 0
	for same < min(len(a), len(b)) && a[same] == b[same] {
		same++
	}
	return fmt.Sprintf("got\n%.600s, not\n%.600s", a[max(0, same-300):], b[max(0, same-300):])
}

// likeReason returns other in place of a reason that means the same. Of several sensors that gave two versions, it may name any.
func likeReason(reason, other string) string {
	if strings.Contains(reason, "two versions") && strings.Contains(other, "two versions") {
		return other
	}
	return reason
}

func TestSummariesChangeNoSeries(t *testing.T) {
	rated := 0
	for seed := range uint64(3) {
		s := newReporting(t, 2, 40, 70*time.Minute)
		s.r = rand.New(rand.NewPCG(seed, 3))
		for step := range 300 {
			s.stir()
			q := s.query([]time.Duration{time.Hour, time.Hour, 10 * time.Minute, time.Duration(2+s.r.IntN(70)) * time.Minute}[s.r.IntN(4)])
			length := []time.Duration{time.Minute, time.Minute, 30 * time.Second, 7 * time.Minute}[s.r.IntN(4)]
			if s.r.IntN(4) == 0 {
				q.Values.Min = roster.Value(700 + s.r.IntN(400))
			}
			got := s.series(q, length)
			var fresh *api.Series
			s.afresh(func() { fresh = s.series(q, length) })
			// This filter leaves out no sensor, but has every page read. The last rate then ends at the watermark, and sealed rates go by their rows.
			q.Filter.Sensors = api.SensorSet{{0, 1000}}
			for i, paged := range s.series(q, length).Subregions {
				if len(s.subregion(i).Sealed) > 0 {
					for j := range paged.Steps {
						paged.Steps[j].Rate = fresh.Subregions[i].Steps[j].Rate
					}
				}
				for j := range paged.Steps {
					paged.Steps[j].Reason = likeReason(paged.Steps[j].Reason, got.Subregions[i].Steps[j].Reason)
				}
				if paged.Rate = fresh.Subregions[i].Rate; paged.Rate != nil {
					rated++
				}
				if !reflect.DeepEqual(got.Subregions[i], paged) {
					t.Fatalf("seed %d, step %d: %s", seed, step, difference(got.Subregions[i], paged))
				}
			}
		}
	}
	if rated < 1000 {
		t.Errorf("only %d trends had a rate", rated)
	}
}

func TestAPresentRateEndsWithinASecondOfTheWatermark(t *testing.T) {
	s := newReporting(t, 20, 200, 5*time.Minute)
	for range 20 {
		s.pass(137 * time.Millisecond)
		q := s.query(time.Hour)
		for _, trend := range s.series(q, time.Minute).Subregions {
			instant := s.instantBy(trend.Subregion, q.Watermark)
			// A filter makes a query work its rate out alone.
			alone := q
			alone.Subregions, alone.To, alone.Filter.Sensors = []int{trend.Subregion}, instant, api.SensorSet{{0, 10_000}}
			if want := s.series(alone, time.Minute).Subregions[0].Rate; instant > q.Watermark || instant <= q.Watermark.Add(-time.Second) || want == nil || !reflect.DeepEqual(trend.Rate, want) {
				t.Fatalf("subregion %d has %+v at the watermark %v, and %+v at %v", trend.Subregion, trend.Rate, q.Watermark, want, instant)
			}
		}
	}
}

func TestSummariesChangeNoOverview(t *testing.T) {
	s := newReporting(t, 2, 80, 70*time.Minute)
	for step := range 1500 {
		s.stir()
		q := s.query(time.Duration(1+s.r.IntN(1+s.r.IntN(70))) * time.Minute)
		q.Values.Min = []roster.Value{roster.MinValue, 801, 801, 851, 1001, roster.Value(700 + s.r.IntN(400))}[s.r.IntN(6)]
		q.CountUpTo = []roster.Time{q.To, q.Watermark, s.plan.PeriodStart(s.plan.PeriodAt(q.To)).Add(-time.Duration(s.r.IntN(3)) * time.Millisecond)}[s.r.IntN(3)]
		subregion := s.r.IntN(2)
		a := q.EmptyAnswer()
		got, _ := s.CountPart(a, q, subregion, sound, goOn)

		var want Matches
		listed, all := []api.Reading{}, q
		all.Filter.Sensors = api.SensorSet{{0, 1000}}
		whole := q.EmptyAnswer()
		s.AppendPart(whole, all, subregion, sound)
		for _, r := range whole.Readings {
			if value := roster.ValueOf(r.Value); r.Time <= q.CountUpTo.Stamp() {
				want.Add(Matches{1, value, value, r.Time})
			} else {
				listed = append(listed, r)
			}
		}
		whole.Subregions[0].Reason = likeReason(whole.Subregions[0].Reason, a.Subregions[0].Reason)
		if got != want || !reflect.DeepEqual(a.Readings, listed) || !reflect.DeepEqual(a.Subregions, whole.Subregions) || !reflect.DeepEqual(a.Gaps, whole.Gaps) {
			t.Fatalf("step %d: %+v and %+v, not %+v and %+v, for %+v", step, got, a.Subregions, want, whole.Subregions, q)
		}
	}
}

func TestSummariesChangeNoLatestReadingOrPlace(t *testing.T) {
	divided := 0
	for seed := range uint64(3) {
		s := newReporting(t, 3, 60, time.Minute)
		s.drowned = []roster.SensorID{1, 3, 5, 7} // whose last readings will expire
		s.pass(17 * time.Minute)
		s.r, s.lift = rand.New(rand.NewPCG(seed, 4)), 500
		for step := range 500 {
			s.stir()
			q := s.query(2 * time.Minute)
			q.Kind, q.Subregions = roster.Kind(s.r.IntN(4)/3), q.Subregions[s.r.IntN(4)/3:]
			q.Watermark = q.To.Add(-time.Duration(s.r.IntN(2)*s.r.IntN(16_000)) * time.Millisecond)
			wanted := query.Latest{ByPlace: s.r.IntN(2) == 0, Top: s.r.IntN(2) * 3}
			got := s.latest(q, wanted)
			var fresh *api.Latest
			s.afresh(func() { fresh = s.latest(q, wanted) })
			if !reflect.DeepEqual(got, fresh) {
				t.Fatalf("seed %d, step %d: %s", seed, step, difference(got, fresh))
			}
			// This filter leaves out no sensor, but has nothing shared. The rates then end at the watermark.
			q.Filter.Sensors = api.SensorSet{{0, 1000}}
			alone := s.latest(q, wanted)
			for i := range min(len(alone.Places), len(got.Places)) {
				alone.Places[i].Rate, alone.Places[i].Direction = got.Places[i].Rate, got.Places[i].Direction
			}
			for i := range alone.Subregions {
				alone.Subregions[i].Reason = likeReason(alone.Subregions[i].Reason, got.Subregions[i].Reason)
			}
			if !reflect.DeepEqual(got, alone) {
				t.Fatalf("seed %d, step %d: %s", seed, step, difference(got, alone))
			}
			if len(got.Places) > len(q.Subregions) {
				divided++
			}
		}
	}
	if divided < 100 {
		t.Errorf("only %d answers had a divided subregion", divided)
	}
}

// Readers leave summaries for each other while the writer changes what they rest on. None may outlive that.
func TestReadersSideBySideLeaveNoStaleSummary(t *testing.T) {
	s := newReporting(t, 2, 40, 18*time.Minute)
	askAll := func(q query.Query) []any {
		return []any{s.series(q, time.Minute), s.latest(q, query.Latest{ByPlace: true}), s.latest(q, query.Latest{Top: 3})}
	}
	for step := range 40 {
		q := s.query(15 * time.Minute)
		var readers sync.WaitGroup
		for range 3 {
			readers.Go(func() { askAll(q) })
		}
		for range 5 {
			s.stir()
		}
		readers.Wait()
		got := askAll(q)
		s.afresh(func() {
			if fresh := askAll(q); !reflect.DeepEqual(got, fresh) {
				t.Fatalf("step %d: %s", step, difference(got, fresh))
			}
		})
	}
}
