package deploy

import (
	"testing"

	"example.com/levee/api"
)

func TestAMoveIsDoneOnlyOnceEveryReplicaCountsTheNewProcess(t *testing.T) {
	before, refilling, after := api.Node{Incarnation: "a", Copies: 3}, api.Node{Incarnation: "b", Copies: 2}, api.Node{Incarnation: "b", Copies: 3}
	for name, tc := range map[string]struct {
		seen []api.Node
		done bool
	}{
		"none has noticed":     {[]api.Node{before, before}, false},
		"one has not noticed":  {[]api.Node{after, before}, false},
		"one has not compared": {[]api.Node{after, refilling}, false},
		"another node's start": {[]api.Node{{Subregion: 1, Incarnation: "a", Copies: 3}}, true},
		"both count it":        {[]api.Node{after, after}, true},
	} {
		if err := enoughCopies(tc.seen, 3, []start{startOf(before)}); (err == nil) != tc.done {
			t.Errorf("%s: %v", name, err)
		}
	}
}
