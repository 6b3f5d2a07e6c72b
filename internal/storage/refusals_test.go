package storage_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
)

func confirms(replies []sent) bool {
	return slices.ContainsFunc(replies, func(s sent) bool { return s.Stored != nil })
}

func TestABackupConfirmsOnlyWhatItHoldsAndWillKeep(t *testing.T) {
	r := newRig(t)
	push := func(b *signedlog.Batch) bool {
		before := len(r.sent)
		r.tell(message.Message{Push: b})
		r.sync()
		return confirms(r.sent[before:])
	}
	first, second, third := r.batchOf(2), r.batchOf(2), r.batchOf(2)
	rival := func(of *signedlog.Batch) *signedlog.Batch {
		c := of.Contents
		c.Entries = [][]byte{[]byte("another story")}
		return signedlog.Sign(authority.Storage(2).Signer, c)
	}
	for i, step := range []struct {
		batch     *signedlog.Batch
		confirmed bool
	}{
		{second, false}, // its parent is missing
		{signedlog.Sign(authority.Storage(4).Signer, first.Contents), false},
		{signedlog.Sign(authority.Storage(2).Signer, signedlog.Contents{Log: signedlog.Log{Subregion: 6}}), false},
		{first, true}, {second, true}, {third, true},
		{first, true},          // its writer may have missed the first reply
		{rival(second), false}, // it could expire before the control center has read it
		{rival(third), false},  // so could this, if the chain ends here
		{signedlog.Sign(authority.Storage(2).Signer, signedlog.Contents{Log: third.Log, Parent: rival(third).Head}), true},
	} {
		if push(step.batch) != step.confirmed {
			t.Errorf("step %d: confirmed is not %v", i, step.confirmed)
		}
	}
}

func TestFetchedBatchesAreSyncedToldOfAndAdopted(t *testing.T) {
	r := newRig(t)
	stray := r.seal(r.reading(self, 0))
	first, second := r.batchOf(2, stray), r.batchOf(2)
	before, syncs := r.status(), r.unsynced
	fetch := r.tell(message.Message{Push: second})[0].Fetch
	r.tell(message.Message{Batches: &message.Batches{Fetch: *fetch, Batches: []*signedlog.Batch{first, second, nil}}})
	if r.status().Version == before.Version || r.unsynced == syncs {
		t.Errorf("the version is still %d, or the disk has had no sync", before.Version)
	}
	if b := r.next(); b == nil || !slices.Equal(b.Entries[0], stray) {
		t.Errorf("it logged %+v", b)
	}
}

func TestOnlyTheAuthorityExpiresALog(t *testing.T) {
	r := newRig(t)
	b := r.log(r.reading(self, 0))
	r.confirm(b)
	h := signedlog.Horizon{Log: b.Log, Time: r.now, Floor: signedlog.Vector{b.Head}}
	signs := func() bool {
		q := signedlog.Inquiry{Subregion: self, AsOf: signedlog.Vector{b.Head}, From: r.plan.Start, To: r.now, Values: signedlog.Everything}
		return slices.ContainsFunc(r.ask(q), func(s sent) bool { return s.Answer != nil && s.Answer.Statement != nil })
	}
	before := r.status()
	r.tell(message.Message{Horizon: h.Sign(authority.Storage(2).Signer)})
	r.tellFrom(message.StorageAddr(2), message.Message{Horizon: h.Sign(authority.Signer())})
	r.tell(message.Message{Horizon: signedlog.Horizon{Log: signedlog.Log{Subregion: 6}, Time: r.now}.Sign(authority.Signer())})
	if !signs() || r.status().Version != before.Version {
		t.Fatal("it obeyed a forged horizon, a neighbour's, or another log's")
	}
	r.tell(message.Message{Horizon: h.Sign(authority.Signer())})
	if signs() || r.status().Version == before.Version {
		t.Fatal("it signs for a window that it has let expire, or does not tell of the expiry")
	}
}

func TestANodeThatHearsNoReportSaysSo(t *testing.T) {
	r := newRig(t)
	r.confirm(r.log(r.reading(self, 0)))
	r.well()
	well := r.status().Trouble
	r.wait(10 * time.Second)
	if quiet := r.status().Trouble; well != message.Well || quiet != message.RadioQuiet {
		t.Errorf("its trouble was %v, and then %v", well, quiet)
	}
}
