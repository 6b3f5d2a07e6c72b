package query

import (
	"reflect"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

func TestSplitGivesEachShardItsOwn(t *testing.T) {
	config := roster.DefaultConfig(0, 9)
	config.ShardSize = 3
	plan, err := roster.NewPlan(config)
	if err != nil {
		t.Fatal(err)
	}
	want := []ShardSplit{{0, []int{1, 2}}, {2, []int{6, 8}}}
	if got := Split(plan, []int{1, 2, 6, 8}); !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestOnlyAReplyAboutTheShareCanBeComplete(t *testing.T) {
	about := func(subregions ...int) *api.Answer {
		a := &api.Answer{Label: api.Complete, Readings: []api.Reading{{Sensor: 1}}}
		for _, n := range subregions {
			a.Subregions = append(a.Subregions, api.Part{Subregion: n, Label: api.Complete})
		}
		return a
	}
	for name, c := range map[string]struct {
		reply *api.Answer
		label api.Label
		rows  int
	}{
		"right":            {about(3, 4), api.Complete, 1},
		"none":             {nil, api.Unavailable, 0},
		"short":            {about(3), api.Unavailable, 0},
		"other subregions": {about(3, 5), api.Unavailable, 0},
	} {
		whole := new(Query).EmptyAnswer()
		ShardSplit{1, []int{3, 4}}.Merge(whole, c.reply, "")
		if whole.Label != c.label || len(whole.Readings) != c.rows || len(whole.Subregions) != 2 || whole.Subregions[1].Label != c.label {
			t.Errorf("%s: got %+v", name, whole)
		}
	}
}
