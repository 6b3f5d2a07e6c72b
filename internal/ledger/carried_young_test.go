package ledger_test

import (
	"strings"
	"testing"
)

// The search goes back from a digest that is later than the query, and must stop where the network began. It holds the ledger's lock.
func TestTheSearchForACarriedDigestEndsAtANetworksFirstPeriod(t *testing.T) {
	a := newAccount(t)
	id := a.id + 1
	a.carry(reading(id, 1, 2, 920))
	a.carry(reading(id, 3, 2, 1010))
	if got := a.word(id, 3); !strings.HasSuffix(got, "up to 95 in period 1") {
		t.Errorf("before period 3: %q", got)
	}
}
