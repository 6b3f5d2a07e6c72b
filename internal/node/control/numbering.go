package control

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/steady"
)

// currentFor is how long records that were whole still give the next number. Replicas differ for a moment after each record.
const currentFor = 30 * time.Second

// current reports whether the process is in a position to know of the alarms that other replicas raise in a subregion.
// One that is not must not count on from those that it has, or it would give a new alarm the id of another.
// The holders cannot show that: a replica that is silent may have told them nothing, or their disks may be as old as this one.
func (c *comparer) current(sub *subregion) bool {
	state, now := c.state(sub), c.clock.Steady()
	for _, p := range c.peers.all {
		if p.owned.Contains(sub.index) && (now.Sub(p.heardAt) >= heartbeat || state.level[p].at <= max(c.awayAt, p.backAt)) {
			return false
		}
	}
	if slices.ContainsFunc(sub.holders, c.recordsRead) || c.whole(sub) {
		return true
	}
	return state.wholeAt != 0 && now.Sub(state.wholeAt) < currentFor
}

// heard notes a message from a peer.
func (p *peer) heard(now steady.Time) {
	if p.heardAt == 0 || now.Sub(p.heardAt) >= heartbeat {
		p.backAt = now
	}
	p.heardAt = now
}
