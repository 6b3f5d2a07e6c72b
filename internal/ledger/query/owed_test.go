package query

import (
	"reflect"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

func TestNothingIsMissedOfASubregionBeforeItBegan(t *testing.T) {
	first, err := roster.NewPlan(roster.DefaultConfig(roster.Time(time.Hour), 2))
	if err != nil {
		t.Fatal(err)
	}
	plan, err := first.Amended(roster.Amendment{Edition: 1, Growth: &roster.Growth{Subregions: 1, Sensors: 4, From: 10}})
	if err != nil {
		t.Fatal(err)
	}
	began, grew := plan.Start.Stamp(), plan.StartOf(2).Stamp()
	missed := func(from, to api.Time, subregions ...int) *api.Missed {
		return &api.Missed{Subregions: subregions, From: from, To: to}
	}
	for _, c := range []struct{ given, owed *api.Missed }{
		{nil, nil},
		{missed(began, grew-1, 2), nil},
		{missed(began, grew, 2), missed(grew-1, grew, 2)},
		{missed(began, grew-1, 1, 2), missed(began, grew-1, 1)},
		{missed(0, grew+5, 1, 2), missed(began-1, grew+5, 1, 2)},
	} {
		if got := Owed(plan, c.given); !reflect.DeepEqual(got, c.owed) {
			t.Errorf("of %+v, %+v is owed, not %+v", c.given, got, c.owed)
		}
	}
}
