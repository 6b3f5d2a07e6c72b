package ledger

import (
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// standingOf has subregion 2 unavailable.
func standingOf(s int) Standing {
	if s == 2 {
		return Standing{Overdue: roster.Time(10 * time.Minute)}
	}
	return Standing{Facts: availability.Sound()}
}

// appendAll does as a server does, and returns the most parts that were read in one go.
func appendAll(l *Ledger, a *api.Answer, shared *excerpt.List, q query.Query) (most int) {
	for left := q.Subregions; len(left) > 0; {
		added := l.AppendRecent(a, shared, &q, left, func(i int, s *Standing) { *s = standingOf(left[i]) })
		if added == 0 {
			_ = l.AppendLongPart(a, shared, q, left[0], standingOf(left[0]), func() error { return nil })
		}
		left, most = left[max(1, added):], max(most, added)
	}
	return most
}

func TestPartsThatAreReadTogetherAreAsEachAlone(t *testing.T) {
	const periods, sensors, subregions = 40, 6, 4
	together, besideBorder, labels := 0, 0, map[api.Label]int{}
	for seed := range uint64(20) {
		r := rand.New(rand.NewPCG(seed, 2))
		l := filled(t, r, subregions, sensors, periods-5, 0.01)
		anySlot := func() roster.Slot {
			return roster.Slot{Sensor: roster.SensorID(r.IntN(subregions * sensors)), Period: roster.Period(r.IntN(periods))}
		}
		instant := func() roster.Time { return l.plan.TimeOf(anySlot()).Add(time.Duration(r.IntN(3)-1) * time.Millisecond) }
		for step := range 300 {
			switch heard := reports(l.plan, r, anySlot()); r.IntN(100) {
			case 0, 1, 2:
				l.Enter([]Verified{heard})
			case 3:
				l.Withhold(&heard.Header, signedlog.Head{})
			case 4, 5:
				l.EnterCarried([]report.Digest{{Claim: heard.Claim(l.plan)}})
			case 6:
				l.Obey(Order{Sensor: heard.Sensor, Verb: Retire, At: l.plan.PeriodStart(periods - 4), First: periods - 4})
			case 7:
				l.Expire(l.plan.PeriodStart(roster.Period(step / 200)))
			}
			from, to := instant(), instant()
			q := query.Query{Kind: roster.Kind(r.IntN(2)), Values: roster.Range{Min: roster.Value(500 + r.IntN(200)), Max: roster.MaxValue},
				Subregions: api.Span(0, subregions-1), From: min(from, to), To: max(from, to), Watermark: max(instant(), instant()), AllGaps: r.IntN(4) == 0}
			got, want, shared := q.EmptyAnswer(), q.EmptyAnswer(), &excerpt.List{TakesSilences: r.IntN(2) == 0}
			if r.IntN(4) == 0 {
				shared = nil
			}
			together += appendAll(l, got, shared, q) / subregions
			shared.MoveAllTo(got)
			bordered := q
			bordered.Bordering = []int{step % subregions}
			inOneGo, apart := q.EmptyAnswer(), q.EmptyAnswer()
			besideBorder = max(besideBorder, appendAll(l, inOneGo, nil, bordered))
			for s := range subregions {
				l.AppendPart(apart, bordered, s, standingOf(s))
			}
			if !reflect.DeepEqual(inOneGo, apart) {
				t.Fatalf("seed %d, step %d, with a border: got\n%+v, not\n%+v", seed, step, inOneGo, apart)
			}
			q.Filter.Sensors = api.SensorSet{{0, 1000}} // so that the pages themselves are read
			for s := range subregions {
				l.AppendPart(want, q, s, standingOf(s))
				labels[want.Subregions[s].Label]++
				if g, w := &got.Subregions[s], &want.Subregions[s]; strings.HasPrefix(g.Reason, "sensor") && strings.HasPrefix(w.Reason, "sensor") {
					g.Reason = w.Reason // any of those that gave two versions may be named
				}
			}
			if !reflect.DeepEqual(got, want) {
				t.Fatalf("seed %d, step %d: got\n%+v, not\n%+v", seed, step, got, want)
			}
		}
	}
	if besideBorder != subregions-1 {
		t.Errorf("beside a bordering part, at most %d were read in one go", besideBorder)
	}
	if together < 2000 || len(labels) != 4 {
		t.Errorf("%d answers were read in one go, with the labels %v", together, labels)
	}
}
