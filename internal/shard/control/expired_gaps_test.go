package control

import (
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/signedlog"
)

// The process has a new disk, and the retention has been lengthened since the horizon was signed.
func TestReadingsThatExpiredBeforeARefillAreNoGaps(t *testing.T) {
	r := newRig(t)
	horizon := r.Plan.PeriodStart(20)
	r.expireTo(signedlog.Horizon{Time: horizon})
	pending := r.Begin(r.now(), r.pressure(10, 29), func() {})
	r.replied(0, 1, 2)
	a := pending.Answer()
	if a.Label != api.Unavailable || len(a.Gaps) == 0 || a.Gaps[0].From < horizon.Stamp() {
		t.Errorf("it is %s, with the gaps %+v", a.Label, a.Gaps)
	}
	trend, _ := pending.Trend(0, query.Stepping{Periods: 10}, func() error { return nil })
	if first, last := trend.Steps[0], trend.Steps[len(trend.Steps)-1]; first.Missing != 0 || first.Label != api.Unavailable || last.Missing == 0 {
		t.Errorf("the steps are %+v", trend.Steps)
	}
}
