package carried

import (
	"slices"

	"example.com/levee/internal/ledger"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/clock"
	"example.com/levee/internal/shard/view"
)

// A digest that has been carried along the levee may come out at any storage node, even in another shard. The first
// process to see it checks its tag, so junk goes no further. It then goes from peer to peer towards its own shard.
// A shard in between may be down, so it also goes straight there, over links that carry nothing else.

// perMessage is how many are passed on at a time.
const perMessage = 128

// Office syncs the disk, and files orders.
type Office interface {
	AfterSync(then func())
	RecordOrder(ledger.Order)
}

// Receiver takes those digests, for one control process.
type Receiver struct {
	plan   *roster.Plan
	clock  view.Clock
	ledger *ledger.Ledger
	disk   disk.Disk
	out    message.Sender
	office Office
	heard  func(taken roster.Time)

	transit transit
	repeats report.Repeats
	// registers has what the rolls have said.
	registers map[report.Page]*register
	// loads numbers what is saved between checkpoints.
	loads uint64
	// unshown are the loads that wait for the disk, oldest first.
	unshown []load
	// savedUpTo is up to when the disk had most sensors' reports at the start, and recalledFrom the storage nodes that have been told so.
	savedUpTo    roster.Time
	recalledFrom map[message.Addr]bool
	// linked is the other control processes within a digest's journey. It is fixed.
	linked []*peer
	me     *peer
}

// peer is a control process.
type peer struct {
	addr            message.Addr
	owned, followed roster.Span
	// distant is set if it shares no storage node with this one.
	distant bool
	// unrecalled is set until it has been asked, on its present link, for the digests that were carried.
	unrecalled bool
	// recalled is set once the last page of those has come.
	recalled bool
}

// New returns a receiver, which gives heard the time of each reading that it enters.
func New(e view.Env, o Office, heard func(taken roster.Time)) *Receiver {
	process := func(c int) *peer {
		return &peer{addr: message.ControlAddr(c), owned: e.Plan.Owned(c), followed: e.Plan.Followed(c), distant: !slices.Contains(e.Plan.PeersOf(e.Index), c)}
	}
	t := &Receiver{plan: e.Plan, clock: e.Clock, ledger: e.Ledger, disk: e.Disk, out: e.Out, office: o, heard: heard,
		transit: transit{plan: e.Plan, disk: e.Disk}, repeats: report.Repeats{Size: 1 << 14}, me: process(e.Index), recalledFrom: map[message.Addr]bool{},
		registers: map[report.Page]*register{}}
	for _, c := range e.Plan.LinkedTo(e.Index) {
		t.linked = append(t.linked, process(c))
	}
	return t
}

// find returns nil for a process that is not linked.
func (t *Receiver) find(addr message.Addr) *peer {
	if i := slices.IndexFunc(t.linked, func(p *peer) bool { return p.addr == addr }); i >= 0 {
		return t.linked[i]
	}
	return nil
}

// Receive ignores a message that is not about carried digests.
func (t *Receiver) Receive(addr message.Addr, m *message.Message) {
	switch from := t.find(addr); {
	case from == nil:
	case m.Carried != nil:
		t.take(from, m.Carried)
	case m.Rolls != nil:
		t.takeRolls(from, m.Rolls)
	case m.Recall != nil:
		t.takeRecall(from, m.Recall)
	}
}

// Take takes digests that have come out at one of the storage nodes. It checks their tags.
func (t *Receiver) Take(load []report.Carried) { t.take(nil, load) }

// take is given the peer that passed them on, or nil.
func (t *Receiver) take(from *peer, load []report.Carried) {
	presents := []roster.Time{t.clock.Date()}
	if t.clock.Verdict() == clock.Unchecked {
		presents = append(presents, t.clock.WallAt(t.clock.Now())) // the date may be that of before a stop
	}
	var news []report.Digest
	for _, c := range load {
		for _, now := range presents {
			if d, ok := c.Digest(t.plan, now); ok && !t.repeats.Has(c) && !t.ledger.Revoked(d.Sensor) && t.timely(now, d) && t.ledger.Vouched(d) {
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
		for some := range slices.Chunk(onward, perMessage) {
			t.out.Send(p.addr, &message.Message{Carried: some})
		}
	}
}

// timely reports whether a digest is recent, or older and of a slot that is still silent. To compare any other would cost a read of the disk.
func (t *Receiver) timely(now roster.Time, d report.Digest) bool {
	age := now.Sub(t.plan.TimeOf(d.Slot))
	return age.Abs() < ledger.Recent || age > 0 && !t.ledger.HasVersion(d.Slot)
}

func (t *Receiver) enter(vouched []report.Digest) {
	for _, d := range vouched {
		t.heard(t.plan.TimeOf(d.Slot))
	}
	t.save(vouched)
}

// owed leaves out the digests of slots that are not owed. A replica that missed one would have no gap in its place.
func (t *Receiver) owed(all []report.Digest) []report.Digest {
	return slices.DeleteFunc(slices.Clone(all), func(d report.Digest) bool { return !t.ledger.Owes(d.Slot) && !t.ledger.Retired(d.Slot) })
}

// VoidRetirements ends those whose sensors have been heard along the levee, so that their slots are owed at every replica.
func (t *Receiver) VoidRetirements() {
	for _, o := range t.ledger.Voids(t.ledger.CarriedReturns()) {
		t.office.RecordOrder(o)
	}
}

// passesTo reports whether a peer may be sent what another has passed on. Nothing goes back to the sender, or to its shard if that
// is another. The process's own replicas are sent it, since their links to the sender may be down.
func (t *Receiver) passesTo(p, from *peer) bool {
	return p != from && (from == nil || p.owned != from.owned || p.owned == t.me.owned)
}

// onward returns the digests that a peer is to be sent.
func (t *Receiver) onward(p, from *peer, news []report.Digest) []report.Digest {
	if !t.passesTo(p, from) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(news), func(d report.Digest) bool { return !t.goesTo(p, d.Subregion) })
}

// goesTo reports whether a process has a use for the digests of subregion s, or is a peer that is no further from there.
func (t *Receiver) goesTo(p *peer, s int) bool {
	distance := func(p *peer) int { return max(0, p.owned.First-s, s-p.owned.Last) }
	return p.followed.Contains(s) || distance(p) <= distance(t.me) && !p.distant
}
