package control

import (
	"testing"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/signedlog"
)

// Every holder has claimed one batch of the live chain. The process then gets another batch.
func TestAChangeOfChainIsNotTakenForALostDisk(t *testing.T) {
	const otherStart signedlog.Incarnation = 1 << 50
	for name, c := range map[string]struct {
		// named is the chain that the primary last said it writes, or 0 if it has not replied.
		named, got      signedlog.Incarnation
		primary, backup bool
	}{
		"the next chain, before it is named":           {named: live, got: live.Next()},
		"the end of the chain that has just been left": {named: live.Next(), got: live},
		"the next chain, before any reply":             {got: live.Next()},
		"a chain of another start":                     {named: live, got: otherStart, primary: true, backup: true},
		"the end of another start's chain":             {named: otherStart, got: live, primary: true},
	} {
		r := newRig(t)
		r.log(readingOf(21, 50))
		for _, h := range r.sub.holders {
			h.data.Claim(catchup.Holding(r.sub.data))
		}
		if r.primary.chain = c.named; c.named == 0 {
			r.primary.replied = 0
		}
		r.sub.data.Append(r.signers[2].Signer, c.got, r.entries(readingOf(21, 51)))
		r.wipes.notice(r.sub)
		if found := r.wipes.state(r.sub).Holders; found[0].Wiped != c.primary || found[1].Wiped != c.backup {
			t.Errorf("%s: %+v", name, found)
		}
	}
}
