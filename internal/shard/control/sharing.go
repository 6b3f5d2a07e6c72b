package control

import (
	"slices"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/office"
)

// sharer follows the peers' logs. Their office logs are pushed, so that replicas show the same alarms,
// and operators' actions reach two disks, while storage is out. Readings are offered only where a
// holder lacks them, so that a batch that any one process has seen ends up on all three nodes,
// or where their primary is out, so that every process has it meanwhile.
type sharer struct {
	out        message.Sender
	peers      *peers
	clock      *timekeeping
	layout     *layout
	intake     *intake
	reader     *reader
	pinner     *pinner
	office     *office.Office
	replicator *replicator
}

// source returns a peer's claim to a log, or nil unless the process follows that.
func (sh *sharer) source(p *peer, log signedlog.Log) (*catchup.Source, *subregion) {
	if !sh.layout.followed.Contains(log.Subregion) {
		return nil, nil
	}
	sub := sh.layout.subregion(log.Subregion)
	if p.sources[log] == nil {
		p.sources[log] = &catchup.Source{Archive: sub.office}
		if !log.Office {
			// The primary pays for these too, or a cheat could spend one at each replica.
			p.sources[log] = &catchup.Source{Archive: sub.data, Ration: sub.holders[0].data.Ration, Admit: sh.pinner.guardPeer(sub),
				Prepare: sub.holders[0].data.Prepare}
		}
	}
	return p.sources[log], sub
}

// connected offers a peer all the records that it may have missed.
func (sh *sharer) connected(p *peer) {
	clear(p.sources)
	var offer []message.Holding
	for _, sub := range sh.layout.subregions {
		if p.followed.Contains(sub.index) && len(sub.office.Vector()) > 0 {
			offer = append(offer, catchup.Holding(sub.office))
		}
	}
	if offer != nil {
		sh.out.Send(p.addr, &message.Message{Offer: offer})
	}
	for _, b := range sh.office.AskAgain(p.addr) {
		sh.out.Send(p.addr, &message.Message{Push: b})
	}
}

// offerOrphaned must be called once a heartbeat. It offers the peers the readings of each subregion
// whose primary is out. Its backups may be out too, and a peer that has been away has then no other source.
func (sh *sharer) offerOrphaned() {
	for _, p := range sh.peers.all {
		var offer []message.Holding
		for _, sub := range sh.layout.subregions {
			if sub.holders[0].node.down && p.followed.Contains(sub.index) && sh.hears(p) {
				offer = append(offer, catchup.Holding(sub.data))
			}
		}
		if offer != nil {
			sh.out.Send(p.addr, &message.Message{Offer: offer})
		}
	}
}

func (sh *sharer) hears(p *peer) bool { return sh.clock.Steady().Sub(p.heardAt) < heartbeat }

// fetching reports whether a subregion's primary is out, and a peer is still supplying its readings.
func (sh *sharer) fetching(sub *subregion) bool {
	return sub.holders[0].node.down && slices.ContainsFunc(sh.peers.all, func(p *peer) bool {
		claim := p.sources[sub.data.Log]
		return claim != nil && sh.hears(p) && claim.Credible()
	})
}

// uncompared reports whether no holder of a subregion's readings has been read since the start, and some replica has not said what it has.
func (sh *sharer) uncompared(sub *subregion) bool {
	return !slices.ContainsFunc(sub.holders, func(h *holder) bool { return h.reading.Round() != 0 }) &&
		slices.ContainsFunc(sh.peers.answeringFor(sub), func(p *peer) bool { return p.sources[sub.data.Log] == nil })
}

// MayLackReadings returns the owned subregions whose primaries are out, and of which a peer may have more readings.
func (n *Node) MayLackReadings() (subregions []int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, sub := range n.layout.ownedSubregions() {
		if n.sharer.fetching(sub) || sub.holders[0].node.down && n.sharer.uncompared(sub) {
			subregions = append(subregions, sub.index)
		}
	}
	return subregions
}

func (sh *sharer) pull(p *peer, source *catchup.Source) {
	if fetch := source.Pull(sh.clock.Steady()); fetch != nil {
		sh.out.Send(p.addr, &message.Message{Fetch: fetch})
	}
}

func (sh *sharer) takeOffer(p *peer, offer []message.Holding) {
	for _, h := range offer {
		if source, _ := sh.source(p, h.Log); source != nil {
			source.Claim(h)
			source.Reconsider() // the peer may have pinned more
			sh.pull(p, source)
		}
	}
}

func (sh *sharer) serve(p *peer, f message.Fetch) {
	if source, _ := sh.source(p, f.Log); source != nil {
		sh.out.Send(p.addr, &message.Message{Batches: catchup.Serve(source.Archive, f)})
	}
}

// takePush takes a record that a peer has just written.
func (sh *sharer) takePush(p *peer, b *signedlog.Batch) {
	source, sub := sh.source(p, b.Log)
	if source == nil || !b.Log.Office {
		return
	}
	switch outcome := source.Add(sh.clock.Steady(), p.addr.Role, b); {
	case outcome == signedlog.Orphan:
		source.Expect(b.Head)
		sh.pull(p, source)
	case outcome.New():
		sh.reader.enter(sub, b)
		sh.office.NoteGiven(p.addr, sub.view, b)
		sh.replicator.push(sub, b)
		sh.confirm(p, sub, b)
		sh.intake.grown(sub)
	case outcome == signedlog.Known:
		sh.confirm(p, sub, b)
	}
}

func (sh *sharer) takeBatches(p *peer, reply *message.Batches) {
	source, sub := sh.source(p, reply.Fetch.Log)
	if source == nil {
		return
	}
	var added []*signedlog.Batch
	source.Take(sh.clock.Steady(), p.addr.Role, sh.intake.legible(p.addr, reply), func(b *signedlog.Batch, outcome signedlog.Outcome) {
		sh.intake.enter(sub.holders[0], b, outcome, false)
		added = append(added, b)
	})
	if added != nil {
		sub.callInDebts() // these may be of any age
	}
	if added != nil && reply.Fetch.Log.Office {
		sh.confirm(p, sub, added[len(added)-1])
		if !source.FarAhead() {
			sh.replicator.pushFetched(sub, added)
		}
	}
	sh.intake.grown(sub)
	sh.pull(p, source)
}

func (sh *sharer) confirm(p *peer, sub *subregion, b *signedlog.Batch) {
	sub.view.AwaitedSyncs++
	sh.office.AfterSync(func() {
		sub.view.AwaitedSyncs--
		sh.out.Send(p.addr, &message.Message{Stored: &message.Stored{Log: b.Log, Head: b.Head}})
	})
}
