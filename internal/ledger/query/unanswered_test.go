package query

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/sheet"
	"example.com/levee/internal/proto/roster"
)

// A list that grew with the silence would make each piece of news, and each round, dearer than the last.
func TestTheNewsOfAShardThatDoesNotAnswerAddsUpAndIsNotKeptInAList(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		config := roster.DefaultConfig(roster.Time(time.Hour), 2)
		config.ShardSize, config.Length = 1, rapid.SampledFrom([]float64{25.6, 100, 256, 500}).Draw(t, "length")
		plan, err := roster.NewPlan(config)
		if err != nil {
			t.Fatal(err)
		}
		feed, now := Feed{Choice: &sheet.Choice{Plan: plan, Values: roster.AllValues}}, plan.Start.Add(time.Hour).Stamp()
		const window = api.Time(100_000)
		var sum api.Answer
		var sent []api.Reading
		apply := func(e api.Event) {
			if err := sum.Apply(e); err != nil {
				t.Fatal(err)
			}
		}
		round := func() (*api.Change, *api.Labeling) {
			a := &api.Answer{From: now - window, To: now, Watermark: now - 5000, Subregions: []api.Part{{Label: api.Complete}}}
			ShardSplit{Shard: 1, Subregions: []int{1}}.Merge(a, nil, "")
			return feed.Confirm(feed.Begin(), a)
		}
		round()
		apply(api.Event{Answer: feed.Snapshot().Answer()})
		for range 20 {
			now += api.Time(rapid.IntRange(1, 20_000).Draw(t, "step"))
			for range rapid.IntRange(0, 5).Draw(t, "rows") {
				r := api.Reading{Subregion: 1, Sensor: rapid.IntRange(200, 202).Draw(t, "sensor"), Time: now - api.Time(rapid.IntRange(0, 60_000).Draw(t, "age")),
					Value: roster.Value(rapid.IntRange(-50, 2000).Draw(t, "value")).Float(), KM: plan.KM(1, rapid.Uint8().Draw(t, "x"))}
				if change := feed.Hear(api.Entries{Readings: []api.Reading{r}}); change != nil {
					apply(api.Event{Change: change})
					sent = append(sent, r)
				}
			}
			change, label := round()
			if change != nil {
				if len(change.Readings) > 0 {
					t.Fatalf("%+v are sent again", change.Readings)
				}
				apply(api.Event{Change: change})
			}
			apply(api.Event{Label: label})
			sent = slices.DeleteFunc(sent, func(r api.Reading) bool { return r.Time <= now-window })
			slices.SortFunc(sent, api.Reading.Compare)
			if !slices.Equal(sum.Readings, sent) || len(feed.Head().Readings) > 0 {
				t.Fatalf("the reader has %+v of %+v, and %d are listed", sum.Readings, sent, len(feed.Head().Readings))
			}
		}
	})
}
