package httpapi

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
)

func TestWhatIsConfirmedOfRulesIsWhatEveryProcessHas(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	long := api.Rule{Subregions: "every 2", Threshold: api.Threshold{Above: new(102.5), Share: 0.3333, Count: 10, Over: api.Duration(90 * time.Second), Within: 30.48}}
	for _, list := range [][]api.Rule{{long}, {}} {
		applied := must(w.client(0).ApplyRules(t.Context(), list, api.Note{}))
		for _, node := range w.controls {
			w.eventually("the rules are in force", func() bool {
				got := node.Rules()
				return reflect.DeepEqual(got.Applied, applied.Applied) && reflect.DeepEqual(got.Rules, applied.Rules) && reflect.DeepEqual(got.Unwatched, applied.Unwatched)
			})
		}
		for action, stored := range w.controls[0].Revisions.State().RuleChanges() {
			if action == *applied.Applied && (len(stored.List) != len(list) || len(applied.Unwatched) != len(list)*w.servers[0].Plan.Subregions()/2) {
				t.Errorf("%+v is stored as %+v, and leaves out %v", list, stored, applied.Unwatched)
			}
		}
	}
}

func TestARuleIsNotLostToAnotherSortOfItsName(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	first := api.Rule{Name: "wet", Threshold: api.Threshold{Above: new(80.0)}}
	for _, tc := range []struct {
		where   string
		second  api.Threshold
		refused bool
	}{
		{"", api.Threshold{Above: new(100.0), Level: api.LevelAction}, true},
		{"", api.Threshold{Above: new(60.0), Kind: "moisture"}, true},
		{"", api.Threshold{Below: new(5.0)}, true},
		{"", api.Threshold{Rise: new(5.0)}, true},
		{"", api.Threshold{Above: new(90.0)}, false},
		{"1", api.Threshold{Above: new(100.0), Level: api.LevelAction}, false},
	} {
		_, err := w.client(0).ApplyRules(t.Context(), []api.Rule{first, {Name: "wet", Subregions: tc.where, Threshold: tc.second}}, api.Note{})
		if (err != nil) != tc.refused || err != nil && !strings.Contains(err.Error(), "rule 1 would be in force nowhere") {
			t.Errorf("followed by %+v: %v", tc.second, err)
		}
	}
}
