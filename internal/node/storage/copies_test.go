package storage_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

var otherCenter = message.Addr{Role: message.Control, Index: 1}

func offerOf(b *signedlog.Batch) message.Message {
	return message.Message{Offer: []message.Holding{{Log: b.Log, Vector: signedlog.Vector{b.Head}}}}
}

func (r *rig) expire(log signedlog.Log, to roster.Time) {
	r.tell(center, message.Message{Horizon: signedlog.Horizon{Log: log, Time: to}.Sign(authority.Signer())})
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
	r.tell(store(4), message.Message{Push: r.batchOf(2)}) // refused
	for range 40 {
		r.status()
	}
	since := func(s *message.Status) *message.Status {
		return r.tell(center, message.Message{Probe: &message.Probe{Incarnation: s.Incarnation, Version: s.Version}})[0].Status
	}
	for i, logs := range []int{2, 1, 1} {
		if s := since(told[i]); s.Since != told[i].Version || len(s.Holdings) != logs || s.Holdings[logs-1].Vector[0] != r.tips[4] {
			t.Errorf("since status %d: %+v", i, s)
		}
	}
	r.expire(signedlog.Log{Subregion: self}, 5)
	if s := since(told[0]); s.Since != 0 || len(s.Holdings) != 3 || s.Holdings[1].Horizon != 5 {
		t.Errorf("after an empty log has expired: %+v", s)
	}
}

func TestWhatChangesNothingMovesNoVersion(t *testing.T) {
	r := newRig(t)
	b := r.pushed(2)
	r.expire(b.Log, 5)
	before := r.status().Version
	r.expire(b.Log, 5)
	r.tell(store(2), message.Message{Push: b})
	r.tell(store(2), message.Message{Batches: &message.Batches{Fetch: message.Fetch{Log: b.Log}}})
	if r.status().Version != before {
		t.Error("it does")
	}
}

func TestAPrimaryRemindsItsFollowersOfItsOwnHorizonsNowAndThen(t *testing.T) {
	r := newRig(t)
	r.status()
	r.expire(signedlog.Log{Subregion: self}, 5)
	r.expire(signedlog.Log{Subregion: 2}, 5)
	r.sent = nil
	r.wait(41*time.Second, center)
	if sent := r.count(func(s sent) bool { return s.to == center }); sent != 3 {
		t.Errorf("it sends %d reminders", sent)
	}
}

func TestAnOfferedLogIsFetchedToItsEnd(t *testing.T) {
	r := newRig(t)
	all := []*signedlog.Batch{r.batchOf(2), r.batchOf(2), r.batchOf(2)}
	replies := r.tell(store(2), offerOf(all[2]))
	for i, b := range all {
		if len(replies) != 1 {
			t.Fatalf("it stops after %d", i)
		}
		replies = r.tell(store(2), message.Message{Batches: &message.Batches{Fetch: *replies[0].Fetch, Batches: []*signedlog.Batch{b}}})
	}
}

func TestAPartnersReplyMayHoldNothingLarge(t *testing.T) {
	const limit = 32 << 10
	for i, tc := range []struct {
		whole, part, batch int
		taken              bool
	}{{limit, limit, limit, true}, {limit + 1, 1, 200, false}, {1, limit + 1, 200, false}, {0, 0, limit + 1, false}} {
		r := newRig(t)
		reply := &message.Batches{Whole: tc.whole, Part: make([]byte, tc.part), Batches: []*signedlog.Batch{r.sized(2, tc.batch)}}
		offer := offerOf(r.batchOf(2))
		reply.Fetch = *r.tell(store(2), offer)[0].Fetch
		r.tell(store(2), message.Message{Batches: reply})
		r.wait(time.Second, center) // less than it waits for a reply
		r.sent = slices.DeleteFunc(r.sent[1:], func(s sent) bool { return s.Fetch == nil })
		if r.tell(store(2), offer); (len(r.sent) > 0) != tc.taken {
			t.Errorf("reply %d: taken is not %v", i, tc.taken)
		}
	}
}

// sized returns a neighbour's next batch, which has just so many bytes.
func (r *rig) sized(neighbour, bytes int) *signedlog.Batch {
	parent := r.tips[neighbour]
	for padding := bytes; ; {
		r.tips[neighbour] = parent
		b := r.batchOf(neighbour, make([]byte, padding))
		if len(b.Signed) == bytes {
			return b
		}
		padding += bytes - len(b.Signed)
	}
}

func TestOnlyANeighboursOwnWritesAreRationed(t *testing.T) {
	r := newRig(t)
	taken := func(from message.Addr, sign func() *signedlog.Batch) (count int) {
		for range 10 {
			r.tell(from, message.Message{Push: sign()})
			if confirms(r.sync()) {
				count++
			}
		}
		return count
	}
	large := func() *signedlog.Batch { return r.batchOf(2, make([]byte, 30<<10)) }
	if byControl, byNeighbour := taken(center, large), taken(store(2), large); byControl != 10 || byNeighbour == 0 || byNeighbour == 10 {
		t.Errorf("it takes %d from the control center, and %d from their writer", byControl, byNeighbour)
	}
	for range 10 { // its own log comes back at full speed
		r.fetched(store(2), r.batchOf(self, make([]byte, 30<<10)))
	}
}

func TestEachKindOfMessageFromAPartnerHasItsQuota(t *testing.T) {
	const flood = 600
	answered := func(r *rig, m message.Message) bool {
		return len(r.tell(store(2), m))+len(r.sync()) > 0
	}
	held := signedlog.Log{Subregion: 2}
	for name, m := range map[string]message.Message{
		"offers": {Offer: []message.Holding{{Log: held}}},
		"pushes": {Push: newRig(t).batchOf(2)},
		"notes":  {Revisions: new(revision.Note)},
	} {
		r := newRig(t)
		for range flood {
			answered(r, m)
		}
		if answered(r, message.Message{Push: r.batchOf(2)}) || !answered(r, message.Message{Ping: 1}) {
			t.Errorf("after a flood of %s, it takes a push or no ping", name)
		}
		x := r.reading(self, 0)
		r.node.Hear(r.now, r.seal(x))
		b := r.wait(time.Second, store(2))[0]
		for range flood {
			answered(r, m)
			r.tell(store(2), message.Message{Receipts: make([]report.Receipt, 4)})
		}
		if r.confirm(b); r.backupOf(x) != 2 {
			t.Errorf("after a flood of %s, its shares are dropped", name)
		}
	}
	for logs, want := range map[int]bool{12: true, 13: false} {
		r := newRig(t)
		if m := (message.Message{Offer: slices.Repeat(offerOf(r.batchOf(2)).Offer, logs)}); answered(r, m) != want {
			t.Errorf("an offer of %d logs: taken is not %v", logs, want)
		}
	}
}

func TestOnePeersUnsyncedWritesHoldUpNoOther(t *testing.T) {
	r := newRig(t)
	for range 64 {
		r.tell(store(2), message.Message{Push: r.batchOf(2)})
	}
	if len(r.tell(store(2), offerOf(r.batchOf(2)))) > 0 || len(r.tell(store(4), offerOf(r.batchOf(4)))) != 1 {
		t.Error("it fetches from the one, or not from the other")
	}
}

func TestARecordGetsNoSharesAndACopyGoesToTheOtherReplicaAfar(t *testing.T) {
	r := newRig(t)
	r.probe(center, far, 0)
	r.probe(otherCenter, far, 0)
	b := r.record(self, 100)
	early := r.tell(center, message.Message{Push: b})
	if len(early) != 1 || early[0].to != otherCenter || early[0].Copy != b {
		t.Errorf("it first sends %+v", early)
	}
	r.wait(100*time.Millisecond, center)
	if later := r.sync(); len(later) != 1 || later[0].Stored == nil || later[0].Stored.Shares != nil {
		t.Errorf("it then sends %+v", later)
	}
}

func TestABackupGivesNoShareForWhatItWouldNotLog(t *testing.T) {
	r := newRig(t)
	r.status()
	ahead := r.reading(2, 0)
	ahead.Period += 1000
	r.tell(store(2), message.Message{Push: r.batchOf(2, r.seal(ahead))})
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
		r.tell(center, message.Message{Push: r.batchOf(2, entries...)})
		r.sync()
	}
	q := &signedlog.Inquiry{Subregion: 2, AsOf: signedlog.Vector{r.tips[2]}, To: r.now, Values: signedlog.Everything}
	if r.tell(center, message.Message{Inquiry: q})[0].Answer.Statement != nil {
		t.Error("it does")
	}
}

func TestEveryRequestAboutASegmentIsAnswered(t *testing.T) {
	r := newRig(t)
	id := r.put(center, 9)
	r.probe(center, far, late)
	ask := func(q segment.Request) []sent { return r.tell(center, message.Message{SegmentRequest: &q}) }
	get := segment.Request{Get: &segment.Piece{ID: id, Size: catchup.MaxPortion}}
	if first, second, list := len(ask(get)), len(ask(get)), len(ask(segment.Request{List: []segment.ID{id}})); first != 1 || second != 0 || list != 1 {
		t.Errorf("on a late link it answers at once %d, %d and %d", first, second, list)
	}
	if r.wait(time.Second, center); r.count(func(s sent) bool { return s.SegmentReply != nil && s.SegmentReply.Bytes != nil }) != 2 {
		t.Error("a piece is lost")
	}
}

func TestANodeLogsNoMoreThanItsBackupsWillTake(t *testing.T) {
	r := newRig(t)
	x, logged := r.reading(self, 0), 0
	header := r.seal(x)
	for i := range 1000 {
		r.node.Hear(r.now, binary.BigEndian.AppendUint16(append(header, make([]byte, report.MaxSize-len(header)-2)...), uint16(i)))
		r.sync()
	}
	for _, s := range r.sent {
		if s.to == store(2) && s.Push != nil {
			logged += len(s.Push.Entries)
			if len(s.Push.Signed) > 32<<10 {
				t.Fatalf("a batch has %d bytes", len(s.Push.Signed))
			}
		}
	}
	if logged == 0 || logged > 500 {
		t.Errorf("it logs %d at once", logged)
	}
	if r.node.Saved() >= catchup.WriteRation(r.plan, self).Saved {
		t.Error("it saves up as much as they do")
	}
}
