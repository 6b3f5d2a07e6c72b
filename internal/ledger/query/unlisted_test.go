package query

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/ledger/sheet"
	"example.com/levee/internal/proto/roster"
)

// drawShare makes up a shard's answer, in which a few sensors of each home have slots of every fate wherever they can be.
// Each of a part's seeds gives at most one entry. If inSheets, a part with many has its silent and carried slots in sheets.
func drawShare(plan *roster.Plan, q Query, seeds map[int][]uint64, inSheets bool) *api.Answer {
	a, bands := q.EmptyAnswer(), BandsOf(plan.Scale(0)) // all its sensors are of that kind
	for _, s := range q.Subregions {
		part, first := api.Part{Subregion: s, Label: api.Complete, Delivered: 100}, len(a.Gaps)
		table := excerpt.Silences{Subregion: s, Bands: bands}
		taken := map[roster.Slot]bool{}
		for _, seed := range seeds[s] {
			r := rand.New(rand.NewPCG(seed, 1))
			around := plan.Around(s)
			id, period := plan.Members(around.First + r.IntN(around.Len()))[roster.Kinds*r.IntN(2+len(seeds[s])/4)], roster.Period(r.IntN(6))
			at := func(p roster.Period) api.Time { return plan.TimeOf(roster.Slot{Sensor: id, Period: p}).Stamp() }
			from, more := at(period), roster.Period(r.IntN(4))
			run := excerpt.Silence{Sensor: int32(id), Phase: int32(plan.Phase(id).Milliseconds()), First: period, Last: period + more, KM: float64(r.IntN(3) - 1)}
			entry := r.IntN(6)
			if entry == 5 {
				if run.Last, run.Carried, run.Band = period, true, roster.Band(r.IntN(3)); !slices.ContainsFunc(table.Runs, func(o excerpt.Silence) bool { return excerpt.CompareSilences(o, run) == 0 }) {
					table.Runs = append(table.Runs, run)
				}
				continue
			}
			free := true // no part has a slot in two gaps
			for p := period; p <= period+more; p++ {
				free, taken[roster.Slot{Sensor: id, Period: p}] = free && !taken[roster.Slot{Sensor: id, Period: p}], true
			}
			switch {
			case !free:
			case entry < 2:
				table.Runs = append(table.Runs, run)
			case entry == 2:
				a.Gaps = append(a.Gaps, api.Gap{Sensor: int(id), Subregion: s, From: from, To: from, Band: &bands[3], Recovered: more == 0, OutOfRange: more == 1})
				part.WitnessedOnly++
			case entry == 3 && (len(seeds[s]) < 20 || r.IntN(20) == 0):
				a.Counted = append(a.Counted, api.Counted{Sensor: int(id), From: from, To: at(period + more), Missing: r.IntN(3) == 0, Again: more == 0})
			case entry == 4:
				a.Pending = append(a.Pending, api.Pending{Sensor: int(id), Subregion: s, Time: from})
			}
		}
		slices.SortFunc(table.Runs, excerpt.CompareSilences)
		sheeted := api.SheetedPart{Subregion: s, GapWindow: api.GapWindow{From: q.From.Stamp(), SilentFrom: q.From.Stamp(), To: q.To.Stamp(), LowestBand: 1, HighestBand: 2}}
		cutter := excerpt.NewCutter(plan, &sheeted.GapWindow)
		var cuts []excerpt.Cut
		cuts, part.Silent = cutter.Append(nil, table.Runs)
		listed := !inSheets || len(table.Runs) < 3 || len(cuts) == 0
		for _, c := range cuts {
			if sheeted.Gaps++; c.Carried {
				sheeted.Carried, part.WitnessedOnly = sheeted.Carried+1, part.WitnessedOnly+1
			}
			if a.Unlisted.Newest = max(a.Unlisted.Newest, c.To); listed {
				a.Gaps = append(a.Gaps, table.Gap(c))
			}
		}
		if !listed {
			a.Unlisted.Sheeted, a.GapSheets = append(a.Unlisted.Sheeted, sheeted), appendSheetsOf(a.GapSheets, plan, &table)
		}
		sortGaps(a.Gaps[first:])
		if part.Expected = part.Delivered + part.WitnessedOnly + part.Silent; part.Expected > part.Delivered {
			part.Label, part.Reason = api.GapsExplained, GapsInWords(part.WitnessedOnly, part.Silent, []string{"", "its node is down"}[s%2])
		}
		a.Subregions, a.Label = append(a.Subregions, part), a.Label.Worse(part.Label)
	}
	return a
}

func appendSheetsOf(sheets []sheet.Sheet, plan *roster.Plan, table *excerpt.Silences) []sheet.Sheet {
	const each = 16
	for nth := range each {
		elsewhere := func(r excerpt.Silence) bool { return int64(r.Phase)*each/plan.Period.Milliseconds() != int64(nth) }
		if runs := slices.DeleteFunc(slices.Clone(table.Runs), elsewhere); len(runs) > 0 {
			sheets = append(sheets, sheet.OfGaps(table.Subregion, nth, runs))
		}
	}
	return sheets
}

func threeShards(t *testing.T) *roster.Plan {
	config := roster.DefaultConfig(roster.Time(time.Hour), 24)
	config.ShardSize = 8
	plan, err := roster.NewPlan(config)
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

// shares returns what each shard is asked of a query.
func shares(plan *roster.Plan, q Query) (all []Query) {
	for _, share := range Split(plan, q.Subregions) {
		part, elsewhere := q, func(s int) bool { return plan.ShardOf(s) != share.Shard }
		part.Subregions, part.Bordering = share.Subregions, slices.DeleteFunc(Bordering(plan, q.Subregions), elsewhere)
		all = append(all, part)
	}
	return all
}

func drawSeeds(r *rand.Rand, most int) []uint64 {
	seeds := make([]uint64, r.IntN(most))
	for i := range seeds {
		seeds[i] = r.Uint64()
	}
	return seeds
}

func TestCountingGapsAtTheShardsChangesNoNumber(t *testing.T) {
	plan := threeShards(t)
	var sent, all int
	for seed := range uint64(2000) {
		r := rand.New(rand.NewPCG(seed, 0))
		subregions := slices.DeleteFunc(api.Span(0, 23), func(s int) bool { return s > 0 && r.IntN(4) < int(seed%3) })
		listed, counted := new(Query).EmptyAnswer(), new(Query).EmptyAnswer()
		seeds := map[int][]uint64{}
		for _, s := range subregions {
			seeds[s] = drawSeeds(r, 12)
		}
		for _, q := range shares(plan, Query{CountGaps: true, Subregions: subregions, From: plan.PeriodStart(1) - 1e9, To: plan.PeriodStart(8)}) {
			a := drawShare(plan, q, seeds, seed%4 > 0)
			Append(listed, drawShare(plan, q, seeds, false))
			Abridge(plan, &q, a)
			Append(counted, a)
		}
		sent, all = sent+len(counted.Gaps), all+len(listed.Gaps)
		numbers := func(a *api.Answer) []any {
			newest := newestGap(a)
			Conclude(plan, api.Query{}, a)
			return []any{newest, a.Label, a.Totals, a.Subregions, EntryCounts(a)}
		}
		if got, want := numbers(counted), numbers(listed); !reflect.DeepEqual(got, want) {
			t.Fatalf("seed %d: got\n%+v\nnot\n%+v", seed, got, want)
		}
	}
	if sent == 0 || sent > all/3 {
		t.Errorf("%d of %d gaps were sent, where only those at a border should be", sent, all)
	}
}

// Gaps come and go, outages begin and end, shards miss rounds, and rounds overtake each other. At each label, a reader who was
// there from the start and one who joins then must both have the gaps of the plain answer.
func TestAStreamWithSheetsOfGapsHasThoseOfThePlainAnswer(t *testing.T) {
	type flight struct {
		round        Round
		held         []sheet.Sheet
		plain, reply *api.Answer
	}
	plan := threeShards(t)
	var sent, all int
	for seed := range uint64(20) {
		r, seeds := rand.New(rand.NewPCG(seed, 0)), map[int][]uint64{}
		feed := Feed{Choice: &sheet.Choice{Plan: plan}}
		var sum api.Answer
		var flights []flight
		for step := range 60 {
			for range 3 {
				if s := r.IntN(24); len(seeds[s]) == 0 || r.IntN(8) == 0 {
					seeds[s] = drawSeeds(r, []int{4, 150}[r.IntN(2)])
				} else {
					seeds[s][r.IntN(len(seeds[s]))] = r.Uint64()
				}
			}
			f := flight{feed.Begin(), feed.GapSheets(), new(Query).EmptyAnswer(), new(Query).EmptyAnswer()}
			passed := time.Duration(step*700+r.IntN(1000)) * time.Millisecond
			for _, q := range shares(plan, Query{Sheets: true, Subregions: api.Span(0, 23), From: plan.Start.Add(passed), To: plan.PeriodStart(5).Add(passed)}) {
				if share := (ShardSplit{Subregions: q.Subregions}); r.IntN(20) == 0 {
					share.Merge(f.plain, nil, "")
					share.Merge(f.reply, nil, "")
					continue
				}
				a, plain := drawShare(plan, q, seeds, true), drawShare(plan, q, seeds, false)
				a.Pending, plain.Pending, q.HeldGaps = nil, nil, sheet.MarksOfEach(f.held).Within(q.Subregions[0], q.Subregions[7])
				Append(f.plain, plain)
				Abridge(plan, &q, a)
				Append(f.reply, a)
			}
			if flights = append(flights, f); len(flights) < 3 && r.IntN(3) == 0 {
				continue
			}
			i := r.IntN(len(flights))
			f = flights[i]
			flights = slices.Delete(flights, i, i+1)
			Conclude(plan, api.Query{}, f.plain)
			for _, s := range f.reply.GapSheets {
				sent += sheet.Bytes(s)
			}
			var err error
			if f.reply.GapSheets, err = sheet.Restore(f.reply.GapSheets, f.held); err != nil {
				t.Fatal(err)
			}
			for _, s := range f.reply.GapSheets {
				all += sheet.Bytes(s)
			}
			Conclude(plan, api.Query{}, f.reply)
			change, label := feed.Confirm(f.round, f.reply)
			joined := feed.Snapshot().Answer()
			switch {
			case label == nil:
				continue
			case sum.Subregions == nil:
				err = sum.Apply(api.Event{Answer: joined})
			case change != nil:
				err = sum.Apply(api.Event{Change: change})
			}
			f.plain.Sort()
			if err != nil || !same(sum.Gaps, f.plain.Gaps) || !same(joined.Gaps, f.plain.Gaps) {
				t.Fatalf("seed %d, step %d: %v, %+v", seed, step, err, f.plain.ChangeTo(&sum))
			}
			if joined.Totals != f.plain.Totals || joined.Label != f.plain.Label || !same(joined.Subregions, f.plain.Subregions) {
				t.Fatalf("seed %d, step %d: the head is %+v, not %+v", seed, step, joined.Totals, f.plain.Totals)
			}
		}
	}
	if sent == 0 || sent > all/2 {
		t.Errorf("%d of %d bytes of sheets were sent, though few gaps changed", sent, all)
	}
}
