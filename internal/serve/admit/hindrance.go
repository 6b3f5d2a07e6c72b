package admit

import "time"

const (
	// Requests may hold the readings up for one part in hindranceShare of the time.
	hindranceShare = 4
	// leeway is how much of that time can be saved up, and how much more those on duty may borrow.
	leeway = 100 * time.Millisecond
)

// hindrance keeps the cores from all requests while they have held the readings up for more than their share of the
// time. A limit on cores cannot do that, since one request can hold up as much as twenty. It is under the gate's lock.
type hindrance struct {
	// counted is Limits.HeldUp as of the last look. It will have been paid for at paidAt.
	counted time.Duration
	paidAt  time.Time
	// owing is set while that may lie ahead, and saves a look at the clock.
	owing bool
	timer *time.Timer
}

// chargeHindrance must follow each turn. The debt is no longer than a backlog, since the process may have been paused.
func (g *Gate) chargeHindrance() {
	h := &g.hindrance
	if all := g.limits.HeldUp(); all != h.counted {
		now := time.Now()
		debt := min(max(h.paidAt.Sub(now), -leeway)+hindranceShare*(all-h.counted), g.limits.Backlog)
		h.counted, h.paidAt, h.owing = all, now.Add(debt), debt > 0
	}
}

// mayWork says whose turns may begin now. If any may not, it has dispatch called again in time.
func (g *Gate) mayWork() (duty, rest bool) {
	h := &g.hindrance
	if _, busy := g.totals(); busy == 0 {
		h.counted = g.limits.HeldUp() // background work reads too, and no request pays for that
	}
	if !h.owing {
		return true, true
	}
	debt := time.Until(h.paidAt)
	if h.owing = debt > 0; !h.owing {
		return true, true
	}
	if duty = debt <= leeway; !duty {
		debt -= leeway
	}
	if h.timer != nil {
		h.timer.Stop()
	}
	h.timer = time.AfterFunc(debt, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.dispatch()
	})
	return duty, false
}
