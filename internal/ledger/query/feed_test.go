package query

import (
	"cmp"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"example.com/levee/api"
)

const window = 20

// levee is a ledger of one sensor a subregion, in which each slot is silent, then perhaps witnessed, then delivered.
type levee struct {
	now       api.Time
	witnessed map[slot]bool
	delivered map[slot]bool
}

type slot struct {
	subregion int
	time      api.Time
}

var band = api.Band{new(80.0), new(90.0)}

func (s slot) reading() api.Reading {
	return api.Reading{Sensor: s.subregion, Subregion: s.subregion, Time: s.time, Value: 85}
}

func (s slot) pending() api.Pending {
	return api.Pending{Sensor: s.subregion, Subregion: s.subregion, Time: s.time, Band: band}
}

func (l *levee) answer(to, watermark api.Time) *api.Answer {
	a := &api.Answer{Label: api.Complete, From: to - window, To: to, Watermark: watermark}
	for subregion := range 2 {
		part := api.Part{Subregion: subregion, Label: api.Complete}
		for t := a.From + 1; t <= a.To; t++ {
			switch s := (slot{subregion, t}); {
			case l.delivered[s]:
				a.Readings = append(a.Readings, s.reading())
			case l.witnessed[s] && t > watermark:
				a.Pending = append(a.Pending, s.pending())
			case l.witnessed[s]:
				a.Gaps = append(a.Gaps, api.Gap{Sensor: subregion, Subregion: subregion, From: t, To: t, Band: &band, Witnesses: int(l.now / 8)})
				part.Label, a.Label = api.GapsExplained, api.GapsExplained
			}
		}
		a.Subregions = append(a.Subregions, part)
	}
	return a
}

// Rounds overlap and end in any order, while news overtakes them. A reader who
// adds up the events must still have, at each label, that round's answer up to
// its watermark, and beyond it all that was pushed.
func TestEventsAddUpToEachRoundsAnswer(t *testing.T) {
	type flight struct {
		round  Round
		asked  api.Time
		answer *api.Answer
	}
	rapid.Check(t, func(t *rapid.T) {
		l := &levee{now: 100, witnessed: map[slot]bool{}, delivered: map[slot]bool{}}
		var feed Feed
		var sum api.Answer
		var flights []*flight
		apply := func(e api.Event) {
			if err := sum.Apply(e); err != nil {
				t.Fatal(err)
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"time passes": func(*rapid.T) { l.now++ },
			"begin":       func(*rapid.T) { flights = append(flights, &flight{round: feed.Begin(), asked: l.now}) },
			"news": func(t *rapid.T) {
				s := slot{rapid.IntRange(0, 1).Draw(t, "subregion"), l.now - api.Time(rapid.IntRange(0, 8).Draw(t, "age"))}
				news := api.Entries{Pending: []api.Pending{s.pending()}}
				l.witnessed[s] = true
				if l.delivered[s] || rapid.Bool().Draw(t, "delivered") {
					l.delivered[s], news = true, api.Entries{Readings: []api.Reading{s.reading()}}
				}
				if change := feed.Hear(news); change != nil {
					apply(api.Event{Change: change})
				}
				if sum.Subregions != nil && l.delivered[s] && !slices.Contains(sum.Readings, s.reading()) {
					t.Fatalf("%v was not pushed", s)
				}
			},
			"a round moves on": func(t *rapid.T) {
				if len(flights) == 0 {
					t.Skip()
				}
				i := rapid.IntRange(0, len(flights)-1).Draw(t, "which")
				f := flights[i]
				if f.answer == nil {
					f.answer = l.answer(f.asked, f.asked-api.Time(rapid.IntRange(1, 6).Draw(t, "lag")))
					return
				}
				flights = slices.Delete(flights, i, i+1)
				change, label := feed.Confirm(f.round, f.answer)
				switch {
				case label == nil:
					return
				case sum.Subregions == nil:
					apply(api.Event{Answer: feed.Snapshot().Answer()})
				case change != nil:
					apply(api.Event{Change: change})
				}
				apply(api.Event{Label: label})
				requireSum(t, &sum, f.answer, l.answer(l.now, label.Watermark))
				if label.Asked != f.asked {
					t.Fatalf("the label is for %v, not %v", label.Asked, f.asked)
				}
			},
		})
	})
}

// requireSum holds a sum to a round's answer up to the watermark, and to the latest one beyond it.
func requireSum(t *rapid.T, sum, round, latest *api.Answer) {
	want := slices.Concat(
		slices.DeleteFunc(slices.Clone(round.Readings), func(r api.Reading) bool { return r.Time > round.Watermark }),
		slices.DeleteFunc(latest.Readings, func(r api.Reading) bool { return r.Time <= round.Watermark }))
	slices.SortStableFunc(want, func(a, b api.Reading) int { return cmp.Compare(a.Subregion, b.Subregion) })
	if latest.From <= round.Watermark && (!slices.Equal(sum.Readings, want) || !same(sum.Pending, latest.Pending)) {
		t.Fatalf("the sum has %v and %v pending, not %v and %v", sum.Readings, sum.Pending, want, latest.Pending)
	}
	if !same(sum.Gaps, round.Gaps) || !same(sum.Subregions, round.Subregions) || sum.Label != round.Label || sum.Watermark != round.Watermark {
		t.Fatalf("the sum is %+v, but the answer was %+v", sum, round)
	}
	if slices.ContainsFunc(sum.Readings, func(r api.Reading) bool { return r.Time <= sum.From || r.Time > sum.To }) {
		t.Fatalf("a row is outside the window: %+v", sum)
	}
}

func same[T any](a, b []T) bool { return len(a)+len(b) == 0 || reflect.DeepEqual(a, b) }

func TestALabelShowsRetiredSensorsOfCompleteParts(t *testing.T) {
	var feed Feed
	a := &api.Answer{Label: api.Complete, Subregions: []api.Part{{Subregion: 3, Label: api.Complete, Retired: 2}, {Subregion: 4, Label: api.Complete}}}
	_, label := feed.Confirm(feed.Begin(), a)
	if len(label.Subregions) > 0 || !reflect.DeepEqual(label.Retired, map[int]int{3: 2}) {
		t.Errorf("the label is %+v", label)
	}
}

// A captured sensor gives one value from two places, and the ledger has a row for each.
func TestVersionsThatDifferOnlyInPlaceBreakNoStream(t *testing.T) {
	here, there := slot{0, 5}.reading(), slot{0, 5}.reading()
	there.KM = 0.1
	answer := func(readings ...api.Reading) *api.Answer {
		return &api.Answer{To: window, Subregions: []api.Part{{}}, Readings: readings}
	}
	for name, next := range map[string]func(*Feed) *api.Change{
		"as news": func(f *Feed) *api.Change { return f.Hear(api.Entries{Readings: []api.Reading{here, there}}) },
		"in a round": func(f *Feed) *api.Change {
			change, _ := f.Confirm(f.Begin(), answer(here, there))
			return change
		},
	} {
		var feed Feed
		var sum api.Answer
		feed.Confirm(feed.Begin(), answer())
		err := cmp.Or(sum.Apply(api.Event{Answer: feed.Snapshot().Answer()}), sum.Apply(api.Event{Change: next(&feed)}))
		if err != nil || !slices.Equal(sum.Readings, []api.Reading{here, there}) {
			t.Errorf("%s: the reader has %v: %v", name, sum.Readings, err)
		}
	}
}

// A slow process fixes a round's watermark well after its window. News then stretches that window over slots which the answer never looked at.
func TestALabelVouchesForNothingBeyondTheWindowThatWasAsked(t *testing.T) {
	unseen, pushed, later := slot{0, 101}, slot{1, 102}, slot{1, 105}
	l := &levee{witnessed: map[slot]bool{unseen: true}}
	var feed Feed
	round := feed.Begin()
	feed.Hear(api.Entries{Readings: []api.Reading{pushed.reading(), later.reading()}})
	_, label := feed.Confirm(round, l.answer(100, 103))
	if vouched := min(label.To, label.Watermark); label.Label != api.Complete || vouched != 100 {
		t.Errorf("the label is %v up to %d, but the answer was complete up to 100", label.Label, vouched)
	}
	if rows := feed.Snapshot().Answer().Readings; len(rows) != 2 {
		t.Errorf("a row that contradicts no count was taken back, which leaves %v", rows)
	}
}
