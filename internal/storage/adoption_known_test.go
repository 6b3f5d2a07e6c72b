package storage_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/platform/known"
)

// A node that was down while its neighbour swamped its log reads that log from the oldest batch on, at its ration.
func TestKnownIssueAFetchedReadingIsAdoptedOnlyAfterTheForgeriesBeforeIt(t *testing.T) {
	const batches, each = 10, 500 // more than the queue holds
	r := newRig(t)
	for i := range batches {
		forged := r.strays(i*each, each)
		for i := range forged {
			forged[i] = append(forged[i], make([]byte, 100)...)
		}
		r.fetched(r.batchOf(2, forged...))
	}
	genuine := r.seal(r.reading(self, 1))
	r.fetched(r.batchOf(2, genuine))
	adoptedIn := func(minutes int) bool {
		for range minutes {
			if slices.ContainsFunc(r.idle(time.Minute), func(e []byte) bool { return slices.Equal(e, genuine) }) {
				return true
			}
		}
		return false
	}
	known.IssueIf(t, !adoptedIn(1), "a minute later the node has not adopted the reading")
	if !adoptedIn(6) {
		t.Error("nor has it once its ration has covered the forgeries")
	}
}
