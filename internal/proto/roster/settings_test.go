package roster

import (
	"testing"
	"time"
)

func TestAPlanFollowsSettingsUpToTheFirstOtherChange(t *testing.T) {
	const day = 24 * time.Hour
	all := []Amendment{{Edition: 1, Remind: time.Hour}, {Edition: 2, Retention: 60 * day}, {Edition: 3, Replicas: 3, Retention: day}, {Edition: 4, Retention: 2 * day}}
	first, _ := NewPlan(DefaultConfig(0, 4))
	var known []Amendment
	own := first.Following(func() []Amendment { return known })
	for count := range len(all) + 1 {
		known = all[:count]
		if got, want := own.InForce(), first.Under(all[:min(count, 2)]); got.Edition() != want.Edition() || got.Retention != want.Retention || got.Remind != want.Remind || got != own.InForce() {
			t.Errorf("after %d amendments, edition %d is in force", count, got.Edition())
		}
		if own.Becomes(first.Under(known)) != (count == 1 || count == 2) {
			t.Errorf("it is wrong about a restart after %d amendments", count)
		}
	}
	known = all[:2]
	if rival := first.Under([]Amendment{{Edition: 1, Replicas: 4}}).Following(func() []Amendment { return known }); rival.InForce() != rival || rival.Becomes(first.Under(known)) {
		t.Error("a plan whose own amendment has lost follows the winner's")
	}
}
