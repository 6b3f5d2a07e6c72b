package storage_test

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// quickThenSlow has backup 2 confirm a report's batch at once, and backup 4 over a satellite.
func (r *rig) quickThenSlow(x *report.Report) (backup int) {
	b := r.log(x)
	r.sync()
	r.tell(stored(2, b))
	r.wait(800 * time.Millisecond)
	r.tell(stored(4, b))
	return r.backupOf(x)
}

func TestAQuickLiarDoesNotShutOutASlowBackup(t *testing.T) {
	r := newRig(t)
	falseFirsts := 0
	for i := range 100 {
		x := r.reading(self, i)
		if r.quickThenSlow(x) == 4 {
			continue
		}
		falseFirsts++
		if x.Attempt++; r.quickThenSlow(x) != 4 {
			t.Fatalf("the resend of report %d gets the share of %d", i, r.backupOf(x))
		}
	}
	if falseFirsts > 32 {
		t.Errorf("%d of 100 reports had to be sent again", falseFirsts)
	}
}

func TestABackupThatHasFallenSilentIsWaitedForOnlyOnce(t *testing.T) {
	r := newRig(t)
	for i, within := range []time.Duration{2100 * time.Millisecond, 100 * time.Millisecond} {
		x := r.reading(self, i)
		for x.Attempt = range uint8(2) {
			b := r.log(x)
			r.sync()
			r.tell(stored(2, b))
			if r.wait(within); r.backupOf(x) != 2 {
				t.Errorf("sending %d of report %d has no receipt after %v", x.Attempt, i, within)
			}
		}
	}
}

func TestANeighbourHasOnlyItsOwnSubregionsReceiptsSent(t *testing.T) {
	r := newRig(t)
	own, west, east := r.reading(self, 0), r.reading(2, 0), r.reading(4, 0)
	r.log(own, west, east)
	lookalike := report.IDOf(r.seal(own))
	lookalike[15]++
	r.tell(message.Message{Receipts: &message.Receipts{Peer: 2, List: []report.Receipt{
		{Report: report.IDOf(r.seal(own))}, {Report: lookalike}, {Report: report.IDOf(r.seal(east))}, {Report: report.IDOf(r.seal(west))}}}})
	if len(r.receipts) != 1 || r.receipts[0].Report != report.IDOf(r.seal(west)) {
		t.Errorf("it put %+v on the air", r.receipts)
	}
}

func TestANeighboursReplaysNeitherDrawReceiptsAwayNorCountAsResends(t *testing.T) {
	r := newRig(t)
	replay := func(x *report.Report) *signedlog.Batch {
		r.tell(message.Message{Push: r.batchOf(4, r.seal(x))})
		r.sync()
		return r.next()
	}
	for i := range 70 {
		x := r.reading(self, i)
		b := r.log(x)
		replay(x)
		if r.confirm(b); r.backupOf(x) != 2 {
			t.Fatalf("the receipt on the air for report %d has the share of %d", i, r.backupOf(x))
		}
		replay(x)
		x.Attempt++
		r.confirm(replay(x))
	}
}

// A head that comes again gets the other backup's share, though that one is slow. Its riders are new, and must get it too.
func TestOneBackupServesAWholePack(t *testing.T) {
	r := newRig(t)
	head := r.reading(self, 0)
	for attempt, want := range []int{2, 4} {
		head.Attempt = uint8(attempt)
		rider := *head
		rider.Period, rider.Attempt = head.Period-1-roster.Period(attempt), report.MaxAttempt+1
		b := r.log(head, &rider)
		r.sync()
		r.tell(stored(2, b))
		r.wait(800 * time.Millisecond)
		if r.tell(stored(4, b)); r.backupOf(head) != want || r.backupOf(&rider) != want {
			t.Errorf("sending %d has the share of %d, and its rider that of %d", attempt, r.backupOf(head), r.backupOf(&rider))
		}
	}
}
