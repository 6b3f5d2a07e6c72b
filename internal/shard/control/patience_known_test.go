package control

import (
	"fmt"
	"testing"
	"time"

	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
)

// newChains has subregion 2's primary log a batch on each of so many chains.
func (r *rig) newChains(count int) {
	for chain := range signedlog.Incarnation(count) {
		r.sub.data.Append(r.signers[2].Signer, chain, nil)
	}
	r.holderSays(2, message.Holding{Log: r.sub.data.Log, Digest: new(r.sub.data.Vector().Digest())})
}

// Each state is a row of the table in docs/storage.md, and most is what that allows.
func TestKnownIssueALyingBackupIsBelievedForLongerInThreeStates(t *testing.T) {
	lie := func(r *rig) func(int) {
		return func(int) { r.holderSays(1, message.Holding{Log: r.sub.data.Log, Digest: &signedlog.Hash{1}}) }
	}
	for name, tc := range map[string]struct {
		begin func(*rig) func(beat int)
		most  time.Duration
	}{
		"the logs have many tips": {func(r *rig) func(int) {
			r.newChains(2 * message.PageSize)
			return lie(r)
		}, stallPatience + 2*pagePatience},
		"the log has moved on many chains": {func(r *rig) func(int) {
			r.follower.countStall(r.sub.holders[1])
			r.newChains(3 * stirsPerListing)
			return lie(r)
		}, stallPatience + 3*pagePatience},
		"the log grows fast": {func(r *rig) func(int) { return r.repeatsThePrimary(6) }, 2*stallPatience + steady.Patience},
	} {
		t.Run(name, func(t *testing.T) {
			r, found := newRig(t), ""
			got := r.heldUpFor(2*time.Minute, tc.begin(r))
			if got > tc.most {
				t.Errorf("the subregion was unavailable for %v, and the manual allows %v", got, tc.most)
			}
			if got > stallPatience {
				found = fmt.Sprintf("the subregion was unavailable for %v", got)
			}
			known.Issue(t, found)
		})
	}
}
