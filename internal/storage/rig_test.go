package storage_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/storage"
)

// The node under test is storage 3 of 7, so its backups are 2 and 4.
const self = 3

var (
	authority           = keys.Authority{Secret: keys.Secret{1}}
	center, otherCenter = message.ControlAddr(0), message.ControlAddr(1)
)

type sent struct {
	to message.Addr
	*message.Message
}

// rig is one storage node, with the test in the place of the control center.
type rig struct {
	*testing.T
	plan *roster.Plan
	node *storage.Node
	disk *disk.Memory
	now  roster.Time
	// leader probes the node each second that the test waits, unless cut is set.
	leader  message.Addr
	probeAt roster.Time
	cut     bool

	sent     []sent
	receipts []report.Receipt
	// waits has the wait notes, which are not among the receipts.
	waits []report.Receipt
	// unsynced is the disk's latest Sync, which finishes when the test says so.
	unsynced uint64
	// tips holds the head of each neighbour's log.
	tips map[int]signedlog.Head
	// hail and revisions are given to the node when it opens, and may be nil.
	hail      func()
	revisions *revision.Book
}

func newRig(t *testing.T) *rig {
	plan, err := roster.NewPlan(roster.DefaultConfig(1e18, 7))
	if err != nil {
		t.Fatal(err)
	}
	r := &rig{T: t, plan: plan, leader: center, now: plan.Start.Add(time.Hour), tips: map[int]signedlog.Head{}}
	r.become(self)
	return r
}

func (r *rig) open(index int) (err error) {
	r.unsynced = 0
	r.node, err = storage.Open(r.now, storage.Options{
		Plan: r.plan, Index: index, Keys: authority.Storage(index), Public: authority.Public(roster.Span{Last: 6}),
		Incarnation: signedlog.Incarnation(r.now), Disk: r.disk, Out: r, Hail: r.hail, Revisions: r.revisions,
		Air: r.air,
	})
	if err == nil {
		r.lead()
	}
	return err
}

func (r *rig) air(_ roster.Time, receipts []report.Receipt) {
	for _, receipt := range receipts {
		if receipt.Wait {
			r.waits = append(r.waits, receipt)
		} else {
			r.receipts = append(r.receipts, receipt)
		}
	}
}

func (r *rig) Send(to message.Addr, m *message.Message) { r.sent = append(r.sent, sent{to, m}) }

func (r *rig) count(is func(sent) bool) int {
	return len(slices.DeleteFunc(slices.Clone(r.sent), func(s sent) bool { return !is(s) }))
}

// lead has the leader probe the node, and forgets the reply.
func (r *rig) lead() {
	if r.probeAt = r.now.Add(time.Second); !r.cut {
		before := len(r.sent)
		replies := r.tell(message.Message{Probe: new(message.Probe)})
		r.sent = r.sent[:before+len(slices.DeleteFunc(replies, func(s sent) bool { return s.Status != nil }))]
	}
}

// tell returns what the node sends at once in reply to its leader's message.
func (r *rig) tell(m message.Message) []sent { return r.tellFrom(r.leader, m) }

func (r *rig) tellFrom(from message.Addr, m message.Message) []sent {
	before := len(r.sent)
	r.node.Receive(r.now, from, &m)
	return r.sent[before:]
}

// sync returns what the node sends once its disk has synced.
func (r *rig) sync() []sent {
	before := len(r.sent)
	r.disk.Flush(r.unsynced)
	r.node.Synced(r.now, r.unsynced)
	return r.sent[before:]
}

// wait lets time pass, and returns the batches that the node sent meanwhile to its leader.
func (r *rig) wait(d time.Duration) (pushed []*signedlog.Batch) {
	before, end := len(r.sent), r.now.Add(d)
	for ticks := 0; min(r.node.Due(), r.probeAt) <= end; ticks++ {
		if ticks > 1000 {
			r.Fatal("the node spins")
		}
		if r.now = max(r.now, min(r.node.Due(), r.probeAt)); r.now >= r.probeAt {
			r.lead()
		}
		r.node.Tick(r.now)
	}
	r.now = end
	for _, s := range r.sent[before:] {
		if s.to == r.leader && s.Push != nil {
			pushed = append(pushed, s.Push)
		}
	}
	return pushed
}

// reading returns the latest of a subregion's i-th sensor.
func (r *rig) reading(subregion, i int) *report.Report {
	id := r.plan.Members(subregion)[i]
	return &report.Report{Header: report.Header{Slot: roster.Slot{Sensor: id, Period: r.plan.LastDue(id, r.now)}, Subregion: subregion, HasReading: true, Value: 400}}
}

func (r *rig) seal(x *report.Report) []byte { return x.Encode(r.plan, authority.Ring().For(x.Sensor)) }

// log has the node hear some reports, and returns the batch that it makes of them, or nil.
func (r *rig) log(reports ...*report.Report) *signedlog.Batch {
	for _, x := range reports {
		r.node.Hear(r.now, r.seal(x))
	}
	return r.next()
}

// next waits for the node's next batch, or nil.
func (r *rig) next() *signedlog.Batch {
	if pushed := r.wait(roster.BatchWait); pushed != nil {
		return pushed[0]
	}
	return nil
}

func share(node int, encoded []byte) keys.Tag {
	id, _ := report.SenderOf(encoded)
	return report.IDOf(encoded).Share(authority.Storage(node).Ring().For(id))
}

// stored is a backup's word that it has synced a batch, as the leader passes it on.
func stored(backup int, b *signedlog.Batch) message.Message {
	s := &message.Stored{Log: b.Log, Head: b.Head, Peer: backup}
	for _, entry := range b.Entries {
		s.Shares = append(s.Shares, share(backup, entry))
	}
	return message.Message{Stored: s}
}

func (r *rig) confirm(b *signedlog.Batch) {
	r.sync()
	r.tell(stored(2, b))
	r.tell(stored(4, b))
}

// backupOf returns the node whose share is in the last receipt for a report, or -1 if it has none.
func (r *rig) backupOf(x *report.Report) int {
	encoded := r.seal(x)
	for _, receipt := range slices.Backward(r.receipts) {
		for _, backup := range []int{2, 4} {
			if receipt.Report == report.IDOf(encoded) && !receipt.Custody && receipt.Tag == share(self, encoded)^share(backup, encoded) {
				return backup
			}
		}
	}
	return -1
}

// batchOf returns the next batch of a neighbour's log.
func (r *rig) batchOf(neighbour int, entries ...[]byte) *signedlog.Batch {
	parent := r.tips[neighbour]
	parent.Incarnation = 1
	b := signedlog.Sign(authority.Storage(neighbour).Signer, signedlog.Contents{Log: signedlog.Log{Subregion: neighbour}, Parent: parent, Entries: entries})
	r.tips[neighbour] = b.Head
	return b
}

func (r *rig) status() *message.Status { return r.since(0) }

// since returns the reply to a probe that names a version.
func (r *rig) since(version uint32) *message.Status {
	replies := r.tell(message.Message{Probe: &message.Probe{Now: r.now, Version: version}})
	return replies[slices.IndexFunc(replies, func(s sent) bool { return s.Status != nil })].Status
}

// restart begins the node's next incarnation.
func (r *rig) restart() {
	r.now++
	if err := r.open(self); err != nil {
		r.Fatal(err)
	}
}

// pushed has the leader push a neighbour's next batch, and the disk sync.
func (r *rig) pushed(neighbour int, entries ...[]byte) *signedlog.Batch {
	b := r.batchOf(neighbour, entries...)
	r.tell(message.Message{Push: b})
	r.sync()
	return b
}

// idle lets time pass, with a disk that syncs and backups that confirm. It returns the entries logged meanwhile.
func (r *rig) idle(d time.Duration) (logged [][]byte) {
	for end := r.now.Add(d); r.now < end; {
		for _, b := range r.wait(250 * time.Millisecond) {
			logged = append(logged, b.Entries...)
			r.confirm(b)
		}
	}
	return logged
}

// record returns the first batch of a subregion's office log.
func (r *rig) record(subregion, size int) *signedlog.Batch {
	return signedlog.Sign(authority.Signer(), signedlog.Contents{Log: signedlog.Log{Subregion: subregion, Office: true},
		Parent: signedlog.Head{Incarnation: 1}, Entries: [][]byte{make([]byte, size)}})
}

// become starts a node on an empty disk, in the place of any earlier one.
func (r *rig) become(index int) {
	r.disk = disk.NewMemory()
	r.disk.OnSync = func(ticket uint64) { r.unsynced = ticket }
	if err := r.open(index); err != nil {
		r.Fatal(err)
	}
}

// alarming returns a reading of the node's own subregion that must not wait.
func (r *rig) alarming(subregion int) *report.Report {
	for i := 0; ; i++ {
		if x := r.reading(subregion, i); r.plan.Kind(x.Sensor) == roster.Pressure {
			x.Value = 2000
			return x
		}
	}
}

// ask returns the node's answer to an inquiry, after anything else that it sends.
func (r *rig) ask(q signedlog.Inquiry) []sent {
	return r.tell(message.Message{Inquiry: &message.Inquiry{Inquiry: q}})
}
