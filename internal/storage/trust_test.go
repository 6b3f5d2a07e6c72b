package storage_test

import (
	"reflect"
	"slices"
	"testing"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

// put sends the node a whole segment of its own subregion.
func (r *rig) put(last roster.Period) segment.ID {
	signed := []byte("sealed")
	id := segment.Interval{Subregion: self, Last: last}.IDOf(signed)
	r.tell(message.Message{SegmentRequest: &segment.Request{Put: &segment.Piece{ID: id, Size: len(signed), Bytes: signed}}})
	return id
}

func (r *rig) keeps(id segment.ID) bool { return segment.Store{Disk: r.disk}.Has(id) }

func TestASegmentIsShownOnlyOnceSynced(t *testing.T) {
	r := newRig(t)
	check := message.Message{SegmentRequest: &segment.Request{Check: &segment.Check{ID: r.put(9)}}}
	if early, synced := r.tell(check), r.sync(); len(early) != 0 || len(synced) != 1 || synced[0].SegmentReply.Fingerprint == nil {
		t.Errorf("it sends %+v, and after the sync %+v", early, synced)
	}
}

func TestSegmentsExpireByTheTimeOfAGenuineHorizon(t *testing.T) {
	r := newRig(t)
	old, kept := r.put(9), r.put(10)
	h := signedlog.Horizon{Log: signedlog.Log{Subregion: self}, Time: r.plan.PeriodStart(10)}
	if r.tell(message.Message{Horizon: h.Sign(authority.Storage(2).Signer)}); !r.keeps(old) {
		t.Error("a forged horizon was obeyed")
	}
	if r.tell(message.Message{Horizon: h.Sign(authority.Signer())}); r.keeps(old) || !r.keeps(kept) {
		t.Errorf("it keeps the old one: %v, the later one: %v", r.keeps(old), r.keeps(kept))
	}
}

// A statement from a short or shrunken log would look like withholding.
func TestANodeSignsOnlyFromTheLogThatIsAskedAbout(t *testing.T) {
	r := newRig(t)
	held, unseen := r.batchOf(2), r.batchOf(2)
	r.tell(message.Message{Push: held})
	ask := func(asOf signedlog.Head) []sent {
		return r.ask(signedlog.Inquiry{Subregion: 2, AsOf: signedlog.Vector{asOf}, To: r.now, Values: signedlog.Everything})
	}
	if ask(held.Head)[0].Answer.Statement == nil || ask(unseen.Head)[0].Answer.Statement != nil {
		t.Error("it does not sign for just what it holds")
	}
	r.tell(message.Message{Horizon: signedlog.Horizon{Log: held.Log, Floor: signedlog.Vector{held.Head}}.Sign(authority.Signer())})
	if replies := ask(held.Head); len(replies) != 2 || replies[0].Horizon == nil || replies[1].Answer.Statement != nil {
		t.Errorf("it does not show its leave and refuse: %+v", replies)
	}
}

func TestWhatIsSaidOfALogThatIsNotHeldIsIgnored(t *testing.T) {
	r := newRig(t)
	foreign := r.batchOf(0)
	fetch := message.Fetch{Log: foreign.Log}
	for _, m := range []message.Message{{Push: foreign}, {Fetch: &fetch}, {Offer: []message.Holding{{Log: foreign.Log}}}, {Batches: &message.Batches{Fetch: fetch}}} {
		if len(r.tell(m))+len(r.sync()) > 0 {
			t.Errorf("it answers %+v", m)
		}
	}
}

func TestAStatementIsAbridgedOnlyIfItsRowsAreThoseExpected(t *testing.T) {
	r := newRig(t)
	x := r.reading(self, 0)
	b := r.log(x)
	q := signedlog.Inquiry{ID: 7, Subregion: self, AsOf: signedlog.Vector{b.Head}, To: r.now, Values: signedlog.Everything}
	rows := signedlog.Rows{{Slot: x.Slot, Value: x.Value}}
	answer := func(expect uint64) *message.Answer {
		return r.tell(message.Message{Inquiry: &message.Inquiry{Inquiry: q, Expect: expect}})[0].Answer
	}
	full, unexpected, short := answer(0), answer(signedlog.Rows{}.Digest()), answer(rows.Digest())
	if full.Statement == nil || full.Abridged != nil || !reflect.DeepEqual(unexpected, full) || short.Statement != nil || short.ID != q.ID {
		t.Fatalf("it answers %+v, %+v and %+v", full, unexpected, short)
	}
	if !slices.Equal(short.Abridged.Restore(self, &q, rows), full.Statement) {
		t.Error("the signature is not the whole statement's")
	}
}
