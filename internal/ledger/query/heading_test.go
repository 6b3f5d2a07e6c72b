package query

import (
	"encoding/json"
	"maps"
	"math/rand/v2"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/proto/roster"
)

func TestHeadingCountsASilentSlotOnce(t *testing.T) {
	plan, err := roster.NewPlan(roster.DefaultConfig(1e15, 3))
	if err != nil {
		t.Fatal(err)
	}
	silent := func(sensor int, first, last api.Time) api.Gap {
		return api.Gap{Sensor: sensor, From: first * 30_000, To: last * 30_000}
	}
	a := &api.Answer{
		Subregions: []api.Part{{Delivered: 10, WitnessedOnly: 2, OutOfRange: 1, Silent: 9}, {Delivered: 5, Silent: 7}},
		Gaps:       []api.Gap{silent(1, 3, 8), silent(3, 1, 3), {Sensor: 5, Band: new(api.Band)}, silent(1, 4, 5), silent(1, 7, 10), silent(1, 20, 20)},
	}
	h := Heading(plan, api.Query{Kind: "pressure", Above: new(80.0)}, a)
	if want := (api.Totals{Expected: 29, Delivered: 15, WitnessedOnly: 2, Silent: 12, OutOfRange: 1}); h.Totals != want {
		t.Errorf("got %+v, want %+v", h.Totals, want)
	}
	if text, err := json.Marshal(h.Query); err != nil || string(text) != `{"kind":"pressure","unit":"kPa","above":80}` {
		t.Errorf("the query is %s, %v", text, err)
	}
}

func TestTotalsGiveASlotTheBestThatAnyPartMadeOfIt(t *testing.T) {
	a := &api.Answer{
		Subregions: []api.Part{{Delivered: 14, WitnessedOnly: 3, OutOfRange: 2}, {Delivered: 1, WitnessedOnly: 2, OutOfRange: 1, Silent: 8}},
		Gaps:       []api.Gap{{Sensor: 1, From: 1, To: 8}},
		Counted: []api.Counted{
			{Sensor: 1, From: 1, To: 4}, {Sensor: 1, From: 2, To: 2}, {Sensor: 1, From: 3, To: 3, Missing: true},
			{Sensor: 1, From: 5, To: 5, Missing: true}, {Sensor: 1, From: 5, To: 5, Missing: true, OutOfRange: true},
			{Sensor: 1, From: 6, To: 6, Missing: true, OutOfRange: true}, {Sensor: 1, From: 6, To: 6, Missing: true, OutOfRange: true},
		},
	}
	if got, want := totals(1, a, nil), (api.Totals{Expected: 18, Delivered: 14, WitnessedOnly: 2, Silent: 2, OutOfRange: 1}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestTotalsCountEachSilentSlotOnce(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		var a api.Answer
		var shared []excerpt.Cut
		scale := []int{1, 3, 15}[r.IntN(3)] // the longer windows go beyond a sensor's recent slots
		listed, known := map[[2]int]bool{}, map[[2]int]bool{}
		for range r.IntN(60) {
			sensor, from, into := r.IntN(30)*64, api.Time(r.IntN(20*scale)), listed
			to := from + api.Time(r.IntN(6*scale))
			switch r.IntN(9) {
			case 8:
				to, into, shared = from, known, append(shared, excerpt.Cut{Sensor: int32(sensor), From: from, To: from, Carried: true})
			case 0:
				to, into, a.Gaps = from, known, append(a.Gaps, api.Gap{Sensor: sensor, From: from, To: from, Band: new(api.Band)})
			case 1:
				into, a.Counted = known, append(a.Counted, api.Counted{Sensor: sensor, From: from, To: to})
			case 2, 3, 4:
				a.Gaps = append(a.Gaps, api.Gap{Sensor: sensor, From: from, To: to})
			default:
				shared = append(shared, excerpt.Cut{Sensor: int32(sensor), From: from, To: to})
			}
			for at := from; at <= to; at++ {
				into[[2]int{sensor, int(at)}] = true
			}
		}
		maps.DeleteFunc(listed, func(slot [2]int, _ bool) bool { return known[slot] })
		if got := totals(1, &a, shared).Silent; got != len(listed) {
			t.Fatalf("%d silent slots, not %d, in %+v and %+v", got, len(listed), a, shared)
		}
	}
}
