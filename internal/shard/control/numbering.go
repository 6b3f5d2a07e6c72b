package control

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/view"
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

// lostCount returns a count that no alarm can have passed whose records are gone from every disk. A replica loses records
// only at a start, and alarms of one kind come less often than once a second. So it is the network's age in seconds at the latest start of a replica.
func (c *comparer) lostCount(sub *subregion) int {
	began := steady.Start
	for _, p := range c.peers.answeringFor(sub) {
		began = max(began, p.began)
	}
	age := c.clock.Date().Sub(c.startup.plan.Start) - c.clock.Steady().Sub(began)
	if age < view.SettleAfter {
		return 0 // it started with the network
	}
	return int(age / time.Second)
}

// heard notes a message from a peer.
func (p *peer) heard(now steady.Time) {
	if p.heardAt == 0 || now.Sub(p.heardAt) >= heartbeat {
		p.backAt = now
	}
	p.heardAt = now
}
