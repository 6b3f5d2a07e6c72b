package api_test

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"example.com/levee/api"
)

func TestTheWorseOfTwoLabels(t *testing.T) {
	labels := []api.Label{api.Complete, api.GapsExplained, api.Suspect, api.Unavailable}
	for i, a := range labels {
		for j, b := range labels {
			if got := a.Worse(b); got != labels[max(i, j)] {
				t.Errorf("of %s and %s it is %s", a, b, got)
			}
		}
	}
}

func TestOnlyAWindowThatBeginsBeforeTheNetworkHasACaveat(t *testing.T) {
	if (&api.Answer{From: 9, Started: 10}).Caveat() != "" || (&api.Answer{From: 8, Started: 10}).Caveat() == "" {
		t.Error("the edge is not the millisecond before the start")
	}
}

func added(t *testing.T, events ...api.Event) *api.Answer {
	t.Helper()
	sum := new(api.Answer)
	for _, e := range events {
		if err := sum.Apply(e); err != nil {
			t.Fatal(err)
		}
	}
	return sum
}

// The entries are all of one slot, and differ only in what a server leaves unordered.
func TestAChangeIsJustWhatTwoAnswersDoNotShare(t *testing.T) {
	low, high := api.Band{nil, new(5.0)}, api.Band{new(5.0), nil}
	all := api.Entries{
		Gaps:     []api.Gap{{}, {Band: &low}, {Band: &high}, {Band: &high, Value: new(7.0)}},
		Pending:  []api.Pending{{Band: low}, {Band: high}},
		Readings: []api.Reading{{Value: 1}, {Value: 2}, {Value: 2, KM: 1}},
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var given, sums [2]*api.Answer
		for i := range given {
			given[i] = &api.Answer{Subregions: []api.Part{{}}, Gaps: someOf(random, all.Gaps), Pending: someOf(random, all.Pending), Readings: someOf(random, all.Readings)}
			sums[i] = added(t, api.Event{Answer: given[i]})
		}
		gaps, change := slices.Clone(given[0].Gaps), sums[0].ChangeTo(sums[1])
		got := added(t, api.Event{Answer: given[0]}, api.Event{}, api.Event{Change: &change})
		want := unshared(given[0].Gaps, given[1].Gaps) + unshared(given[0].Pending, given[1].Pending) + unshared(given[0].Readings, given[1].Readings)
		if !reflect.DeepEqual(got, sums[1]) || change.Len()+change.Gone.Len() != want || !slices.Equal(gaps, given[0].Gaps) {
			t.Fatalf("%+v and %+v add up to %+v, not %+v", given[0], change, got, sums[1])
		}
	}
}

func someOf[T any](random *rand.Rand, all []T) []T {
	some := []T{}
	for _, i := range random.Perm(len(all))[:random.IntN(len(all)+1)] {
		some = append(some, all[i])
	}
	return some
}

func unshared[T comparable](a, b []T) int {
	return len(slices.DeleteFunc(slices.Concat(a, b), func(x T) bool { return slices.Contains(a, x) && slices.Contains(b, x) }))
}

func TestAnEventThatDoesNotFitIsAnError(t *testing.T) {
	if new(api.Answer).Apply(api.Event{Label: new(api.Labeling)}) == nil {
		t.Error("a label may come first")
	}
	rows := func(times ...api.Time) (e api.Entries) {
		for _, at := range times {
			e.Readings = append(e.Readings, api.Reading{Time: at})
		}
		return e
	}
	first := api.Event{Answer: &api.Answer{Subregions: []api.Part{{}}, Readings: rows(5).Readings}}
	for name, e := range map[string]api.Event{
		"a row that never stood": {Change: &api.Change{Gone: rows(4)}},
		"one that stands":        {Change: &api.Change{Entries: rows(5)}},
		"one twice":              {Change: &api.Change{Entries: rows(6, 6)}},
		"two out of order":       {Change: &api.Change{Entries: rows(7, 6)}},
		"an unknown part":        {Label: &api.Labeling{Subregions: []api.Part{{Subregion: 1, Label: api.Unavailable}}}},
	} {
		if added(t, first).Apply(e) == nil {
			t.Errorf("%s is taken", name)
		}
	}
	if sum := added(t, first, api.Event{Label: &api.Labeling{Totals: &api.Totals{Silent: 3}}}); sum.Totals.Silent != 3 {
		t.Errorf("the totals are %+v", sum.Totals)
	}
}

func TestOnlyItsOwnReadingReplacesAPendingEntry(t *testing.T) {
	entry := api.Pending{Band: api.Band{new(5.0), new(10.0)}}
	open := api.Pending{Band: api.Band{new(5.0), nil}}
	for i, tc := range []struct {
		pending  api.Pending
		reading  api.Reading
		replaces bool
	}{
		{entry, api.Reading{Value: 10}, true}, {open, api.Reading{Value: 99}, true},
		{entry, api.Reading{Value: 5}, false}, {entry, api.Reading{Value: 10.1}, false},
		{entry, api.Reading{Value: 7, Sensor: 1}, false}, {entry, api.Reading{Value: 7, Subregion: 1}, false}, {entry, api.Reading{Value: 7, Time: 1}, false},
	} {
		pending, readings := []api.Pending{tc.pending}, []api.Reading{tc.reading}
		later := (&api.Answer{Pending: pending}).ChangeFor(api.Entries{Readings: readings})
		earlier := (&api.Answer{Readings: readings}).ChangeFor(api.Entries{Pending: pending})
		together := new(api.Answer).ChangeFor(api.Entries{Pending: pending, Readings: readings})
		if (len(later.Gone.Pending) == 1) != tc.replaces || (len(earlier.Pending) == 0) != tc.replaces || (len(together.Pending) == 0) != tc.replaces {
			t.Errorf("case %d: %+v, %+v and %+v", i, later, earlier, together)
		}
	}
}

func TestAStreamsAnswerSaysWhenASubregionBeganUntilItsWindowHasPassedThat(t *testing.T) {
	var a api.Answer
	for _, e := range []api.Event{{Answer: &api.Answer{From: 10, Subregions: []api.Part{{Subregion: 3, Started: 50}}}}, {Label: &api.Labeling{From: 20}}} {
		if err := a.Apply(e); err != nil || !strings.HasPrefix(a.Caveat(), "subregion 3 began at") {
			t.Errorf("%+v, %v", a, err)
		}
	}
	if err := a.Apply(api.Event{Label: &api.Labeling{From: 50}}); err != nil || a.Caveat() != "" {
		t.Errorf("%+v, %v", a, err)
	}
}
