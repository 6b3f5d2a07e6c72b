package query

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/sheet"
	"example.com/levee/internal/proto/roster"
)

// BenchmarkALabelOfAFlood is the work of a process that merges other shards' rounds, for ten minutes of 95 alarming sensors a
// subregion: it names what it holds, restores the reply, and finds the change. The shards' own work is not timed.
func BenchmarkALabelOfAFlood(b *testing.B) {
	for _, subregions := range []int{16, 200, 1600} {
		b.Run(fmt.Sprint(subregions, " subregions"), func(b *testing.B) {
			plan, err := roster.NewPlan(roster.DefaultConfig(0, subregions))
			if err != nil {
				b.Fatal(err)
			}
			flood := flood{plan: plan, whole: map[[2]int]sheet.Sheet{}}
			feed, now := Feed{Choice: &sheet.Choice{Plan: plan, Values: roster.AllValues}}, roster.Time(time.Hour)
			feed.Confirm(feed.Begin(), flood.at(now))
			for b.Loop() {
				held := feed.Sheets()
				marks := sheet.MarksOf(held)
				b.StopTimer()
				now = now.Add(AskEvery)
				a := flood.at(now)
				a.Sheets = sheet.Abridge(a.Sheets, marks)
				b.StartTimer()
				if a.Sheets, err = sheet.Restore(a.Sheets, held); err != nil {
					b.Fatal(err)
				}
				if change, _ := feed.Confirm(feed.Begin(), a); change.Len() < subregions || change.Gone.Len() < subregions {
					b.Fatalf("%d rows came and %d went", change.Len(), change.Gone.Len())
				}
			}
		})
	}
}

type flood struct {
	plan *roster.Plan
	// whole has the sheets of the periods that have ended.
	whole map[[2]int]sheet.Sheet
}

func (f *flood) at(now roster.Time) *api.Answer {
	from := now.Add(-10 * time.Minute)
	a := &api.Answer{Label: api.Complete, From: from.Stamp(), To: now.Stamp(), Watermark: now.Stamp()}
	for s := range f.plan.Subregions() {
		a.Subregions = append(a.Subregions, api.Part{Subregion: s, Label: api.Complete})
		for p := f.plan.PeriodAt(from); p <= f.plan.PeriodAt(now); p++ {
			a.Sheets = append(a.Sheets, f.sheetAt(s, p, now))
		}
	}
	return a
}

func (f *flood) sheetAt(s int, p roster.Period, now roster.Time) sheet.Sheet {
	const sensors = 95
	if whole, found := f.whole[[2]int{s, int(p)}]; found {
		return whole
	}
	var rows []sheet.Row
	for i := int64(0); i < sensors && i*315 <= now.Sub(f.plan.PeriodStart(p)).Milliseconds(); i++ {
		rows = append(rows, sheet.RowOf(i*315, roster.SensorID(i), 900, 0))
	}
	made := sheet.New(s, p, slices.Clip(rows))
	if len(rows) == sensors {
		f.whole[[2]int{s, int(p)}] = made
	}
	return made
}

// BenchmarkALabelWhileFloodedShardsGiveOnlyNews is half a second of a national feed: the news of nine flooded shards, and a round that none of them answers.
func BenchmarkALabelWhileFloodedShardsGiveOnlyNews(b *testing.B) {
	const subregions, rowsEach = 1800, 2
	plan, err := roster.NewPlan(roster.DefaultConfig(0, subregions))
	if err != nil {
		b.Fatal(err)
	}
	flood := flood{plan: plan, whole: map[[2]int]sheet.Sheet{}}
	feed, now := Feed{Choice: &sheet.Choice{Plan: plan, Values: roster.AllValues}}, roster.Time(time.Hour)
	feed.Confirm(feed.Begin(), flood.at(now))
	for b.Loop() {
		now = now.Add(AskEvery)
		a := &api.Answer{From: now.Add(-10 * time.Minute).Stamp(), To: now.Stamp(), Watermark: now.Stamp()}
		for _, share := range Split(plan, api.Span(0, subregions-1)) {
			for some := range slices.Chunk(share.Subregions, 10) {
				var news api.Entries
				for i := range rowsEach * len(some) {
					s := some[i/rowsEach]
					news.Readings = append(news.Readings, api.Reading{Sensor: i, Subregion: s, Time: now.Stamp(), Value: 90, KM: plan.KM(s, 0)})
				}
				feed.Hear(news)
			}
			share.Merge(a, nil, "")
		}
		feed.Confirm(feed.Begin(), a)
	}
}

// BenchmarkARelayBeginsAgain is a national feed's work when a relay's first answer brings ten minutes of 100 subregions that have no link, with two rounds under way.
func BenchmarkARelayBeginsAgain(b *testing.B) {
	const subregions, unlinked = 1800, 100
	plan, err := roster.NewPlan(roster.DefaultConfig(0, subregions))
	if err != nil {
		b.Fatal(err)
	}
	flood := flood{plan: plan, whole: map[[2]int]sheet.Sheet{}}
	feed, a := Feed{Choice: &sheet.Choice{Plan: plan, Values: roster.AllValues}}, flood.at(roster.Time(time.Hour))
	feed.Confirm(feed.Begin(), a)
	var news api.Entries
	for r := range feed.Snapshot().Rows() {
		if r.Subregion < unlinked {
			news.Readings = append(news.Readings, r)
		}
	}
	for b.Loop() {
		first, second := feed.Begin(), feed.Begin()
		feed.Hear(news)
		feed.Confirm(first, a)
		feed.Confirm(second, a)
	}
	b.ReportMetric(float64(news.Len()), "rows")
}
