package query

import (
	"cmp"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/sheet"
	"example.com/levee/internal/proto/roster"
)

// drawShare makes up a shard's answer, in which a few sensors of each home have slots of every fate wherever they can be.
// Each of a part's seeds gives at most one entry.
func drawShare(plan *roster.Plan, q Query, seeds map[int][]uint64) *api.Answer {
	a := q.EmptyAnswer()
	for _, s := range q.Subregions {
		part, first := api.Part{Subregion: s, Label: api.Complete, Delivered: 100}, len(a.Gaps)
		for _, seed := range seeds[s] {
			r := rand.New(rand.NewPCG(seed, 1))
			around := plan.Around(s)
			id, period := plan.Members(around.First + r.IntN(around.Len()))[r.IntN(2+len(seeds[s])/4)], roster.Period(r.IntN(6))
			at := func(p roster.Period) api.Time { return plan.TimeOf(roster.Slot{Sensor: id, Period: p}).Stamp() }
			from, more := at(period), r.IntN(4)
			to := at(period + roster.Period(more))
			if slices.ContainsFunc(a.Gaps[first:], func(g api.Gap) bool { return g.Sensor == int(id) && g.From <= to && from <= g.To }) {
				continue // no part has a slot in two gaps
			}
			switch r.IntN(5) {
			case 0, 1:
				a.Gaps, part.Silent = append(a.Gaps, api.Gap{Sensor: int(id), Subregion: s, From: from, To: to}), part.Silent+more+1
			case 2:
				a.Gaps = append(a.Gaps, api.Gap{Sensor: int(id), Subregion: s, From: from, To: from, Band: new(api.Band), Recovered: more == 0, OutOfRange: more == 1})
				part.WitnessedOnly++
			case 3:
				a.Counted = append(a.Counted, api.Counted{Sensor: int(id), From: from, To: to, Missing: r.IntN(3) == 0, Again: more == 0})
			case 4:
				a.Pending = append(a.Pending, api.Pending{Sensor: int(id), Subregion: s, Time: from})
			}
		}
		slices.SortStableFunc(a.Gaps[first:], func(a, b api.Gap) int { return cmp.Compare(a.From, b.From) })
		if part.Expected = part.Delivered + part.WitnessedOnly + part.Silent; part.Expected > part.Delivered {
			part.Label, part.Reason = api.GapsExplained, GapsInWords(part.WitnessedOnly, part.Silent, []string{"", "its node is down"}[s%2])
		}
		a.Subregions, a.Label = append(a.Subregions, part), a.Label.Worse(part.Label)
	}
	return a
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
		for _, q := range shares(plan, Query{CountGaps: true, Subregions: subregions}) {
			a := drawShare(plan, q, seeds)
			Append(listed, a)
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
		var feed Feed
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
			for _, q := range shares(plan, Query{Sheets: true, Subregions: api.Span(0, 23)}) {
				if share := (ShardSplit{Subregions: q.Subregions}); r.IntN(20) == 0 {
					share.Merge(f.plain, nil, "")
					share.Merge(f.reply, nil, "")
					continue
				}
				a := drawShare(plan, q, seeds)
				a.Pending, q.HeldGaps = nil, sheet.MarksOfEach(f.held).Within(q.Subregions[0], q.Subregions[7])
				Append(f.plain, a)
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
			Conclude(plan, api.Query{}, f.reply)
			for _, s := range f.reply.GapSheets {
				sent += sheet.Bytes(s)
			}
			var err error
			if f.reply.GapSheets, err = sheet.RestoreGaps(f.reply.GapSheets, f.held); err != nil {
				t.Fatal(err)
			}
			for _, s := range f.reply.GapSheets {
				all += sheet.Bytes(s)
			}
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
