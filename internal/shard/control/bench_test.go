package control_test

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/control"
	"example.com/levee/internal/storage"
)

// bench wires real storage nodes to real control processes, with no radio:
// tests decide what each node hears and what becomes of each message.
type bench struct {
	t         *testing.T
	plan      *roster.Plan
	authority keys.Authority
	ring      *keys.Ring
	now       roster.Time
	starts    signedlog.Incarnation

	nodes map[message.Addr]message.Node
	order []message.Addr
	disks map[message.Addr]*disk.Memory
	work  []func()
	// origins counts the copies that have been put in the place of each disk.
	origins map[message.Addr]uint64
	// firstKeys is nil if the storage nodes' follow from the authority's.
	firstKeys *keys.Public
	// signers has the keys of storage nodes that have been rekeyed, or that have firstKeys.
	signers map[message.Addr]ed25519.PrivateKey

	// tamper may change or drop (nil) each message.
	tamper func(from, to message.Addr, m *message.Message) *message.Message
	// mute sensors report nothing by themselves.
	mute           map[roster.SensorID]bool
	receipts       map[report.ID]report.Receipt
	unacknowledged []*sending
	// book is nil unless the processes that start are to share one.
	book *revision.Book
	// wall and grace are given to the control processes that start.
	wall  func() roster.Time
	grace func() time.Duration
	// setAhead is how much of now came by setting the wall clocks, and so is not on the monotonic ones.
	setAhead time.Duration
	// timersLate is added to each step, since real timers never fire on time.
	timersLate time.Duration
}

const (
	perSubregion = 10
	step         = 50 * time.Millisecond
	ordinary     = roster.Value(400)
	alarming     = roster.Value(834)
)

func store(i int) message.Addr  { return message.Addr{Role: message.Storage, Index: i} }
func center(i int) message.Addr { return message.Addr{Role: message.Control, Index: i} }

// newBench starts five subregions of ten sensors, with a 10 s period.
func newBench(t *testing.T, adjust ...func(*roster.Config)) *bench {
	c := roster.DefaultConfig(roster.TimeOf(time.Date(2027, 1, 4, 10, 0, 0, 0, time.UTC)), 5)
	c.Period = 10 * time.Second
	for s := range c.Sensors {
		c.Sensors[s] = perSubregion
	}
	for _, f := range adjust {
		f(&c)
	}
	plan, err := roster.NewPlan(c)
	if err != nil {
		t.Fatal(err)
	}
	b := &bench{t: t, plan: plan, authority: keys.Authority{Secret: keys.Secret{1}}, now: plan.Start - 1,
		nodes: map[message.Addr]message.Node{}, disks: map[message.Addr]*disk.Memory{}, origins: map[message.Addr]uint64{},
		mute: map[roster.SensorID]bool{}, receipts: map[report.ID]report.Receipt{}}
	b.ring = b.authority.Ring()
	for s := range plan.Subregions() {
		b.order = append(b.order, store(s))
	}
	for c := range plan.Controls() {
		b.order = append(b.order, center(c))
	}
	for _, who := range b.order {
		b.start(who, disk.NewMemory())
	}
	return b
}

type outlet struct {
	*bench
	from message.Addr
}

// Send passes each message through its wire form, as a socket would.
func (o outlet) Send(to message.Addr, m *message.Message) {
	wire := message.Encode(m)
	o.work = append(o.work, func() {
		m, err := message.Decode(wire)
		if err != nil {
			o.t.Fatal(err)
		}
		if o.tamper != nil {
			m = o.tamper(o.from, to, m)
		}
		if node := o.nodes[to]; node != nil && m != nil {
			node.Receive(o.now, o.from, m)
		}
	})
}

func (b *bench) start(who message.Addr, d *disk.Memory) {
	b.starts += 1 << 40
	var node message.Node
	var err error
	d.OnSync = func(ticket uint64) {
		b.work = append(b.work, func() {
			if b.nodes[who] == node {
				d.Flush(ticket)
				node.Synced(b.now, ticket)
			}
		})
	}
	if who.Role == message.Control {
		node, err = control.Open(b.now, control.Options{Plan: b.plan, Index: who.Index, Authority: b.authority, Public: b.firstKeys, Revisions: b.book,
			Incarnation: b.starts, Disk: d, Origin: b.origins[who], Out: outlet{b, who}, Wall: b.wall, Grace: b.grace,
			Monotonic: func() steady.Time { return steady.Start.Add(b.now.Sub(b.plan.Start) - b.setAhead) }})
	} else {
		own := b.authority.Storage(who.Index)
		if signer := b.signers[who]; signer != nil {
			own.Signer = signer
		}
		node, err = storage.Open(b.now, storage.Options{Plan: b.plan, Index: who.Index, Keys: own, Revisions: b.book,
			Public: b.public(), Incarnation: b.starts, Disk: d, Out: outlet{b, who}, DialStandbys: func([]int) {},
			Air: func(_ roster.Time, receipts []report.Receipt) {
				for _, r := range receipts {
					if r.Wait { // it is neither a receipt nor a note of custody
						continue
					}
					if last, sent := b.receipts[r.Report]; !sent || last.Custody || !r.Custody { // a note hides no receipt
						b.receipts[r.Report] = r
					}
				}
			}})
	}
	if err != nil {
		b.t.Fatal(err)
	}
	b.nodes[who], b.disks[who] = node, d
	b.connect(who)
}

// putBack starts a process on a copy of its files. To start it on an earlier disk is like a snapshot of its whole volume.
func (b *bench) putBack(who message.Addr, d *disk.Memory) {
	b.origins[who]++
	b.start(who, d)
}

// connect makes a process's links anew.
func (b *bench) connect(who message.Addr) {
	for _, other := range b.order {
		if b.nodes[who] != nil && b.nodes[other] != nil && (b.dials(who, other) || b.dials(other, who)) {
			b.nodes[who].Connected(b.now, other)
			b.nodes[other].Connected(b.now, who)
		}
	}
}

func (b *bench) dials(from, to message.Addr) bool {
	if from.Role == message.Storage {
		return slices.Contains(message.Controls(append(b.plan.ControlsOf(from.Index), b.plan.StandbysOf(from.Index)...)), to)
	}
	return slices.Contains(message.Controls(b.plan.LinkedTo(from.Index)), to)
}

// heal ends the tampering. A link that has lost more than probes has broken, so all are made anew.
func (b *bench) heal() {
	b.tamper = nil
	for c := range b.plan.Controls() {
		b.connect(center(c))
	}
}

func (b *bench) public() *keys.Public {
	if b.firstKeys != nil {
		return b.firstKeys
	}
	return b.authority.Public(roster.Span{Last: b.plan.Subregions() - 1})
}

func (b *bench) kill(who message.Addr) { delete(b.nodes, who) }

// afterPowerCut returns the node's disk without anything that it had not synced.
func (b *bench) afterPowerCut(who message.Addr) *disk.Memory {
	return b.disks[who].Copy(b.disks[who].Unflushed())
}

func (b *bench) control(i int) *control.Node { return b.nodes[center(i)].(*control.Node) }

func (b *bench) drain() {
	for len(b.work) > 0 {
		next := b.work[0]
		b.work = b.work[1:]
		next()
	}
}

// run lets time pass while every sensor that is not mute reports from the middle of its home.
func (b *bench) run(d time.Duration) {
	for end := b.now.Add(d); b.now < end; {
		before := b.now
		b.now = b.now.Add(step + b.timersLate)
		for id := range roster.SensorID(b.plan.Enrolled()) {
			if p := b.plan.LastDue(id, b.now); p > b.plan.LastDue(id, before) && !b.mute[id] {
				b.unacknowledged = append(b.unacknowledged, &sending{b.reading(id, p, ordinary), b.now})
			}
		}
		b.unacknowledged = slices.DeleteFunc(b.unacknowledged, b.resend)
		for _, who := range b.order {
			if node := b.nodes[who]; node != nil && node.Due() <= b.now {
				node.Tick(b.now)
			}
		}
		b.drain()
	}
}

type sending struct {
	*report.Report
	due roster.Time
}

// resend sends a report every few seconds, as a sensor would, and reports
// whether it has its receipt.
func (b *bench) resend(s *sending) bool {
	if b.now < s.due {
		return false
	}
	sealed := b.seal(s.Report)
	if _, sent := b.receipts[report.IDOf(sealed)]; sent {
		return true
	}
	s.due = b.now.Add(3 * time.Second)
	b.hearBytes(s.Subregion, sealed)
	return false
}

func (b *bench) reading(id roster.SensorID, p roster.Period, v roster.Value) *report.Report {
	home, _ := b.plan.Home(id)
	return &report.Report{Header: report.Header{Slot: roster.Slot{Sensor: id, Period: p}, Subregion: home, X: 128, HasReading: true, Value: v}}
}

// skip has a sensor leave its next slot to the test, and returns that slot's alarming reading.
func (b *bench) skip(id roster.SensorID) *report.Report {
	r := b.reading(id, b.plan.LastDue(id, b.now)+1, alarming)
	b.mute[id] = true
	b.run(b.plan.TimeOf(r.Slot).Sub(b.now))
	b.mute[id] = false
	return r
}

func (b *bench) seal(r *report.Report) []byte { return r.Encode(b.plan, b.ring.For(r.Sensor)) }

func (b *bench) hear(s int, r *report.Report) report.ID { return b.hearBytes(s, b.seal(r)) }

func (b *bench) hearBytes(s int, sealed []byte) report.ID {
	if node := b.nodes[store(s)]; node != nil {
		node.(*storage.Node).Hear(b.now, sealed)
	}
	return report.IDOf(sealed)
}

// witness has carriers bring the reading's digest to its subregion.
func (b *bench) witness(r *report.Report, carriers ...roster.SensorID) {
	for _, id := range carriers {
		carry := b.reading(id, r.Period, 0)
		carry.HasReading = false
		carry.Block.Plain = []report.Digest{r.Claim(b.plan).Digest(b.ring.For(r.Sensor))}
		b.hear(r.Subregion, carry)
	}
}

// acknowledged reports whether the sensor would accept the receipt that it was sent.
func (b *bench) acknowledged(id report.ID, r *report.Report) bool {
	receipt, sent := b.receipts[id]
	k := b.authority.Sensor(b.plan, r.Sensor)
	share := func(node int) keys.Tag { return id.Share(keys.NewMAC(k.Receipt[node])) }
	for _, backup := range b.plan.Backups(r.Subregion) {
		if sent && !receipt.Custody && receipt.Tag == share(r.Subregion)^share(backup) {
			return true
		}
	}
	return false
}

// above80 is the Authority's query over one subregion, from the start until now.
func (b *bench) above80(s int) query.Query {
	return query.Query{Kind: roster.Pressure, Values: roster.Range{Min: 801, Max: roster.MaxValue},
		Subregions: []int{s}, From: b.plan.Start - 1e6, To: b.now}
}

func (b *bench) askAt(c int, q query.Query) *api.Answer {
	ready := false
	q.Watermark = b.control(c).Watermark(b.now)
	ticket := b.control(c).Begin(b.now, q, func() { ready = true })
	b.drain()
	for limit := b.now.Add(10 * time.Second); !ready; b.run(step) {
		if b.now > limit {
			b.t.Fatal("the query was never answered")
		}
	}
	return ticket.Answer()
}

func (b *bench) ask(s int) *api.Answer { return b.askAt(0, b.above80(s)) }

func (b *bench) expect(a *api.Answer, label api.Label, rows, gaps int) *api.Answer {
	b.t.Helper()
	if a.Label != label || len(a.Readings) != rows || len(a.Gaps) != gaps {
		b.t.Fatalf("want %s with %d rows and %d gaps, got %+v", label, rows, gaps, a)
	}
	return a
}

// lie has a storage node rewrite and sign again every statement that it makes.
func (b *bench) lie(node int, rewrite func(*signedlog.Statement)) {
	b.tamper = func(from, _ message.Addr, m *message.Message) *message.Message {
		if unabridge(m); from == store(node) && m.Answer != nil {
			if s, err := signedlog.OpenStatement(m.Answer.Statement, b.public()); err == nil {
				rewrite(s)
				m.Answer.Statement = s.Sign(b.authority.Storage(node).Signer)
			}
		}
		return m
	}
}

// unabridge has an inquiry bring a whole statement, which a test can then rewrite.
func unabridge(m *message.Message) {
	if m.Inquiry != nil {
		m.Inquiry.Expect = 0
	}
}

// logIn returns the log whose batches a message brings, if any.
func logIn(m *message.Message) (_ signedlog.Log, ok bool) {
	switch {
	case m.Relay != nil:
		return logIn(m.Relay.Message)
	case m.Push != nil:
		return m.Push.Log, true
	case m.Batches != nil:
		return m.Batches.Fetch.Log, true
	}
	return signedlog.Log{}, false
}
