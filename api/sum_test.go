package api_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/levee/api"
)

func TestASumHasWhatAnAnswerAddsUpTo(t *testing.T) {
	random, parts := rand.New(rand.NewPCG(3, 4)), []api.Part{{Subregion: 2}, {Subregion: 5}, {Subregion: 6}}
	var all []api.Reading
	for i := range 36 {
		all = append(all, api.Reading{Subregion: parts[i%3].Subregion, Time: api.Time(i / 6), Value: float64(i)})
	}
	draw := func() api.Event {
		return api.Event{Answer: &api.Answer{Subregions: parts, Readings: someOf(random, all), Gaps: someOf(random, []api.Gap{{Subregion: 2}, {Subregion: 5}})}}
	}
	var sum api.Sum
	var want *api.Answer
	for step := range 500 {
		e := draw()
		next := added(t, e)
		if step%50 > 0 {
			e = api.Event{Change: new(want.ChangeTo(next))}
		}
		want = next
		err := sum.Apply(e)
		got := sum.Answer()
		ofOne := slices.DeleteFunc(slices.Clone(want.Readings), func(r api.Reading) bool { return r.Subregion != 5 })
		if err != nil || !slices.Equal(got.Readings, want.Readings) || !slices.Equal(got.Gaps, want.Gaps) || !slices.Equal(sum.ReadingsOf(5), ofOne) {
			t.Fatalf("after %+v it has %+v, not %+v: %v", e, got, want, err)
		}
	}
}

func TestASumRefusesAChangeThatDoesNotFit(t *testing.T) {
	standing := api.Entries{Readings: []api.Reading{{Subregion: 2, Time: 1}}}
	for name, c := range map[string]api.Change{
		"a reading that stands":       {Entries: standing},
		"one that never came is gone": {Gone: api.Entries{Readings: []api.Reading{{Subregion: 2}}}},
		"one is of another subregion": {Entries: api.Entries{Readings: []api.Reading{{Subregion: 3}}}},
	} {
		var sum api.Sum
		if sum.Apply(api.Event{Change: &c}) == nil {
			t.Errorf("%s: it is taken before any answer", name)
		}
		if sum.Apply(api.Event{Answer: &api.Answer{Subregions: []api.Part{{Subregion: 2}}, Readings: standing.Readings}}) != nil || sum.Apply(api.Event{Change: &c}) == nil {
			t.Errorf("%s: it is taken", name)
		}
	}
}

// BenchmarkAFloodedStream applies a fortieth of a second of a flooded shard to its ten minutes: 16 rows come, and 16 go.
func BenchmarkAFloodedStream(b *testing.B) {
	const subregions, each, step = 200, 1900, 16
	row := func(i int) api.Reading {
		return api.Reading{Subregion: i * 37 % subregions, Time: api.Time(i), Value: 90}
	}
	rows := func(first, n int) (some []api.Reading) {
		for i := range n {
			some = append(some, row(first+i))
		}
		slices.SortFunc(some, api.Reading.Compare)
		return some
	}
	a := &api.Answer{Readings: rows(0, subregions*each)}
	for s := range subregions {
		a.Subregions = append(a.Subregions, api.Part{Subregion: s})
	}
	for name, apply := range map[string]func(api.Event) error{"Answer": new(api.Answer).Apply, "Sum": new(api.Sum).Apply} {
		b.Run(name, func(b *testing.B) {
			err := apply(api.Event{Answer: a})
			for first := 0; b.Loop() && err == nil; first += step {
				err = apply(api.Event{Change: &api.Change{Entries: api.Entries{Readings: rows(first+subregions*each, step)}, Gone: api.Entries{Readings: rows(first, step)}}})
			}
			if err != nil {
				b.Fatal(err)
			}
		})
	}
}
