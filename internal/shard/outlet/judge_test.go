package outlet

import (
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/control"
)

func TestSilentSlotsBesideAnUnreadLogMayBeTheReplicasOwnFault(t *testing.T) {
	plan, err := roster.NewPlan(roster.DefaultConfig(0, 4))
	if err != nil {
		t.Fatal(err)
	}
	const now = roster.Time(1)
	j := &Judge{node: &control.Node{Options: control.Options{Plan: plan}}, lookedAt: now, last: shortcomings{unreadNear: []int{1}}}
	for part, want := range map[api.Part]bool{{Subregion: 1, Silent: 3}: true, {Subregion: 1}: false, {Subregion: 0, Silent: 3}: false} {
		part.Label = api.GapsExplained
		if got := j.isCatchingUp(now, &api.Answer{Label: part.Label, Subregions: []api.Part{part}}, nil); got != want {
			t.Errorf("for %+v it says %t", part, got)
		}
	}
}
