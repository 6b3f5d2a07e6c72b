package control

import (
	"testing"

	"example.com/levee/internal/ledger/availability"
)

// A query waits for a reply anyway, but status and the danger rules do not.
func TestANodeThatHasNeverRepliedIsNotAvailable(t *testing.T) {
	r := newRig(t)
	r.primary.replied = 0
	if got := r.assessor.condition(r.sub); got != availability.NodeDown {
		t.Errorf("its condition is %v", got)
	}
}
