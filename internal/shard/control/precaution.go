package control

import (
	"slices"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/office"
)

// What a process has shown can be read again from storage, unless a sensor has been revoked meanwhile. Then only its
// own copy of the logs says that the row must stay. A peer may have taken such an order a moment ago, and been cut off.
// So a process that has a peer syncs each batch as it comes, and a query waits for that.

// syncPatience is how long, since a slow disk must not make the last replica's answers late.
const syncPatience = heartbeat / beats

// precaution does that syncing.
type precaution struct {
	plan   *roster.Plan
	clock  *timekeeping
	layout *layout
	peers  *peers
	office *office.Office
	settle func(*subregion)

	// entered numbers the batches of reports. Those up to synced are on the disk.
	entered, synced uint64
	syncing         bool
}

// unsynced is the precaution's record of one subregion.
type unsynced struct {
	// last is the number of the latest batch that may have its rows. since is when it began to await a sync, or 0.
	last  uint64
	since steady.Time
}

// noteBatch must be called for each batch of reports that is entered.
func (p *precaution) noteBatch(log *subregion) {
	p.entered++
	for s := range p.plan.LogsOf(roster.Span{First: log.index, Last: log.index}).All {
		if p.layout.owned.Contains(s) {
			p.layout.subregion(s).unsynced.last = p.entered
		}
	}
}

// holdsBack reports whether a subregion's queries must wait for a sync, and has that begun.
func (p *precaution) holdsBack(sub *subregion) bool {
	mayRevoke := func(peer *peer) bool { return peer.followed.Contains(sub.index) }
	if sub.unsynced.last <= p.synced || !slices.ContainsFunc(p.peers.all, mayRevoke) {
		sub.unsynced.since = 0
		return false
	}
	if sub.unsynced.since == 0 {
		sub.unsynced.since = p.clock.Steady()
	}
	if upTo := p.entered; !p.syncing {
		p.syncing = true
		p.office.AfterSync(func() {
			p.synced, p.syncing = upTo, false
			p.review()
		})
	}
	return p.clock.Steady().Sub(sub.unsynced.since) < syncPatience
}

// review must be called at each beat.
func (p *precaution) review() {
	for _, sub := range p.layout.ownedSubregions() {
		if waited := sub.unsynced.since != 0; !p.holdsBack(sub) && waited {
			p.settle(sub)
		}
	}
}
