package attack

import (
	"crypto/ed25519"
	"slices"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// Node is a storage node as its host drives it.
type Node interface {
	message.Node
	Hear(now roster.Time, encoded []byte)
}

// Outlets is a storage node's ways out: to its peers, and to its radio.
type Outlets struct {
	Out message.Sender
	Air func(now roster.Time, receipts []report.Receipt)
}

// capturedStorage wraps an honest storage node, and sees all that goes into it and comes out.
type capturedStorage struct {
	capturedNode
	index   int
	own     keys.Storage
	public  *keys.Public
	ring    *keys.Ring
	inner   Node
	outlets Outlets
	fork    fork
	swamp   swamp
	// expected is what the inquiry in hand expects. The honest node is not told, so that it gives all its rows.
	expected uint64
	// leader is the control process that probed last.
	leader message.Addr
	// told is the slots whose attacked event is recorded, by period.
	told map[roster.Period][]roster.SensorID
	// earlier is reports heard long enough ago to be worth replaying.
	earlier [][]byte
}

// Storage opens a storage node with the given function, and wraps it if it is ever captured.
// Whoever captured it before its keys were issued does not have them.
func (g *Adversary) Storage(index int, own keys.Storage, issued roster.Time, outlets Outlets, open func(Outlets) (Node, error)) (Node, error) {
	var attacks []*activeAttack
	for _, p := range g.attacks {
		if p.OnStorage() && p.From >= issued && (p.Subregion == index || p.Kind == Collude && slices.Contains(g.Plan.Backups(p.Subregion), index)) {
			attacks = append(attacks, p)
		}
	}
	if len(attacks) == 0 {
		return open(outlets)
	}
	t := &capturedStorage{
		capturedNode: newCapturedNode(g, message.StorageName(index), attacks, func(p *activeAttack) roster.Time { return p.From }), index: index, own: own, ring: own.Ring(), outlets: outlets,
		public: &keys.Public{Storage: map[int]ed25519.PublicKey{index: ed25519.PublicKey(own.Signer[ed25519.SeedSize:])}},
		told:   map[roster.Period][]roster.SensorID{},
	}
	t.seat, t.fork = &t.index, newFork(t)
	var err error
	t.inner, err = open(Outlets{Out: t, Air: t.air})
	if err != nil {
		return nil, err
	}
	return t, nil
}

func (t *capturedStorage) Due() roster.Time { return min(t.inner.Due(), t.nextCapture(), t.swampDue()) }

func (t *capturedStorage) Tick(now roster.Time) {
	t.advance(now)
	t.flood()
	t.inner.Tick(now)
}

func (t *capturedStorage) Connected(now roster.Time, peer message.Addr) {
	t.advance(now)
	t.fork.unled = true
	t.inner.Connected(now, peer)
}

func (t *capturedStorage) Disconnected(now roster.Time, peer message.Addr) {
	t.advance(now)
	t.fork.unled = true
	t.inner.Disconnected(now, peer)
}

func (t *capturedStorage) Synced(now roster.Time, ticket uint64) {
	t.advance(now)
	t.inner.Synced(now, ticket)
}

// attackedOnce records the first attack on a slot that may be asked for again and again.
func (t *capturedStorage) attackedOnce(s roster.Slot) {
	if !slices.Contains(t.told[s.Period], s.Sensor) {
		t.told[s.Period] = append(t.told[s.Period], s.Sensor)
		t.attacked(s)
	}
}

// refusal returns the attack that keeps a report out of the log, if any.
func (t *capturedStorage) refusal(encoded []byte) (*activeAttack, *report.Report) {
	p := t.doing(DropBeforeAck, DropWithWitnesses, AskToWait, AckUnreplicated, StallChallenges, Collude)
	if p == nil {
		return nil, nil
	}
	r, err := report.Parse(t.Plan, encoded)
	if err != nil || r.Subregion != p.Subregion || !p.wants(r.Slot) ||
		!r.Alarming(t.Plan) && (p.Kind != DropWithWitnesses && p.Kind != AskToWait || !r.TellsOfAlarm(t.Plan)) {
		return nil, nil
	}
	return p, r
}

func (t *capturedStorage) Hear(now roster.Time, encoded []byte) {
	t.advance(now)
	p, r := t.refusal(encoded)
	if p == nil {
		t.pad(encoded)
		t.inner.Hear(now, encoded)
		return
	}
	if r.HasReading {
		t.attacked(r.Slot)
	}
	id := report.IDOf(encoded)
	half := report.Receipt{Report: id, Slot: r.Slot, Tag: id.Share(t.ring.For(r.Sensor))}
	switch p.Kind {
	case AskToWait:
		t.outlets.Air(now, []report.Receipt{{Report: id, Slot: r.Slot, Tag: id.WaitTag(t.ring.For(r.Sensor)), Wait: true}})
	case AckUnreplicated:
		t.outlets.Air(now, []report.Receipt{half})
	case Collude:
		accomplice := p.Subregion
		if accomplice == t.index {
			accomplice = t.Plan.Backups(t.index)[0]
		}
		// An empty first receipt asks the accomplice to finish the second.
		t.outlets.Out.Send(t.leader, &message.Message{Receipts: &message.Receipts{Peer: accomplice, List: []report.Receipt{{}, half}}})
	}
}

// pad logs false reports beside a real one.
func (t *capturedStorage) pad(encoded []byte) {
	p := t.doing(ForgeRows, AlterRows, ReplayRows)
	if p == nil {
		return
	}
	r, err := report.Parse(t.Plan, encoded)
	if err != nil || !r.HasReading || !p.wants(r.Slot) {
		return
	}
	const replayDistance = 1024
	switch {
	case p.Kind == ReplayRows:
		t.earlier = append(t.earlier, slices.Clone(encoded))
		if len(t.earlier) > replayDistance {
			t.inner.Hear(t.now, t.earlier[0])
			t.earlier = t.earlier[1:]
		}
		return
	case p.Kind == AlterRows && r.Alarming(t.Plan):
		r.Value = harmless(t.Plan, r.Sensor)
	case p.Kind == ForgeRows && r.Sensor%16 == 1:
		r.Value = forgedValue
	default:
		return
	}
	// The only key that it shares with the sensor is the wrong one.
	t.inner.Hear(t.now, r.Encode(t.Plan, t.ring.For(r.Sensor)))
}

func (t *capturedStorage) Receive(now roster.Time, from message.Addr, m *message.Message) {
	t.advance(now)
	t.fork.catchUp(from)
	if m.Probe != nil {
		t.leader, t.fork.unled = from, t.fork.unled && m.Probe.Standby
	}
	if m.Inquiry != nil {
		inFull := *m.Inquiry
		t.expected, inFull.Expect, m = m.Inquiry.Expect, 0, &message.Message{Inquiry: &inFull}
	}
	switch {
	case m.Receipts != nil && len(m.Receipts.List) == 2 && m.Receipts.List[0] == report.Receipt{}:
		whole := m.Receipts.List[1]
		whole.Tag ^= whole.Report.Share(t.ring.For(whole.Slot.Sensor))
		t.outlets.Out.Send(from, &message.Message{Receipts: &message.Receipts{Peer: m.Receipts.Peer, List: []report.Receipt{whole}}})
	case m.Inquiry != nil && len(m.Inquiry.Slots) > 0 && t.doing(StallChallenges) != nil:
	case t.doing(RefusingBackup) != nil && t.forBackup(m):
	default:
		t.inner.Receive(now, from, t.fork.inward(m))
	}
}

// forBackup reports whether the message asks something of the node as a backup.
func (t *capturedStorage) forBackup(m *message.Message) bool {
	return m.Push != nil && m.Push.Log.Subregion != t.index ||
		m.Batches != nil && m.Batches.Fetch.Log.Subregion != t.index ||
		m.Fetch != nil && m.Fetch.Log.Subregion != t.index ||
		m.Inquiry != nil && m.Inquiry.Subregion != t.index
}

// Send implements message.Sender for the honest node.
func (t *capturedStorage) Send(to message.Addr, m *message.Message) {
	if t.fork.reading && m.Batches != nil {
		for _, b := range m.Batches.Batches {
			t.fork.judge(b)
		}
		return
	}
	m = t.fork.outward(m)
	switch {
	case m.Answer != nil && m.Answer.Statement != nil:
		m = &message.Message{Answer: t.falsify(m.Answer)}
	case m.Receipts != nil:
		m = &message.Message{Receipts: &message.Receipts{Peer: m.Receipts.Peer, List: t.fork.earned(m.Receipts.List)}}
	case (m.Carried != nil || m.Rolls != nil) && t.doing(Hide, HideBatches, DropBeforeAck, DropWithWitnesses, AskToWait, StallChallenges, Collude) != nil:
		return
	case t.doing(Hide, HideBatches) != nil:
		m = t.censor(m)
	}
	if m != nil && t.doing(LyingBackup) != nil {
		m = t.slander(m)
	}
	if m != nil {
		t.outlets.Out.Send(to, m)
	}
}

func (t *capturedStorage) air(now roster.Time, receipts []report.Receipt) {
	t.outlets.Air(now, t.fork.earned(receipts))
}

// censor keeps batches with alarming readings from a control process that
// fetches. It cannot edit them without signing two histories. One that it does not push earns no receipt.
func (t *capturedStorage) censor(m *message.Message) *message.Message {
	p := t.doing(Hide, HideBatches)
	telling := func(b *signedlog.Batch) bool {
		return b.Log == signedlog.Log{Subregion: t.index} && slices.ContainsFunc(b.Entries, func(encoded []byte) bool {
			h, err := report.ParseHeader(t.Plan, encoded)
			hidden := err == nil && h.HasReading && h.Subregion == t.index && t.hides(p, signedlog.Row{Slot: h.Slot, Value: h.Value})
			if hidden && p.Kind == HideBatches {
				t.attackedOnce(h.Slot)
			}
			return hidden
		})
	}
	if m.Push != nil && p.Kind == HideBatches && telling(m.Push) {
		return nil
	}
	if m.Batches != nil {
		if i := slices.IndexFunc(m.Batches.Batches, telling); i >= 0 {
			short := *m.Batches
			short.Batches = short.Batches[:i]
			return &message.Message{Batches: &short}
		}
	}
	return m
}
