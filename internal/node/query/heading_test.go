package query

import (
	"encoding/json"
	"testing"

	"example.com/levee/api"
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
	if got, want := totals(1, a), (api.Totals{Expected: 18, Delivered: 14, WitnessedOnly: 2, Silent: 2, OutOfRange: 1}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
