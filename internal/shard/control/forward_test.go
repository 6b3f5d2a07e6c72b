package control

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/budget"
)

// chain returns so many batches of subregion 2's log, one after another.
func (r *rig) chain(count int) (all []*signedlog.Batch) {
	for parent := root; len(all) < count; parent = all[len(all)-1].Head {
		all = append(all, r.child(parent))
	}
	return all
}

// arrive has a message come from a storage node, and wait for the lock.
func (r *rig) arrive(from int, m message.Message) {
	r.Arrive(r.now(), message.StorageAddr(from), &m, 0)
}

func (r *rig) takeAll() {
	for r.TakeFresh(r.now()) || r.TakeBacklog(r.now()) {
	}
}

// batchesFor returns the batches that a node has been sent.
func (r *rig) batchesFor(node int) (pushed []*signedlog.Batch) {
	for _, m := range r.sent {
		if m.to == node && m.Push != nil {
			pushed = append(pushed, m.Push)
		}
	}
	return pushed
}

// countWork counts the batches that the process checks or enters from now on.
func (r *rig) countWork(kind budget.Work) (count *int) {
	count = new(int)
	r.Worked = func(work budget.Work, _ *signedlog.Batch) {
		if work == kind {
			*count++
		}
	}
	r.reader.worked = r.Worked
	return count
}

func TestBatchesAndSharesPassWhileTheLockIsHeld(t *testing.T) {
	r := newRig(t)
	all := r.chain(4)
	r.push(all[0])

	r.mu.Lock()
	for _, b := range all[1:] {
		r.arrive(2, message.Message{Push: b})
	}
	r.arrive(1, message.Message{Stored: &message.Stored{Log: all[3].Log, Head: all[3].Head, Shares: []keys.Tag{5}}})
	shares := r.sent[len(r.sent)-1]
	if !slices.Equal(r.batchesFor(1), all) || !slices.Equal(r.batchesFor(3), all) || shares.to != 2 || shares.Stored == nil || shares.Stored.Peer != 1 {
		t.Errorf("the backups get %d and %d batches, and node %d gets %+v", len(r.batchesFor(1)), len(r.batchesFor(3)), shares.to, shares.Message)
	}
	r.mu.Unlock()

	if r.takeAll(); !r.sub.data.Has(all[3].Head) || !slices.Equal(r.batchesFor(1), all) {
		t.Errorf("in the end the ledger has %v, and a backup has been sent %d batches", r.sub.data.Vector(), len(r.batchesFor(1)))
	}
}

func TestOnlyTheNextBatchPassesWithoutTheIntake(t *testing.T) {
	for name, next := range map[string]func(r *rig, all []*signedlog.Batch) *signedlog.Batch{
		"an orphan": func(_ *rig, all []*signedlog.Batch) *signedlog.Batch { return all[3] },
		"a repeat":  func(_ *rig, all []*signedlog.Batch) *signedlog.Batch { return all[1] },
		"a fork":    func(r *rig, all []*signedlog.Batch) *signedlog.Batch { return r.child(all[0].Head, readingOf(21, 59)) },
		"a new chain": func(r *rig, _ []*signedlog.Batch) *signedlog.Batch {
			return r.child(signedlog.Head{Incarnation: live + 1})
		},
		"a neighbour's forgery": func(r *rig, all []*signedlog.Batch) *signedlog.Batch {
			return signedlog.Sign(r.signers[1].Signer, all[2].Contents)
		},
		"one beyond the ration": func(r *rig, all []*signedlog.Batch) *signedlog.Batch {
			r.sub.holders[0].data.Ration.Spend(r.steady(), 8<<30)
			r.push(all[1])
			return all[2]
		},
	} {
		r := newRig(t)
		all := r.chain(4)
		r.push(all[:2]...)
		b := next(r, all)
		if r.sends(func(*message.Message) bool { return true }, func() { r.arrive(2, message.Message{Push: b}) }) > 0 {
			t.Errorf("%s is passed on", name)
		}
	}
}

func TestTheWayOpensForTheBatchesThatWaitBehindANewChainsFirst(t *testing.T) {
	r := newRig(t)
	all := r.chain(3)
	for _, b := range all {
		r.arrive(2, message.Message{Push: b})
	}
	r.lock(r.now())
	first := r.mail.takeFresh(func(*letter) bool { return true })
	r.handle(first, first.m)
	r.mu.Unlock()
	if !slices.Equal(r.batchesFor(1), all) || r.sub.data.Has(all[1].Head) {
		t.Errorf("with %v in the ledger, a backup has %d batches", r.sub.data.Vector(), len(r.batchesFor(1)))
	}
}

// A backup's copy has no ration of its own. So all that reaches a backup must be charged, even if it never reaches the ledger from the primary.
func TestAllThatIsForwardedIsChargedAndNoMoreThanARoomfulPasses(t *testing.T) {
	for _, linkBreaks := range []bool{false, true} {
		r := newRig(t)
		all := r.chain(vainPerSecond)
		r.push(all[0])
		ration := r.sub.holders[0].data.Ration
		for ration.Left(r.steady()) {
			ration.Spend(r.steady(), catchup.Cost(all[1]))
		}
		ration.Refund(catchup.Cost(all[1]))
		r.sent = nil
		for _, b := range all[1:] {
			r.arrive(2, message.Message{Push: b})
		}
		if linkBreaks {
			r.mail.endSession(r.primary.addr)
		}
		r.takeAll()
		passed := len(r.batchesFor(1)) * catchup.Cost(all[1])
		if passed < mostAhead/2 || passed > mostAhead+2*catchup.Cost(all[1]) {
			t.Errorf("%d bytes pass", passed)
		}
		if ration.Refund(passed - 3*catchup.Cost(all[1])); ration.Left(r.steady()) {
			t.Errorf("with a break of the link (%v), some are not charged", linkBreaks)
		}
	}
}

func TestAQueryWaitsForABatchThatOnlyTheBackupsHaveGot(t *testing.T) {
	r := newRig(t)
	all := r.chain(2)
	r.push(all[0])
	r.arrive(2, message.Message{Push: all[1]})
	r.mail.endSession(r.primary.addr)
	r.takeAll()

	ready := false
	r.Begin(r.now(), query.Query{Subregions: []int{2}}, func() { ready = true })
	r.intake.catchUp(r.claims(0, all[0])) // the primary hides it
	r.intake.catchUp(r.claims(2, all[0]))
	backup := r.claims(1, all[1])
	if r.assessor.settle(r.sub); ready || r.sub.data.Has(all[1].Head) {
		t.Fatal("the query does not wait")
	}
	if r.deliver(backup, all[1]); !ready {
		t.Error("it still waits once the batch has been read")
	}
}

func TestABatchIsCheckedOnce(t *testing.T) {
	r := newRig(t)
	all, checked := r.chain(3), r.countWork(budget.Checking)
	r.push(all[0], all[0])
	r.arrive(2, message.Message{Push: all[1]})
	r.arrive(2, message.Message{Push: all[1]})
	r.takeAll()
	r.deliver(r.claims(1, all[2]), all...)
	if *checked != len(all) {
		t.Errorf("%d batches take %d checks", len(all), *checked)
	}
}

func TestBatchesThatComeDuringAFetchAreNotFetchedToo(t *testing.T) {
	r := newRig(t)
	all, checked := r.chain(4), r.countWork(budget.Checking)
	r.push(all[0], all[2], all[3])
	fetch := r.sent[slices.IndexFunc(r.sent, func(m sentMessage) bool { return m.Fetch != nil })].Fetch
	r.tell(2, message.Message{Batches: &message.Batches{Fetch: *fetch, Batches: all[1:2]}})
	if !r.sub.data.Has(all[3].Head) || *checked != len(all) || !slices.Equal(r.batchesFor(1), all) {
		t.Errorf("after %d checks the ledger has %v, and a backup %d batches", *checked, r.sub.data.Vector(), len(r.batchesFor(1)))
	}
}

func TestAFreshBatchPassesABacklogUnlessThatHasItsParent(t *testing.T) {
	r := newRig(t)
	old, fresh := r.chain(3), r.child(signedlog.Head{Incarnation: live + 1})
	r.intake.catchUp(r.claims(0, old[1]))
	var order []*signedlog.Batch
	r.reader.worked = func(_ budget.Work, b *signedlog.Batch) { order = append(order, b) }
	r.arrive(2, message.Message{Batches: &message.Batches{Fetch: *r.sent[0].Fetch, Batches: old[:2]}})
	r.arrive(2, message.Message{Push: old[2]})
	r.arrive(2, message.Message{Push: fresh})
	r.TakeBacklog(r.now())
	r.TakeFresh(r.now())
	if !slices.Equal(order, slices.Concat([]*signedlog.Batch{fresh}, old)) {
		t.Errorf("%d batches are entered, and the first is the fresh one: %v", len(order), len(order) > 0 && order[0] == fresh)
	}
}

func TestABatchThatCameBeforeALinkBrokeIsEntered(t *testing.T) {
	r := newRig(t)
	b := r.child(root)
	r.arrive(2, message.Message{Push: b})
	if r.Disconnected(r.now(), r.primary.addr); !r.sub.data.Has(b.Head) {
		t.Error("it is lost")
	}
}

func TestTheTimeThatAReplyWaitsForTheLockIsNotHeldAgainstItsNode(t *testing.T) {
	r := newRig(t)
	r.arrive(2, message.Message{Status: &message.Status{}})
	if r.after(time.Second); r.grace() != time.Second {
		t.Errorf("after a second's wait, it excuses %v", r.grace())
	}
	if r.takeAll(); r.grace() != 0 {
		t.Errorf("with nothing waiting, it excuses %v", r.grace())
	}
}

func TestANodeCanKeepOnlySoMuchWaiting(t *testing.T) {
	r := newRig(t)
	for count := 0; !r.Full(r.primary.addr); count++ {
		if r.arrive(2, message.Message{Status: &message.Status{}}); count > nodeRoom/letterRoom {
			t.Fatal("its link is still read")
		}
	}
	if r.Full(message.StorageAddr(1)) {
		t.Error("its neighbour's link goes unread too")
	}
	if r.takeAll(); r.Full(r.primary.addr) {
		t.Error("its link stays unread")
	}
}

func TestAWaitingListIsWokenByABeatAndNotByReadings(t *testing.T) {
	r := newRig(t)
	changed := r.Changed()
	woken := func() bool {
		select {
		case <-changed:
			return true
		default:
			return false
		}
	}
	if r.push(r.chain(3)...); woken() {
		t.Error("readings wake it")
	}
	if r.Tick(r.now()); !woken() {
		t.Error("a beat does not")
	}
}
