package keeper

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/levee/internal/ledger/kept"
	"example.com/levee/internal/platform/known"
)

// A process refuses the query while it cannot check its clock.
func TestKnownIssueAnActionKeepsNoSignedAnswerIfNoneComesInTime(t *testing.T) {
	for name, hinder := range map[string]func(*process){
		"it refuses":    func(p *process) { p.refusing.Store(true) },
		"it is starved": func(p *process) { p.queryTime.Store(int64(kept.Within + time.Second)) },
	} {
		synctest.Test(t, func(t *testing.T) {
			p := network(t, 1)[0]
			hinder(p)
			id := p.act("a")
			time.Sleep(4 * kept.Within)
			k, _ := p.describe(id)
			known.IssueIf(t, !k.State.Signed(), name+", and the action has no signed answer")
		})
	}
}
