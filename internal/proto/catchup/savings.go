package catchup

import (
	"time"

	"example.com/levee/internal/proto/steady"
)

// Savings returns for how long the ration has been filling up. It is negative for a debt.
func (r *Ration) Savings(now steady.Time) time.Duration {
	return now.Sub(max(r.paidAt, now.Add(-r.Saved)))
}

// Resume gives a new ration only the savings that an earlier one would have by now, but a minute's worth at least.
func (r *Ration) Resume(now steady.Time, savings time.Duration) {
	r.Restore(now, max(savings, steady.Seldom))
}

// Restore gives it what Savings returned.
func (r *Ration) Restore(now steady.Time, savings time.Duration) {
	r.paidAt = now.Add(-min(savings, r.Saved))
}
