package kept

import (
	"crypto/ed25519"
	"errors"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
)

var signer = Signer{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}

const noon api.Time = 1_800_000_000_000

func orderAt(at api.Time) Order {
	a := api.Action{At: at, What: api.VerbAck, Subject: "danger-1-1", By: "dana", Comment: "patrol sent", RequestID: "ZK3V7Q2M5XW4HT6RJ2N7BDLFPA"}
	a.Kept = IDOf(a)
	return Order{Action: a, Query: (&api.Query{Kind: "pressure", Above: new(80.0), Subregions: []int{1}, From: at - 600_000, To: at}).Values().Encode()}
}

// flood is ten minutes of 100 sensors a subregion.
func flood(subregions int) *api.Answer {
	rng := rand.New(rand.NewPCG(1, 2))
	a := &api.Answer{Label: api.GapsExplained, Watermark: noon, Pending: []api.Pending{}, Readings: []api.Reading{},
		Gaps: []api.Gap{{Sensor: 1, Cause: api.Withheld, Band: &api.Band{new(0.0), nil}, Value: new(0.0)}}}
	for s := range subregions {
		a.Subregions = append(a.Subregions, api.Part{Subregion: s, Label: api.Complete, Delivered: 2000})
		sensors := rng.Perm(200)[:100]
		for i := range 2000 {
			a.Readings = append(a.Readings, api.Reading{Sensor: 200*s + sensors[i%100], Subregion: s, Time: noon + api.Time(300*i+sensors[i%100]),
				Value: float64(801+rng.IntN(500)) / 10, KM: float64(500*s+2*rng.IntN(250)) / 1000})
		}
	}
	return a
}

func TestAnAnswerThatFitsIsKeptExactly(t *testing.T) {
	for _, subregions := range []int{0, 1, 16} {
		r := signer.Answer(orderAt(noon), noon+5, flood(subregions))
		if a, err := r.Answer(); err != nil || r.Open().Kept.State != api.KeptWhole || !reflect.DeepEqual(a, flood(subregions)) {
			t.Errorf("%d subregions: %v, %v", subregions, r.Open().Kept, err)
		}
		if len(r.Head) > 600 {
			t.Errorf("storage would get %d bytes", len(r.Head))
		}
	}
}

func TestALargeAnswerKeepsItsGravestEntriesAndSaysSo(t *testing.T) {
	for extreme, q := range map[float64]api.Question{130: {Above: new(80.0)}, 80.1: {Below: new(200.0)}} {
		whole := flood(100)
		whole.Query = q
		r := signer.Answer(orderAt(noon), noon, whole)
		a, _ := r.Answer()
		extremes := func(a *api.Answer) []api.Reading {
			return slices.DeleteFunc(slices.Clone(a.Readings), func(r api.Reading) bool { return r.Value != extreme })
		}
		if k := r.Open().Kept; k.State != api.KeptCut || len(r.Body) > MaxSize || len(r.Body) < MaxSize/2 || k.Had.Readings != 200_000 ||
			*k.LeftOut != (api.EntryCounts{Readings: 200_000 - len(a.Readings)}) || !slices.Equal(extremes(a), extremes(whole)) {
			t.Errorf("%d bytes: %v", len(r.Body), k)
		}
	}
	tallied := flood(1)
	tallied.Tallies = []api.Tally{{Readings: 7}}
	if k := signer.Answer(orderAt(noon), noon, tallied).Open().Kept; k.State != api.KeptCut || k.LeftOut.Readings != 7 {
		t.Errorf("with rows that were only counted: %v", k)
	}
}

func TestALateAnswerIsNotKept(t *testing.T) {
	for _, taken := range []api.Time{noon + 10_001, noon - 10_001} {
		if r := signer.Answer(orderAt(noon), taken, flood(1)); r.Body != nil || r.Open().Kept.State != api.KeptFailed || r.Open().Kept.Label != "" {
			t.Errorf("%v: %+v", taken, r.Open().Kept)
		}
	}
}

// pull returns how many requests it took.
func pull(to, from Store) (requests int) {
	_ = to.Compare(func(prefixes []string) (Digests, error) {
		all := Digests{}
		for _, prefix := range prefixes {
			maps.Copy(all, from.Under(prefix))
		}
		requests++
		return all, nil
	}, func(ids []string) error {
		for _, id := range ids {
			r, _ := from.Get(id)
			to.Put(r)
		}
		requests++
		return nil
	})
	return requests
}

func TestStoresComeToHoldTheBestOfEachWhateverTheOrder(t *testing.T) {
	rng, standIn := rand.New(rand.NewPCG(3, 4)), Signer{Key: signer.Key, Control: 1}
	stores, best := []Store{{disk.NewMemory()}, {disk.NewMemory()}}, map[string]Record{}
	for range 500 {
		o := orderAt(noon + api.Time(rng.Int64N(1<<(20+rng.IntN(19)))))
		own, other := signer.Answer(o, o.Action.At, flood(0)), standIn.Answer(o, o.Action.At+1, &api.Answer{})
		worstFirst := []Record{signer.Failure(o, noon, errors.New("busy")), {Head: other.Head}, {Head: own.Head}, other, own}[:1+rng.IntN(5)]
		best[o.Action.Kept] = worstFirst[len(worstFirst)-1]
		for _, i := range rng.Perm(len(worstFirst)) {
			stores[rng.IntN(2)].Put(worstFirst[i])
		}
	}
	pull(stores[0], stores[1])
	pull(stores[1], stores[0])
	for id, want := range best {
		for i, s := range stores {
			if got, _ := s.Get(id); !reflect.DeepEqual(got, want) {
				t.Fatalf("store %d has %v, and not %v", i, s.Describe(id), want.Open().Kept)
			}
		}
	}
	if requests := pull(stores[0], stores[1]); requests != 1 {
		t.Errorf("level stores took %d requests to compare", requests)
	}
	stores[1].Put(signer.Answer(orderAt(noon-1), noon, flood(0)))
	if requests := pull(stores[0], stores[1]); requests != 7 || stores[0].Describe(orderAt(noon-1).Action.Kept).State != api.KeptWhole {
		t.Errorf("one difference took %d requests", requests)
	}
}

func BenchmarkAnswer(b *testing.B) {
	for name, a := range map[string]*api.Answer{"1": flood(1), "16": flood(16), "200": flood(200)} {
		b.Run(name, func(b *testing.B) {
			var r Record
			for b.Loop() {
				r = signer.Answer(orderAt(noon), noon, a)
			}
			kept, _ := r.Answer()
			b.ReportMetric(float64(len(r.Body)), "B")
			b.ReportMetric(float64(len(r.Head)), "B-head")
			b.ReportMetric(float64(len(kept.Readings)), "readings")
		})
	}
}
