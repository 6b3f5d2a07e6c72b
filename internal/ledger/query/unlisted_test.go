package query

import (
	"cmp"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// drawShare makes up a shard's answer, in which a few sensors of each home have slots of every fate wherever they can be.
func drawShare(r *rand.Rand, plan *roster.Plan, q Query) *api.Answer {
	a := q.EmptyAnswer()
	for _, s := range q.Subregions {
		part, first := api.Part{Subregion: s, Label: api.Complete, Delivered: 100}, len(a.Gaps)
		for range r.IntN(12) {
			around := plan.Around(s)
			id, period := plan.Members(around.First + r.IntN(around.Len()))[r.IntN(2)], roster.Period(r.IntN(6))
			at := func(p roster.Period) api.Time { return plan.TimeOf(roster.Slot{Sensor: id, Period: p}).Stamp() }
			from, more := at(period), r.IntN(4)
			switch to := at(period + roster.Period(more)); r.IntN(5) {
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
			part.Label, part.Reason = api.GapsExplained, GapsInWords(part.WitnessedOnly, part.Silent, []string{"", "its node is down"}[r.IntN(2)])
		}
		a.Subregions, a.Label = append(a.Subregions, part), a.Label.Worse(part.Label)
	}
	return a
}

func TestCountingGapsAtTheShardsChangesNoNumber(t *testing.T) {
	config := roster.DefaultConfig(roster.Time(time.Hour), 24)
	config.ShardSize = 8
	plan, err := roster.NewPlan(config)
	if err != nil {
		t.Fatal(err)
	}
	var sent, all int
	for seed := range uint64(2000) {
		r := rand.New(rand.NewPCG(seed, 0))
		subregions := slices.DeleteFunc(api.Span(0, 23), func(s int) bool { return s > 0 && r.IntN(4) < int(seed%3) })
		listed, counted := new(Query).EmptyAnswer(), new(Query).EmptyAnswer()
		for _, share := range Split(plan, subregions) {
			elsewhere := func(s int) bool { return plan.ShardOf(s) != share.Shard }
			q := Query{Subregions: share.Subregions, Bordering: slices.DeleteFunc(Bordering(plan, subregions), elsewhere)}
			a := drawShare(r, plan, q)
			Append(listed, a)
			Unlist(plan, &q, a)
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
