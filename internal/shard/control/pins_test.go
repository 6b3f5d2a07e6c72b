package control

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/office"
)

var rootKey, _ = ecdsa.GenerateKey(elliptic.P256(), rand.Reader)

// newRevisedRig returns a process whose storage nodes keep revisions, and have yet to speak of them.
func newRevisedRig(t *testing.T, adjust ...func(*roster.Config)) *rig {
	r := newRig(t, adjust...)
	o := r.Options
	o.Revisions = revision.NewBook(revision.Signers{Root: &rootKey.PublicKey, Authority: r.Authority.Key()})
	r.open(o)
	return r
}

func (r *rig) revise(c revision.Change) {
	if err := r.Revisions.Revise(rootKey, nil, c); err != nil {
		r.t.Fatal(err)
	}
}

// rekey replaces storage 2's key. The rig goes on signing with the old one, as a thief would.
func (r *rig) rekey() {
	who := r.primary.addr.Process()
	r.revise(revision.NewRekey(keys.Root{}, who, r.Revisions.State().Rekeys(who)+1))
}

// agree has nodes show that they have just the process's revisions.
func (r *rig) agree(nodes ...int) {
	for _, node := range nodes {
		r.tell(node, message.Message{Revisions: &revision.Note{Digest: r.Revisions.State().Digest}})
	}
}

func TestNothingIsTakenBeforeTwoNodesHaveToldOfRevisionsNorReportsFromOneThatDiffers(t *testing.T) {
	r := newRevisedRig(t)
	note := func(m *message.Message) bool { return m.Revisions != nil }
	b := r.child(root)
	if r.sends(note, func() { r.Tick(r.now()) }) != 5 || r.sends(note, func() { r.push(b) }) != 1 {
		t.Error("it does not ask each node, and again when it first hears from one")
	}
	r.agree(0, 4)
	record := r.record(root)
	r.sent = nil
	r.push(b)
	early, fetch := r.sub.data.Has(b.Head), r.sent[len(r.sent)-1].Fetch
	if r.brings(1, record); early || !r.sub.office.Has(record.Head) {
		t.Fatal("it takes the reports, or not the record")
	}
	r.agree(2)
	if r.tell(2, message.Message{Batches: &message.Batches{Fetch: *fetch, Batches: []*signedlog.Batch{b}}}); !r.sub.data.Has(b.Head) {
		t.Error("the reports that were put off are lost")
	}
}

func TestARevisionHasSpreadOnceANodeIsSeenToHaveIt(t *testing.T) {
	r := newRevisedRig(t)
	r.agree(0)
	r.rekey()
	early := r.Spread(r.Revisions.State())
	if r.agree(1); early || !r.Spread(r.Revisions.State()) || len(r.StorageKeys(2)) != 2 {
		t.Errorf("it has spread before: %v; storage 2 has %d keys", early, len(r.StorageKeys(2)))
	}
}

func TestGivenKeysReplaceThoseThatFollowFromTheAuthoritys(t *testing.T) {
	r := newRig(t)
	o := r.Options
	o.Public = keys.Root{}.Public(r.Authority, r.layout.reached)
	if r.open(o); r.child(root).Genuine(r.public) {
		t.Error("they do not")
	}
}

func TestARevocationIsObeyedBeforeTheNextBatchAndAtTheNextTick(t *testing.T) {
	for name, next := range map[string]func(*rig){
		"a batch": func(r *rig) { r.push(r.child(root, readingOf(21, 59))) },
		"a tick":  func(r *rig) { r.Tick(r.now()) },
	} {
		r := newRig(t)
		if err := r.Revise(&api.Action{}, revision.Change{RevokeSensor: &revision.Revocation{Sensor: 21}}); err != nil {
			t.Fatal(err)
		}
		if next(r); !r.ledger.Revoked(21) {
			t.Errorf("it is not, after %s", name)
		}
	}
}

// What it has logged since a revocation was obeyed was never shown.
func TestARestartWidensNoRevocation(t *testing.T) {
	r := newRevisedRig(t)
	r.revise(revision.Change{RevokeSensor: &revision.Revocation{Sensor: 21, Logged: map[int]signedlog.Vector{2: nil, 9: nil}}})
	r.Tick(r.now())
	r.log(readingOf(21, 59))
	if r.open(r.Options); r.Revisions.State().Number != 1 {
		t.Error("it does")
	}
}

func TestARevocationWaitsForHoldersThatLagAndIsObeyedBeforeItIsAnswered(t *testing.T) {
	r := newRig(t, func(c *roster.Config) { c.Sensors, c.ShardSize = slices.Repeat([]int{10}, 9), 3 })
	revoke := api.Action{What: "revoke", Subject: "21"}
	if err := r.Revise(&api.Action{What: "token", Subject: "21"}, revision.Change{}); err != nil {
		t.Fatal(err)
	}
	for _, lagging := range []bool{true, false} {
		r.sub.holders[0].lagging, r.sub.holders[1].lagging = lagging, lagging
		if err := r.revoke(21, revoke); (err != nil) != lagging || r.ledger.Revoked(21) == lagging {
			t.Errorf("with holders lagging: %v, it says %v", lagging, err)
		}
	}
}

// pins lets time pass, and returns the pins made meanwhile.
func (r *rig) pins(after time.Duration) int {
	before := r.Revisions.State().Number
	r.after(after)
	r.pinner.tend(r.now(), r.sub)
	return int(r.Revisions.State().Number - before)
}

func TestABackupIsAccountedForOnlyOnceItHasBeenReadAfterRefusingTheOldKey(t *testing.T) {
	r := newRevisedRig(t)
	backup := r.sub.holders[1]
	r.agree(1)
	if r.log(); r.pins(time.Hour) != 0 {
		t.Error("it pins a log that has one key")
	}
	r.rekey()
	for i, step := range []struct {
		do        func()
		accounted bool
	}{
		{func() { backup.readAsOf(r.probes.round) }, false},
		{func() { backup.readAsOf(r.probes.nextRound()) }, false}, // it does not know of the rekey
		{func() { r.agree(1) }, false},
		{func() { r.probes.round++ }, false},
		{func() { backup.readAsOf(backup.reading.Round() + 1) }, true},
	} {
		step.do()
		r.pins(0)
		r.pins(0)
		if state := r.Revisions.State(); state.Accounted(2, 1, 1) != step.accounted || state.Accounted(2, 1, 3) {
			t.Errorf("step %d: accounted is not %v", i, step.accounted)
		}
	}
	if pinned := r.Revisions.State().Pinned(2); !slices.Equal(pinned, r.sub.data.Vector()) || r.Revisions.State().Number != 2 {
		t.Errorf("%d revisions pin %v", r.Revisions.State().Number, pinned)
	}
	// With nothing more to pin, the other is accounted for all the same.
	r.agree(3)
	r.pins(0)
	r.sub.holders[2].readAsOf(r.probes.nextRound())
	if r.pins(0); !r.Revisions.State().Accounted(2, 1, 3) {
		t.Error("the second backup is not accounted for")
	}
}

func TestAnAccountedBackupCanBringOnlyWhatLeadsToAPin(t *testing.T) {
	r := newRevisedRig(t)
	first := r.child(root)
	pinned := r.child(first.Head)
	beyond, rival := r.child(pinned.Head), r.child(first.Head, readingOf(21, 1))
	renewed := signedlog.Sign(keys.Root{}.Signer(2, 1), signedlog.Contents{Log: first.Log, Parent: signedlog.Head{Incarnation: 9}})
	r.rekey()
	r.revise(revision.Change{Pin: &revision.Pin{Subregion: 2, Generation: 1, Heads: signedlog.Vector{pinned.Head}, Backups: []int{1, 2}}})
	r.agree(1, 2, 3)
	for i, step := range []struct {
		from  int
		batch *signedlog.Batch
		taken bool
	}{
		{1, first, true}, {1, rival, false}, {1, pinned, true}, {1, beyond, false}, {1, r.child(root, readingOf(21, 2)), false},
		{1, renewed, true}, {3, beyond, true}, {2, rival, true},
	} {
		if r.brings(step.from, step.batch); r.sub.data.Has(step.batch.Head) != step.taken {
			t.Errorf("step %d: taken is not %v", i, step.taken)
		}
	}
}

func TestWhatComesUnderAnOldKeyIsPinnedEverMoreRarely(t *testing.T) {
	r := newRevisedRig(t)
	r.rekey()
	r.revise(revision.Change{Pin: &revision.Pin{Subregion: 2, Generation: 1, Backups: []int{1}}})
	tip := root
	grow := func() {
		r.agree(1, 3)
		b := r.child(tip)
		r.brings(3, b)
		r.brings(1, r.child(b.Head)) // refused
		tip = b.Head
	}
	r.pins(0)
	for _, wait := range []time.Duration{5 * time.Second, 5 * time.Second, 10 * time.Second} {
		grow()
		if r.pins(wait-1) != 0 || r.pins(1) != 1 || !r.Revisions.State().Pinned(2).Contains(tip) {
			t.Errorf("it does not pin after just %v", wait)
		}
	}

	// Nothing here needs a pin: a chain that is pinned, one on its way to a pin, one under the new key and one expired.
	r.revise(revision.Change{Pin: &revision.Pin{Subregion: 2, Heads: signedlog.Vector{{Incarnation: 8, Seq: 2}}}})
	r.agree(3)
	r.brings(3, r.child(signedlog.Head{Incarnation: 8}))
	r.sub.data.Append(keys.Root{}.Signer(2, 1), 9, nil)
	r.expireTo(signedlog.Horizon{Floor: signedlog.Vector{{Incarnation: 10, Seq: 3}}})
	if r.pins(time.Hour) != 0 {
		t.Errorf("it pins %v", r.Revisions.State().Pinned(2))
	}
}

func TestABackupIsAccountedForOnlyWithTheLastOfManyPins(t *testing.T) {
	r := newRevisedRig(t)
	for chain := range signedlog.Incarnation(office.MaxHeads + 1) {
		r.sub.data.Append(r.signers[2].Signer, chain, nil)
	}
	r.rekey()
	r.agree(1)
	r.pins(0)
	r.sub.holders[1].readAsOf(r.probes.nextRound())
	for _, want := range []int{office.MaxHeads, office.MaxHeads + 1} {
		r.pins(0)
		if state := r.Revisions.State(); len(state.Pinned(2)) != want || state.Accounted(2, 1, 1) != (want > office.MaxHeads) {
			t.Errorf("%d are pinned; accounted: %v", len(state.Pinned(2)), state.Accounted(2, 1, 1))
		}
	}
}

func TestARefusedBatchIsFetchedAgainOnceAnotherReplicaHasPinnedIt(t *testing.T) {
	r := newRevisedRig(t)
	b := r.child(root)
	r.rekey()
	r.revise(revision.Change{Pin: &revision.Pin{Subregion: 2, Generation: 1, Backups: []int{1}}})
	r.agree(1, 3)
	r.pins(0)
	h := r.claims(1, b)
	r.deliver(h, b)
	r.pins(0)
	refused := h.data.Matched()
	r.revise(revision.Change{Pin: &revision.Pin{Subregion: 2, Heads: signedlog.Vector{b.Head}}})
	if r.pins(0); !refused || h.data.Matched() {
		t.Errorf("it is let go at first: %v, or for good", refused)
	}
}

func TestAMarkThatHoldsNoRevocationRevokesNobody(t *testing.T) {
	r := newRig(t)
	r.Disk.Write(disk.Change{Key: []byte{'K', 0, 0, 0, 21}, Value: []byte{1}})
	if r.restart(); r.ledger.Revoked(0) {
		t.Error("sensor 0 is revoked")
	}
}
