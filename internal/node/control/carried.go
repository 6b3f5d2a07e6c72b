package control

import (
	"cmp"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/control/clock"
	"example.com/levee/internal/node/ledger"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// A digest that has been carried along the levee may come out at any storage node, even in another shard. The first
// process to see it checks its tag, so junk goes no further. It then goes from peer to peer towards its own shard.
// A shard in between may be down, so it also goes straight there, over links that carry nothing else.

// A node may have so many checked, which is more than an honest one sends.
const carriedPerSecond, carriedSaved = 128, 10 * time.Second

// terminus takes those digests.
type terminus struct {
	plan    *roster.Plan
	clock   *timekeeping
	ledger  *ledger.Ledger
	peers   *peers
	reader  *reader
	office  *office
	disk    disk.Disk
	transit transit
	repeats report.Repeats
	// loads numbers what is saved between checkpoints.
	loads uint64
	// linked is the peers, and the distant processes: those that are no peers, but within a digest's journey. It is fixed.
	linked []*peer
}

func (t *terminus) link() {
	for _, c := range t.plan.LinkedTo(t.peers.me.addr.Index) {
		t.linked = append(t.linked, cmp.Or(t.peers.find(message.ControlAddr(c)), newPeer(t.plan, c)))
	}
}

// findDistant returns nil for any other process. It needs no lock.
func (t *terminus) findDistant(addr message.Addr) *peer {
	if addr.Role != message.Control || t.peers.find(addr) != nil {
		return nil
	}
	if i := slices.IndexFunc(t.linked, func(p *peer) bool { return p.addr == addr }); i >= 0 {
		return t.linked[i]
	}
	return nil
}

// receive ignores a message that is not about carried digests.
func (t *terminus) receive(from *peer, m *message.Message) {
	switch {
	case m.Carried != nil:
		t.take(from, m.Carried)
	case m.Recall != nil:
		t.takeRecall(from, m.Recall)
	}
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
	presents := []roster.Time{t.clock.Date()}
	if t.clock.Verdict() == clock.Unchecked {
		presents = append(presents, t.clock.WallAt(t.clock.Now())) // the date may be that of before a stop
	}
	var news []report.Digest
	for _, c := range load {
		for _, now := range presents {
			if d, ok := c.Digest(t.plan, now); ok && !t.repeats.Has(c) && t.timely(now, d) && t.ledger.Vouched(d) {
				t.repeats.Note(c)
				news = append(news, d)
			}
		}
	}
	t.transit.keep(news)
	t.enter(news)
	for _, p := range t.linked {
		var onward []report.Carried
		for _, d := range t.onward(p, from, news) {
			onward = append(onward, d.Carried(t.plan))
		}
		for some := range slices.Chunk(onward, carriedPerSecond) {
			t.peers.out.Send(p.addr, &message.Message{Carried: some})
		}
	}
}

// timely reports whether a digest is recent, or older and of a slot that is still silent. To compare any other would cost a read of the disk.
func (t *terminus) timely(now roster.Time, d report.Digest) bool {
	age := now.Sub(t.plan.TimeOf(d.Slot))
	return age.Abs() < ledger.Recent || age > 0 && !t.ledger.HasVersion(d.Slot)
}

func (t *terminus) enter(vouched []report.Digest) {
	for _, d := range vouched {
		t.clock.HearCarried(t.plan.TimeOf(d.Slot))
	}
	t.save(vouched)
	t.ledger.EnterCarried(t.owed(vouched))
	t.voidRetirements()
}

// owed leaves out the digests of slots that are not owed. A replica that missed one would have no gap in its place.
func (t *terminus) owed(all []report.Digest) []report.Digest {
	return slices.DeleteFunc(slices.Clone(all), func(d report.Digest) bool { return !t.ledger.Owes(d.Slot) && !t.ledger.Retired(d.Slot) })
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

// goesTo reports whether a process has a use for the digests of subregion s, or is a peer that is no further from there.
func (t *terminus) goesTo(p *peer, s int) bool {
	distance := func(p *peer) int { return max(0, p.owned.First-s, s-p.owned.Last) }
	return p.followed.Contains(s) || distance(p) <= distance(&t.peers.me) && t.peers.find(p.addr) != nil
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
