package control

import (
	"cmp"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/ledger"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// A digest that has been carried along the levee may come out at any storage node, even in another shard. The first
// process to see it checks its tag, so junk goes no further. It then goes from peer to peer towards its own shard.

// A node may have so many checked, which is more than an honest one sends.
const carriedPerSecond, carriedSaved = 128, 10 * time.Second

// terminus takes those digests.
type terminus struct {
	plan    *roster.Plan
	clock   *timekeeping
	ledger  *ledger.Ledger
	peers   *peers
	reader  *reader
	transit transit
	repeats report.Repeats
}

func (t *terminus) takeFromNode(node *storageNode, load []report.Carried) {
	allowed := 0
	for allowed < len(load) && node.carried.Take(t.clock.Steady(), 1) {
		allowed++
	}
	t.take(nil, load[:allowed])
}

// take is given the peer that passed them on, or nil.
func (t *terminus) take(from *peer, load []report.Carried) {
	now := t.clock.Date()
	var news []report.Digest
	for _, c := range load {
		if d, ok := c.Digest(t.plan, now); ok && !t.repeats.Has(c) && now.Sub(t.plan.TimeOf(d.Slot)).Abs() < ledger.Recent && t.ledger.Vouched(d) {
			t.repeats.Note(c)
			news = append(news, d)
		}
	}
	t.transit.keep(news)
	t.enter(news)
	for _, p := range t.peers.all {
		var onward []report.Carried
		for _, d := range t.onward(p, from, news) {
			onward = append(onward, d.Carried(t.plan))
		}
		for some := range slices.Chunk(onward, carriedPerSecond) {
			t.peers.out.Send(p.addr, &message.Message{Carried: some})
		}
	}
}

func (t *terminus) enter(vouched []report.Digest) {
	// A replica that misses a digest has its slot as silent. If that were not owed, it would have nothing in its place.
	t.ledger.EnterCarried(slices.DeleteFunc(slices.Clone(vouched), func(d report.Digest) bool { return !t.ledger.Owes(d.Slot) && !t.ledger.Retired(d.Slot) }))
	t.voidRetirements()
}

// voidRetirements ends those whose sensors have been heard along the levee, so that their slots are owed at every replica.
func (t *terminus) voidRetirements() { t.reader.recordReturns(t.ledger.CarriedReturns()) }

// onward returns the digests that a peer is to be sent. None goes back to the sender's shard. The process's
// own replicas are sent them, since their links to that shard may be down.
func (t *terminus) onward(p, from *peer, news []report.Digest) []report.Digest {
	if from != nil && p.owned == from.owned {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(news), func(d report.Digest) bool { return !t.goesTo(p, d.Subregion) })
}

// goesTo reports whether a peer has a use for the digests of subregion s, or is no further from there.
func (t *terminus) goesTo(p *peer, s int) bool {
	distance := func(p *peer) int { return max(0, p.owned.First-s, s-p.owned.Last) }
	return p.followed.Contains(s) || distance(p) <= distance(&t.peers.me)
}

// stillHeardFor outlasts a digest's longest journey.
const stillHeardFor = 5 * time.Minute

// stillHeard reports whether a subregion's alarming readings have lately come along the levee.
func (w *watcher) stillHeard(sub *subregion) bool {
	return w.clock.Date().Sub(w.ledger.LastCarried(sub.index)) < stillHeardFor
}

// restateHeard keeps that up to date in an outage's alarm, while the process reaches too few nodes to judge them.
func (w *watcher) restateHeard(sub *subregion) {
	open := cmp.Or(sub.alarms.Standing(api.NodeDown, ""), sub.alarms.Standing(alarm.Isolation, ""))
	if open == nil || w.ledger.LastCarried(sub.index) == 0 {
		return
	}
	if f := open.LastRaise("").Finding; f.Carried != w.stillHeard(sub) {
		f.Carried = !f.Carried
		w.office.raise(sub, f)
	}
}
