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
