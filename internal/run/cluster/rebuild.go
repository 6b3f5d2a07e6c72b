package cluster

import (
	"time"

	"golang.org/x/time/rate"
)

// A member is restarted for a damaged store rebuildsAtOnce times, and then once in rebuildEvery.
// One that finds damage so often has a failing disk, and would only fill it.
const (
	rebuildsAtOnce = 3
	rebuildEvery   = 10 * time.Minute
)

// rebuilds rations one member's. The zero value has had none.
type rebuilds struct{ ration *rate.Limiter }

// grant reports whether one may begin now. If not, it calls later once one may.
func (r *rebuilds) grant(later func()) bool {
	if r.ration == nil {
		r.ration = rate.NewLimiter(rate.Every(rebuildEvery), rebuildsAtOnce)
	}
	wait := r.ration.Reserve().Delay()
	if wait > 0 {
		time.AfterFunc(wait, later)
	}
	return wait == 0
}

// grantRebuild reports whether to restart a member that has exited for a damaged store. The caller holds m.mu.
func (c *Cluster) grantRebuild(m *member) bool {
	gone := m.child
	return gone != nil && !gone.running() && gone.exitReason.Damaged && m.rebuilds.grant(func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		if m.child == gone && c.ctx.Err() == nil {
			c.settle(m, m.faults.Revive(c.ctx))
		}
	})
}
