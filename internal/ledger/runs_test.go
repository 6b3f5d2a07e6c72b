package ledger_test

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
)

func TestACheckpointSavesOnlyWhatHasChangedOfABrokenTrack(t *testing.T) {
	const week = 7 * 2880
	a := newAccount(t)
	for p := roster.Period(0); p < week; p++ {
		a.enter(reading(a.id+1+roster.SensorID(p%3), p, 2, 900))
	}
	a.now = a.plan.PeriodStart(week)
	a.List(ledger.Arrived, 2, 0, week)
	store := a.counted()
	a.enter(reading(a.id+1, week, 2, 400), reading(a.id+1, 1000, 2, 400))
	if a.Checkpoint(a.now); store.written > 10_000 {
		t.Errorf("two readings write %d bytes", store.written)
	}
}

func TestBrokenTracksSurviveRestarts(t *testing.T) {
	const periods = 700
	a, dice := newAccount(t), rand.New(rand.NewPCG(1, 2))
	a.now = a.plan.PeriodStart(periods)
	gaps := func() []api.Gap {
		answer := new(api.Answer)
		q := query.Query{Kind: a.plan.Kind(a.id), Values: roster.AllValues, To: a.now, Watermark: a.now}
		a.AppendPart(answer, q, 2, ledger.Standing{Facts: availability.Sound()})
		return answer.Gaps
	}
	for i := range roster.Period(4 * periods) {
		p := dice.Int64N(int64(min(periods, i/2+5)))
		if a.enter(reading(a.id, roster.Period(p), 2, 400)); i%500 == 499 {
			a.Expire(a.plan.PeriodStart(i / 8))
		}
		if dice.IntN(8) == 0 {
			before := gaps()
			if a.restart(); !reflect.DeepEqual(before, gaps()) {
				t.Fatalf("after %d readings, a restart changes the gaps", i)
			}
		}
	}
}

// Release 0.4.0 saved whole tracks with their subregion, and no list of the carried pages.
func TestTheCheckpointOfAnEarlierReleaseOpensWhole(t *testing.T) {
	a := newAccount(t)
	for _, p := range []roster.Period{1, 4, 7} {
		a.enter(reading(a.id, p, 2, 400))
	}
	a.carry(reading(a.id, 5, 2, 900))
	want, key := a.about(a.id, 2), []byte{'D', 0, 2}
	a.Checkpoint(a.now)
	var saved map[string]any
	if err := codec.DecodeOwn(a.disk.Get(key), &saved); err != nil {
		t.Fatal(err)
	}
	tracks := saved["Tracks"].([]any)
	tracks[0] = slices.Concat(a.disk.Get([]byte{'Z', 0, 2, 0, 0, 0, 0, 0, 0, 0, 0}), tracks[0].([]byte))
	delete(saved, "Carried")
	a.disk.Write(disk.Change{Key: key, Value: codec.Encode(saved)}, disk.Change{Key: []byte{'Z'}, End: []byte{'Z' + 1}})
	a.Ledger = nil
	for range 3 {
		if a.restart(); !reflect.DeepEqual(a.about(a.id, 2), want) {
			t.Fatalf("the answer is %+v, and was %+v", a.about(a.id, 2), want)
		}
	}
}
