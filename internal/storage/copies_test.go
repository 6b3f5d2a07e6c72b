package storage_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
)

func offerOf(b *signedlog.Batch) message.Message {
	return message.Message{Offer: []message.Holding{{Log: b.Log, Vector: signedlog.Vector{b.Head}}}}
}

func (r *rig) expire(log signedlog.Log, to roster.Time) {
	r.tell(message.Message{Horizon: signedlog.Horizon{Log: log, Time: to}.Sign(authority.Signer())})
}

// A backup's status is what keeps its primary from hiding a batch.
func TestAStatusTellsWhatHasMovedSinceAnyRecentVersion(t *testing.T) {
	r := newRig(t)
	r.pushed(2)
	r.pushed(4)
	var told []*message.Status
	for _, neighbour := range []int{2, 4, 4} {
		told = append(told, r.status())
		r.pushed(neighbour)
	}
	for range 40 {
		r.status()
	}
	for i, logs := range []int{2, 1, 1} {
		if s := r.since(told[i].Version); s.Whole || len(s.Holdings) != logs || s.Holdings[logs-1].Vector[0] != r.tips[4] {
			t.Errorf("since status %d: %+v", i, s)
		}
	}
	r.expire(signedlog.Log{Subregion: self}, 5)
	if s := r.since(told[0].Version); !s.Whole || len(s.Holdings) != 3 || s.Holdings[1].Horizon != 5 {
		t.Errorf("after an empty log has expired: %+v", s)
	}
}

func TestWhatChangesNothingMovesNoVersion(t *testing.T) {
	r := newRig(t)
	b := r.pushed(2)
	r.expire(b.Log, 5)
	before := r.status().Version
	r.expire(b.Log, 5)
	r.tell(message.Message{Push: b})
	r.tell(message.Message{Batches: &message.Batches{Fetch: message.Fetch{Log: b.Log}}})
	if r.status().Version != before {
		t.Error("it does")
	}
}

func TestANodeTellsOfAHorizonOnlyWhenAsked(t *testing.T) {
	r := newRig(t)
	r.status()
	r.expire(signedlog.Log{Subregion: self}, 5)
	r.sent = nil
	r.wait(41 * time.Second)
	if sent := r.count(func(s sent) bool { return s.Horizon != nil }); sent != 0 {
		t.Errorf("it sends %d reminders", sent)
	}
	replies := r.tell(message.Message{Remind: &message.Remind{Log: signedlog.Log{Subregion: self}}})
	if h, err := signedlog.OpenHorizon(replies[0].Horizon, authority.Public(roster.Span{})); err != nil || h.Time != 5 {
		t.Errorf("it tells of %+v: %v", h, err)
	}
	if replies := r.tell(message.Message{Remind: &message.Remind{Log: signedlog.Log{Subregion: 99}, Turn: -1}}); len(replies) > 0 {
		t.Errorf("of a log that it does not hold, it sends %+v", replies)
	}
}

func TestAnOfferedLogIsFetchedToItsEnd(t *testing.T) {
	r := newRig(t)
	all := []*signedlog.Batch{r.batchOf(2), r.batchOf(2), r.batchOf(2)}
	replies := r.tell(offerOf(all[2]))
	for i, b := range all {
		if len(replies) != 1 {
			t.Fatalf("it stops after %d", i)
		}
		replies = r.tell(message.Message{Batches: &message.Batches{Fetch: *replies[0].Fetch, Batches: []*signedlog.Batch{b}}})
	}
}

func TestUnsyncedCopiesHoldUpFetchesButNotTheNodesOwnBatches(t *testing.T) {
	r := newRig(t)
	for range 64 {
		r.tell(message.Message{Push: r.batchOf(2)})
	}
	offer := offerOf(r.batchOf(2))
	if len(r.tell(offer)) > 0 || r.log(r.reading(self, 0)) == nil {
		t.Error("it fetches, or does not log")
	}
	if r.sync(); len(r.tell(offer)) != 1 {
		t.Error("it does not fetch once the disk has caught up")
	}
}

func TestAFetchThatABrokenLinkHasLostIsSentAgainAtTheNextOffer(t *testing.T) {
	r := newRig(t)
	offer := offerOf(r.batchOf(2))
	first, second := len(r.tell(offer)), len(r.tell(offer))
	r.node.Connected(r.now, center)
	if third := len(r.tell(offer)); first != 1 || second != 0 || third != 1 {
		t.Errorf("it sends %d, %d and %d fetches", first, second, third)
	}
}

func TestARecordIsConfirmedOnceSyncedAndGetsNoShares(t *testing.T) {
	r := newRig(t)
	if early := r.tell(message.Message{Push: r.record(self, 100)}); len(early) > 0 {
		t.Errorf("it first sends %+v", early)
	}
	if later := r.sync(); len(later) != 1 || later[0].Stored == nil || later[0].Stored.Shares != nil {
		t.Errorf("it then sends %+v", later)
	}
}

func TestABackupGivesNoShareForWhatItWouldNotLog(t *testing.T) {
	r := newRig(t)
	r.status()
	ahead := r.reading(2, 0)
	ahead.Period += 1000
	r.tell(message.Message{Push: r.batchOf(2, r.seal(ahead))})
	if shares := r.sync()[0].Stored.Shares; shares[0] != 0 {
		t.Error("it does")
	}
}

func TestANodeSignsNoStatementThatWouldLeaveRowsOut(t *testing.T) {
	r := newRig(t)
	x, ring := r.reading(2, 0), authority.Ring()
	for batch := range signedlog.MaxRows/signedlog.MaxEntries + 1 {
		var entries [][]byte
		for i := range signedlog.MaxEntries {
			x.Period, x.Value = roster.Period(batch/8), roster.Value(batch%8*signedlog.MaxEntries+i)
			entries = append(entries, x.Encode(r.plan, ring.For(x.Sensor)))
		}
		r.tell(message.Message{Push: r.batchOf(2, entries...)})
		r.sync()
	}
	q := signedlog.Inquiry{Subregion: 2, AsOf: signedlog.Vector{r.tips[2]}, To: r.now, Values: signedlog.Everything}
	if r.ask(q)[0].Answer.Statement != nil {
		t.Error("it does")
	}
}

func TestEveryRequestAboutASegmentIsAnswered(t *testing.T) {
	r := newRig(t)
	id := r.put(9)
	ask := func(q segment.Request) []sent { return r.tell(message.Message{SegmentRequest: &q}) }
	get := segment.Request{Get: &segment.Piece{ID: id, Size: catchup.Portion}}
	for range 2 {
		if replies := ask(get); len(replies) != 1 || replies[0].SegmentReply.Bytes == nil {
			t.Error("a piece is lost")
		}
	}
	if len(ask(segment.Request{List: []segment.ID{id}})) != 1 {
		t.Error("a list is not answered")
	}
}

func TestANodeLogsNoMoreThanTheControlCenterWillTake(t *testing.T) {
	r := newRig(t)
	theirs := catchup.WriteRation(r.plan, self)
	header, allowed := r.seal(r.reading(self, 0)), theirs.PerSecond*int(steady.Seldom/time.Second)
	for i := range allowed / report.MaxSize {
		r.node.Hear(r.now, binary.BigEndian.AppendUint32(append(header, make([]byte, report.MaxSize-len(header)-4)...), uint32(i)))
		r.sync()
	}
	logged := 0
	for _, s := range r.sent {
		if logged += catchup.Cost(s.Push); len(s.Push.Signed) > 32<<10 {
			t.Fatalf("a batch has %d bytes", len(s.Push.Signed))
		}
	}
	if logged < allowed/2 || logged > allowed*4/5 {
		t.Errorf("it logs %d bytes at once, and the control center takes %d", logged, allowed)
	}
}

func TestOneNeighboursUnsyncedBatchesHoldUpNoOthers(t *testing.T) {
	r := newRig(t)
	for range 100 {
		r.tell(message.Message{Push: r.batchOf(2)})
	}
	r.tell(message.Message{Push: r.batchOf(4)})
	if len(r.tell(offerOf(r.batchOf(4)))) != 1 || !slices.ContainsFunc(r.sync(), func(s sent) bool { return s.Stored.Peer == 4 }) {
		t.Error("it does not fetch the other's log, or confirm its batch")
	}
}
