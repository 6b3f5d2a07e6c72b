package control

import (
	"math"
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/catalog"
	"example.com/levee/internal/shard/clock"
	"example.com/levee/internal/shard/fresh"
	"example.com/levee/internal/shard/office"
)

// rig is a control process with no timer, whose peers are silent. A test sets its state, calls one
// of its parts and reads what was sent, which reaches cases that a whole network seldom does.
type rig struct {
	*Node
	t *testing.T
	// sub is subregion 2, whose sensors are 20 to 29, and primary its storage node.
	sub     *subregion
	primary *storageNode
	// sent has gone to storage nodes, and told to peers, but for the signs of life.
	sent, told []sentMessage
	ring       *keys.Ring
	signers    map[int]keys.Storage
}

type sentMessage struct {
	to int
	*message.Message
}

// live is the chain that every storage node of a rig writes.
const live signedlog.Incarnation = 7

// newRig returns a process that has caught up, ten minutes into a network with a 10 s period.
func newRig(t *testing.T, adjust ...func(*roster.Config)) *rig {
	c := roster.DefaultConfig(1.8e18, 5)
	c.Period, c.Sensors = 10*time.Second, slices.Repeat([]int{10}, 5)
	for _, f := range adjust {
		f(&c)
	}
	plan, err := roster.NewPlan(c)
	if err != nil {
		t.Fatal(err)
	}
	r := &rig{t: t, signers: map[int]keys.Storage{}}
	r.open(Options{Plan: plan, Authority: keys.Authority{Secret: keys.Secret{1}}, Disk: disk.NewMemory(), Out: r})
	return r
}

// open starts the next incarnation.
func (r *rig) open(o Options) {
	o.Incarnation += 1 << 40
	var err error
	r.Node, err = Open(o.Plan.Start, o)
	if err != nil {
		r.t.Fatal(err)
	}
	r.ring, r.sub, r.primary = r.Authority.Ring(), r.layout.subregion(2), r.layout.node(2)
	for _, node := range r.layout.nodes {
		node.replied, node.incarnation, node.chain, node.trouble = 1, live, live, message.Well
		r.signers[node.addr.Index] = r.Authority.Storage(node.addr.Index)
	}
	r.startup.ready.Store(true)
	r.precaution.synced = math.MaxUint64 // nobody plays its twin, or ends its syncs unasked
	r.at(o.Plan.PeriodStart(60))
}

// restart opens the disk again, without peers that keep revisions.
func (r *rig) restart() {
	o := r.Options
	o.Revisions = nil
	r.open(o)
}

func (r *rig) Send(to message.Addr, m *message.Message) {
	if to.Role == message.Storage {
		r.sent = append(r.sent, sentMessage{to.Index, m})
	} else if m.Leading == nil {
		r.told = append(r.told, sentMessage{to.Index, m})
	}
}

func (r *rig) now() roster.Time { return r.clock.Now() }

func (r *rig) steady() steady.Time { return r.clock.Steady() }

// at sets the clock, and has every storage node and a sensor agree with it.
func (r *rig) at(now roster.Time) { r.setClock(now, 0) }

func (r *rig) after(d time.Duration) { r.at(r.now().Add(d)) }

// setClock is at, but with the storage nodes' clocks so far ahead.
func (r *rig) setClock(now roster.Time, ahead time.Duration) {
	r.checkClock(now, ahead)
	r.clock.Hear(0, now+1)
}

// checkClock is setClock with no sensor heard.
func (r *rig) checkClock(now roster.Time, ahead time.Duration) {
	r.doubtClock(now)
	for node := range r.layout.nodes {
		r.clock.Compare(node, now, now.Add(ahead))
	}
	r.clock.publish()
}

// doubtClock sets the clock, and leaves it unchecked.
func (r *rig) doubtClock(now roster.Time) {
	r.clock.Keeper = clock.NewKeeper(now, now, len(r.layout.nodes), len(r.layout.nodes))
	r.clock.steady, r.clock.steadyAt = r.steady().Add(max(0, now.Sub(r.clock.steadyAt))), now
	r.clock.publish()
}

// link gives a node's link a round trip.
func (r *rig) link(node *storageNode, trip time.Duration) { r.probes.answered(node, trip, 0) }

func readingOf(id roster.SensorID, p roster.Period) *report.Report {
	return &report.Report{Header: report.Header{Slot: roster.Slot{Sensor: id, Period: p}, Subregion: int(id / 10), HasReading: true, Value: 834}}
}

// telling returns a report without a reading, in which a sensor tells of an earlier one of its own.
func (r *rig) telling(of *report.Report, p roster.Period) *report.Report {
	later := readingOf(of.Sensor, p)
	later.HasReading, later.Earlier = false, []report.Claim{of.Claim(r.Plan)}
	return later
}

func (r *rig) entries(reports ...*report.Report) (entries [][]byte) {
	for _, rep := range reports {
		entries = append(entries, rep.Encode(r.Plan, r.ring.For(rep.Sensor)))
	}
	return entries
}

// logIn has a primary log a batch, and the process read it.
func (r *rig) logIn(s int, entries ...[]byte) *signedlog.Batch {
	sub := r.layout.subregion(s)
	b := sub.data.Append(r.signers[s].Signer, live, entries)
	r.reader.enter(sub, b)
	return b
}

func (r *rig) log(reports ...*report.Report) *signedlog.Batch {
	return r.logIn(2, r.entries(reports...)...)
}

// allReport has every sensor report one period.
func (r *rig) allReport(p roster.Period) {
	for s := range r.layout.followed.All {
		var reports []*report.Report
		for _, id := range r.Plan.Members(s)[:10] {
			reports = append(reports, readingOf(id, p))
		}
		r.logIn(s, r.entries(reports...)...)
	}
}

// asked removes and returns the inquiries sent so far.
func (r *rig) asked() (all []sentMessage) {
	for _, m := range r.sent {
		if m.Inquiry != nil {
			all = append(all, m)
		}
	}
	r.sent = nil
	return all
}

// onlyAsked is asked, and requires there to be just one.
func (r *rig) onlyAsked() sentMessage {
	r.t.Helper()
	all := r.asked()
	if len(all) != 1 {
		r.t.Fatalf("%d inquiries were sent", len(all))
	}
	return all[0]
}

// statement returns the true answer to an inquiry, after any lies.
func (r *rig) statement(m sentMessage, lies ...func(*signedlog.Statement)) codec.Signed {
	s := &signedlog.Statement{Node: m.to, Inquiry: m.Inquiry.Inquiry}
	s.Rows, _ = r.sub.data.Rows(&s.Inquiry)
	for _, lie := range lies {
		lie(s)
	}
	return s.Sign(r.signers[m.to].Signer)
}

func (r *rig) reply(m sentMessage, statement codec.Signed) {
	r.auditor.TakeAnswer(r.layout.node(m.to), &message.Answer{ID: m.Inquiry.ID, Statement: statement})
}

// answerAll answers inquiries, and those that follow from them, and returns them all.
func (r *rig) answerAll(lies ...func(*signedlog.Statement)) (all []*signedlog.Inquiry) {
	for asked := r.asked(); len(asked) > 0; asked = r.asked() {
		for _, m := range asked {
			all = append(all, &m.Inquiry.Inquiry)
			r.reply(m, r.statement(m, lies...))
		}
	}
	return all
}

// records returns what has been filed about subregion 2.
func (r *rig) records() (all []office.Record) {
	for b := range r.sub.office.Since(nil) {
		all = append(all, office.RecordsOf(b)...)
	}
	return all
}

// expireTo has the other replica move subregion 2's horizon.
func (r *rig) expireTo(h signedlog.Horizon) {
	h.Log = r.sub.data.Log
	r.history.TakeHorizon(h.Sign(r.Authority.Signer()))
}

// child returns a batch of subregion 2's log that the process has not seen.
func (r *rig) child(parent signedlog.Head, reports ...*report.Report) *signedlog.Batch {
	return signedlog.Sign(r.signers[2].Signer, signedlog.Contents{Log: r.sub.data.Log, Parent: parent, Entries: r.entries(reports...)})
}

// record returns a batch of subregion 2's office log that the process has not seen.
func (r *rig) record(parent signedlog.Head) *signedlog.Batch {
	return signedlog.Sign(r.Authority.Signer(), signedlog.Contents{Log: r.sub.office.Log, Parent: parent})
}

// root is the parent of a chain's first batch.
var root = signedlog.Head{Incarnation: live}

func (r *rig) tell(from int, m message.Message) { r.Receive(r.now(), r.layout.node(from).addr, &m) }

// push has subregion 2's primary send batches.
func (r *rig) push(batches ...*signedlog.Batch) {
	for _, b := range batches {
		r.tell(2, message.Message{Push: b})
	}
}

// claims has a holder of subregion 2 name a batch, in reply to every probe that a query can be waiting for.
func (r *rig) claims(rank int, b *signedlog.Batch) *holder {
	h := r.sub.holders[rank]
	h.claim(holding(b))
	h.node.replied = r.probes.nextRound()
	h.noteReply(r.steady(), h.node.replied)
	return h
}

func holding(batches ...*signedlog.Batch) (all []message.Holding) {
	for _, b := range batches {
		all = append(all, message.Holding{Log: b.Log, Vector: signedlog.Vector{b.Head}})
	}
	return all
}

// readAsOf has the ledger catch up with a holder's reply to a round.
func (h *holder) readAsOf(round fresh.Round) {
	h.reading.Replied(steady.Start, round, position{})
	h.reading.CatchUp()
}

// brings has a holder of subregion 2 name each batch in turn, and deliver it if it is asked to.
func (r *rig) brings(from int, batches ...*signedlog.Batch) {
	for _, b := range batches {
		s, h := r.layout.node(from).source(b.Log)
		h.claim(holding(b))
		s.Reset()
		r.sent = nil
		r.intake.catchUp(h)
		for _, m := range r.sent {
			if m.Fetch != nil {
				r.tell(from, message.Message{Batches: &message.Batches{Fetch: *m.Fetch, Batches: []*signedlog.Batch{b}}})
			}
		}
	}
}

// deliver has a holder answer the fetch that its claim brings.
func (r *rig) deliver(h *holder, batches ...*signedlog.Batch) {
	r.t.Helper()
	r.sent = nil
	if r.intake.catchUp(h); len(r.sent) != 1 {
		r.t.Fatalf("the claim brings %d messages", len(r.sent))
	}
	r.tell(h.node.addr.Index, message.Message{Batches: &message.Batches{Fetch: *r.sent[0].Fetch, Batches: batches}})
}

// sends counts the messages of some kind that a call sends.
func (r *rig) sends(is func(*message.Message) bool, do func()) (count int) {
	r.sent = nil
	do()
	for _, m := range r.sent {
		if is(m.Message) {
			count++
		}
	}
	return count
}

// auditedTo has a peer say that a subregion's primary has signed for its rows up to a time, or now if that is sooner.
func (r *rig) auditedTo(sub *subregion, to roster.Time) {
	r.auditor.TakeAudited(&message.Audited{Subregion: sub.index, To: to})
}

// readEntry lists a segment.
func (r *rig) readEntry(e catalog.Entry) {
	r.history.Apply(r.layout.subregion(e.ID.Subregion).view, signedlog.Head{}, office.Record{Segment: &e})
}

// beginsAudit reports whether a subregion's audit can begin, which it cannot while one is waiting for its answer.
func (r *rig) beginsAudit(sub *subregion) bool {
	return r.sends(func(m *message.Message) bool { return m.Inquiry != nil }, func() { r.auditor.Audit(sub.view) }) > 0
}
