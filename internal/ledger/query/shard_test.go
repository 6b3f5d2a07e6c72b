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

func TestAMergedAnswerHasAllOfEachShardsAndTheWorstLabel(t *testing.T) {
	for _, labels := range [][2]api.Label{{api.Suspect, api.Complete}, {api.Complete, api.Suspect}} {
		whole := new(Query).EmptyAnswer()
		for s, label := range labels {
			ShardSplit{s, []int{s}}.Merge(whole, &api.Answer{Label: label, Subregions: []api.Part{{Subregion: s, Label: label}},
				Gaps: make([]api.Gap, 1), Pending: make([]api.Pending, 2), Readings: make([]api.Reading, 3)}, "")
		}
		if whole.Label != api.Suspect || len(whole.Gaps) != 2 || len(whole.Pending) != 4 || len(whole.Readings) != 6 {
			t.Errorf("%v gives %+v", labels, whole)
		}
		ShardSplit{2, []int{2}}.Merge(whole, nil, "it is catching up")
		if reason := whole.Subregions[2].Reason; reason != "no control process of shard 2 answered: it is catching up" {
			t.Errorf("the reason is %q", reason)
		}
	}
}

func TestAnEmptyAnswerKeepsOnlyTheMemoryOfTheLast(t *testing.T) {
	a := new(Query).EmptyAnswerIn(&api.Answer{Label: api.Suspect, Readings: make([]api.Reading, 9)})
	if a.Label != api.Complete || a.Gaps == nil || len(a.Readings) != 0 || cap(a.Readings) != 9 {
		t.Errorf("got %+v", a)
	}
}
