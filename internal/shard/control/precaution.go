package control

import (
	"slices"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/office"
)

// What a process has shown can be read again from storage, unless a sensor has been revoked meanwhile. Then only its
// own copy of the logs says that the row must stay. A peer may have taken such an order a moment ago, and been cut off.
// So a process that has a peer syncs the batches that it enters. A query waits for those that were entered by the time that
// it had its replies. It cannot wait until none is left, since in a flood another comes during every sync.

const (
	// syncPatience is how long queries wait for one sync, since a slow disk must not make the last replica's answers late.
	syncPatience = heartbeat / beats
	// syncSpacing is how far apart syncs go that no query waits for. A flood would otherwise have them follow without a break.
	syncSpacing = heartbeat / beats / 2
)

// precaution does that syncing.
type precaution struct {
	plan   *roster.Plan
	clock  *timekeeping
	layout *layout
	peers  *peers
	office *office.Office
	settle func(*subregion)

	// entered numbers the batches of reports that need a sync. Those up to synced are on the disk.
	entered, synced uint64
	// The latest sync began at syncAt, and syncing is set until it ends.
	syncAt  steady.Time
	syncing bool
	// holding has the subregions whose queries wait for it.
	holding []*subregion
}

// noteBatch must be called for each batch of reports that is entered.
func (p *precaution) noteBatch(log *subregion) {
	for s := range p.plan.LogsOf(roster.Span{First: log.index, Last: log.index}).All {
		mayRevoke := func(peer *peer) bool { return peer.followed.Contains(s) }
		if p.layout.owned.Contains(s) && slices.ContainsFunc(p.peers.all, mayRevoke) {
			p.entered++
			p.layout.subregion(s).lastEntered = p.entered
		}
	}
}

// holdsBack reports whether a query that has its replies about a subregion must wait for a sync, and has that begun.
func (p *precaution) holdsBack(sub *subregion, w *waiter) bool {
	if w.syncUpTo == 0 {
		w.syncUpTo = sub.lastEntered
	}
	if w.syncUpTo <= p.synced {
		return false
	}
	if p.sync(); p.clock.Steady().Sub(p.syncAt) >= syncPatience {
		return false
	}
	if !slices.Contains(p.holding, sub) {
		p.holding = append(p.holding, sub)
	}
	return true
}

func (p *precaution) sync() {
	if upTo := p.entered; !p.syncing && upTo > p.synced {
		p.syncing, p.syncAt = true, p.clock.Steady()
		p.office.AfterSync(func() {
			p.synced, p.syncing = upTo, false
			p.review()
		})
	}
}

// syncSoon must follow the entering of batches.
func (p *precaution) syncSoon() {
	if p.clock.Steady().Sub(p.syncAt) >= syncSpacing {
		p.sync()
	}
}

// review must be called at each beat.
func (p *precaution) review() {
	holding := p.holding
	p.holding = nil
	for _, sub := range holding {
		p.settle(sub)
	}
	p.syncSoon()
}
