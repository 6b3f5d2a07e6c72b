package ledger_test

import (
	"reflect"
	"slices"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
)

func (a *account) at(id roster.SensorID, p roster.Period) roster.Time {
	return a.plan.TimeOf(roster.Slot{Sensor: id, Period: p})
}

func TestEachSlotInAWindowIsHeardOnce(t *testing.T) {
	a := accountOf(t, sealingPlan(t))
	kind, by, unplaced := a.plan.Kind(a.id), a.id+1, a.id+2
	placed := reading(a.id, 0, 2, 400)
	placed.X = 77
	a.enter(placed, a.digest(reading(a.id, 1, 2, 834), by), a.digest(reading(a.id, 1, 2, 934), by), a.digest(reading(by, 1, 2, 1), a.id),
		reading(a.id, 2, 2, 400), reading(a.id, 2, 2, 401), a.digest(reading(a.id, 2, 2, 834), by),
		a.digest(reading(unplaced, 1, 2, 834), by), reading(unplaced, 2, 2, 400))
	band, exact := a.plan.Scale(a.id).Range(a.plan.Scale(a.id).Band(834)), roster.Range{Min: 400, Max: 400}
	all := []danger.Reading{{Taken: a.at(a.id, 0), Sensor: a.id, Value: exact, X: 77, Placed: true},
		{Taken: a.at(a.id, 1), Sensor: a.id, Value: band, X: 77, Placed: true}, {Taken: a.at(unplaced, 1), Sensor: unplaced, Value: band},
		{Taken: a.at(a.id, 2), Sensor: a.id, Value: exact, Placed: true}, {Taken: a.at(unplaced, 2), Sensor: unplaced, Value: exact, Placed: true}}
	byTime := func(a, b danger.Reading) int { return int(a.Taken - b.Taken) }
	slices.SortFunc(all, byTime)
	for first := range all {
		for last := first; last < len(all); last++ {
			got := a.AppendHeard(nil, 2, kind, all[first].Taken, all[last].Taken)
			if slices.SortFunc(got, byTime); !slices.Equal(got, all[first+1:last+1]) {
				t.Errorf("after reading %d up to %d: %+v", first, last, got)
			}
		}
	}
	answer := new(api.Answer)
	a.AppendPart(answer, query.Query{Kind: kind, To: a.now, Watermark: a.now}, 2, ledger.Standing{})
	if got := a.SilentSlots(2, kind, 0, a.now); got == 0 || got != answer.Subregions[0].Silent {
		t.Errorf("%d slots are silent, but an answer has %+v", got, answer.Subregions)
	}
}

func TestAListenerIsToldEachNewVersionOfItsOwnSubregionsOnce(t *testing.T) {
	a := accountOf(t, sealingPlan(t))
	var told [][]query.News
	a.Listen(func(news []query.News) { told = append(told, slices.Clone(news)) })
	first, second := reading(a.id, 0, 2, 834), reading(a.id, 1, 2, 834)
	a.enter(first, reading(a.id, 2, 1, 834))
	a.enter(first)
	a.enter(a.digest(second, a.id+1))
	news := func(p roster.Period) []query.News {
		return []query.News{{Sensor: a.id, Subregion: 2, Kind: a.plan.Kind(a.id), Taken: a.at(a.id, p), Band: a.plan.Scale(a.id).Range(first.Claim(a.plan).Band)}}
	}
	delivered := news(0)
	delivered[0].Delivered, delivered[0].Value, delivered[0].KM = true, 834, a.plan.KM(2, first.X)
	if !reflect.DeepEqual(told, [][]query.News{delivered, news(1)}) {
		t.Errorf("it was told %+v", told)
	}
}

func TestTheWatermarkIsHeldOnlyByWantedGapsBetweenItAndTheWindowsEnd(t *testing.T) {
	a := accountOf(t, sealingPlan(t))
	a.enter(reading(a.id, 0, 2, 1), reading(a.id+2, 0, 2, 1), a.digest(reading(a.id+2, 1, 2, 1), a.id), reading(a.id+2, 2, 2, 1),
		reading(a.id, 1, 2, 1), a.digest(reading(a.id, 2, 2, 1), a.id+2), reading(a.id, 3, 2, 1))
	gap, limit := a.at(a.id, 2), a.at(a.id, 3)
	for _, tc := range []struct{ watermark, to, want roster.Time }{{a.plan.Start, limit, gap - 1}, {a.plan.Start, gap, gap - 1}, {a.plan.Start, gap - 1, limit}, {gap, limit, limit}} {
		q := query.Query{Kind: a.plan.Kind(a.id), Values: roster.AllValues, To: tc.to, Watermark: tc.watermark,
			Filter: query.Filter{Sensors: api.SensorSet{{int(a.id), int(a.id)}}}}
		if got := a.AccountedFor(&q, limit, 2); got != tc.want {
			t.Errorf("%+v: it moves to %v", tc, got)
		}
	}
}

func TestAProofIsGivenTheSegmentsOfItsWindowAndOfItsLeads(t *testing.T) {
	a := accountOf(t, sealingPlan(t))
	var readings, evidence []segment.ID
	for p := roster.Period(0); p < 10; p += 2 {
		a.enter(reading(a.id, p, 2, 1))
		for _, seg := range append(a.drafts(), &segment.Segment{Interval: segment.IntervalAt(a.plan, 2, p), Batches: []codec.Signed{{1}}}) {
			a.adopt(seg)
			if id, _ := seg.Sign(authority.Signer()); seg.Batches == nil {
				readings = append(readings, id)
			} else {
				evidence = append(evidence, id)
			}
		}
	}
	recalled := reading(a.id+2, 4, 2, 1)
	a.enter(a.digest(recalled, recalled.Sensor))
	q, span := query.Query{Kind: a.plan.Kind(a.id), From: a.plan.PeriodStart(3), To: a.plan.PeriodStart(4), Watermark: a.now}, roster.Span{First: 2, Last: 2}
	if _, refs := a.Basis(q, span); !slices.Contains(refs, ledger.Reference{Slot: recalled.Slot, Subregion: 2, Missing: true, Band: recalled.Claim(a.plan).Band}) {
		t.Errorf("nothing leads to a reading that only its sender's later reports tell of: %v", refs)
	}
	refs := []ledger.Reference{{Slot: roster.Slot{Period: 0}, Subregion: 2}, {Slot: roster.Slot{Period: 2}, Subregion: 2}}
	if ids, kept := a.SegmentsFor(q, span, refs, 2); !slices.Equal(ids, readings[:3]) || !slices.Equal(kept, evidence[1:4]) {
		t.Errorf("it is given %v and %v", ids, kept)
	}
}
