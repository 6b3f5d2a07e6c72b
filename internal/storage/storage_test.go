package storage_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

func TestOnlyTheControlCenterIsHeard(t *testing.T) {
	for from, heard := range map[message.Addr]bool{center: true, message.StorageAddr(2): false, {Role: message.Radio}: false} {
		r := newRig(t)
		for _, m := range []message.Message{
			{Probe: new(message.Probe)},
			{Inquiry: &message.Inquiry{Inquiry: signedlog.Inquiry{Subregion: self, Values: signedlog.Everything}}},
			{Push: r.batchOf(2)},
			{Fetch: &message.Fetch{Log: signedlog.Log{Subregion: self}}},
			{Receipts: &message.Receipts{List: make([]report.Receipt, 1)}},
			{SegmentRequest: new(segment.Request)},
		} {
			r.receipts = nil
			if acts := len(r.tellFrom(from, m)) + len(r.sync()) + len(r.receipts); acts > 1 || (acts == 1) != heard {
				t.Errorf("from %v, %+v brings %d replies", from, m, acts)
			}
		}
	}
	if reply := newRig(t).ask(signedlog.Inquiry{Subregion: 6}); len(reply) != 1 || reply[0].Answer.Statement != nil {
		t.Errorf("about a log that it does not hold, it said %+v", reply)
	}
}

func TestAReceiptNeedsABackupsWordForThatVeryBatch(t *testing.T) {
	for name, spoil := range map[string]func(*message.Stored, *message.Addr){
		"not by way of control": func(_ *message.Stored, from *message.Addr) { *from = message.StorageAddr(2) },
		"from no backup":        func(s *message.Stored, _ *message.Addr) { s.Peer = 1 },
		"for a rival":           func(s *message.Stored, _ *message.Addr) { s.Head.Hash[0]++ },
		"for another log":       func(s *message.Stored, _ *message.Addr) { s.Log.Office = true },
		"for another batch":     func(s *message.Stored, _ *message.Addr) { s.Head.Seq++ },
		"with too few shares":   func(s *message.Stored, _ *message.Addr) { s.Shares = s.Shares[:1] },
	} {
		r := newRig(t)
		x := r.reading(self, 0)
		b := r.log(x, r.reading(self, 1))
		r.sync()
		m, from := stored(2, b), center
		spoil(m.Stored, &from)
		r.tellFrom(from, m)
		if again := r.wait(3 * time.Second); len(r.receipts) > 0 || len(again) > 0 {
			t.Fatalf("%s: receipts %v, and the batch went %d times more", name, r.receipts, len(again))
		}
		r.tell(stored(4, b))
		recanted := stored(2, b)
		recanted.Stored.Peer = 4
		r.tell(recanted) // a backup cannot take back its shares
		if r.wait(time.Second); r.backupOf(x) != 4 {
			t.Errorf("%s: no receipt with the other backup's share", name)
		}
	}
}

func TestReceiptsLeaveAsSoonAsAllDisksHaveSynced(t *testing.T) {
	for _, ownDiskLast := range []bool{false, true} {
		r := newRig(t)
		x := r.reading(self, 0)
		b := r.log(x)
		if ownDiskLast {
			r.tell(stored(2, b))
			r.tell(stored(4, b))
			if again := r.wait(3 * time.Second); len(r.receipts) > 0 || len(again) > 0 {
				t.Fatalf("before its own disk had synced: receipts %v, %d more sendings", r.receipts, len(again))
			}
			r.sync()
		} else {
			r.confirm(b)
		}
		if r.backupOf(x) < 0 {
			t.Errorf("own disk last %v: no receipt", ownDiskLast)
		}
	}
}

func TestARepeatedReportIsAnsweredButLoggedOnce(t *testing.T) {
	r := newRig(t)
	x := r.reading(self, 0)
	b := r.log(x, x)
	if len(b.Entries) != 1 || len(r.receipts) > 0 {
		t.Fatalf("%d entries, receipts %v", len(b.Entries), r.receipts)
	}
	r.confirm(b)
	if r.log(x) != nil || len(r.receipts) != 2 {
		t.Fatalf("%d receipts", len(r.receipts))
	}
	// The memory of reports is bounded.
	if r.wait(2 * time.Minute); r.log(x) == nil {
		t.Error("it remembers a report for minutes")
	}
}

func TestAReportThatNoBackupConfirmedIsLoggedAgain(t *testing.T) {
	r := newRig(t)
	x := r.reading(self, 0)
	r.log(x)
	r.sync()
	r.wait(25 * time.Second)
	if again := r.tellFrom(otherCenter, message.Message{Probe: new(message.Probe)}); len(again) > 1 {
		t.Fatal("it never gives up on a batch")
	}
	r.confirm(r.log(x))
	if r.backupOf(x) < 0 {
		t.Error("the resent report has no receipt")
	}
}

// A primary cannot check a share. A resend is its only sign that one was false.
func TestResendsMoveReceiptsToTheOtherBackup(t *testing.T) {
	for resent, moves := range map[int]bool{5: false, 30: true} {
		r := newRig(t)
		backup := func(i int, attempt uint8) int {
			x := r.reading(self, i)
			x.Period, x.Attempt = 100, attempt
			r.confirm(r.log(x))
			return r.backupOf(x)
		}
		first := backup(0, 0)
		for i := 1; i < 34; i++ {
			if i < 31 && backup(i, 0) != first || i <= resent && backup(i, 1) == first {
				t.Fatalf("report %d went the wrong way", i)
			} else if i >= 31 {
				backup(i, 0)
			}
		}
		if (backup(40, 0) != first) != moves || (backup(41, 0) != first) != moves {
			t.Errorf("after %d resends, moved is not %v", resent, moves)
		}
	}
}

func TestWhichReportsAreLogged(t *testing.T) {
	for name, tc := range map[string]struct {
		subregion int
		ahead     time.Duration
		logged    bool
	}{
		"its own": {self, 0, true}, "two to the west": {1, 0, true}, "two to the east": {5, 0, true},
		"three to the west": {0, 0, false}, "three to the east": {6, 0, false},
		"a little ahead": {self, 50 * time.Minute, true}, "far ahead": {self, 70 * time.Minute, false},
	} {
		r := newRig(t)
		r.status()
		x := r.reading(tc.subregion, 0)
		x.Period += roster.Period(tc.ahead / r.plan.Period)
		b := r.log(x)
		if (b != nil) != tc.logged {
			t.Errorf("%s: logged is not %v", name, tc.logged)
		} else if b != nil {
			r.confirm(b)
			if len(r.receipts) != 1 || r.receipts[0].Custody != (tc.subregion != self) || (r.backupOf(x) >= 0) != (tc.subregion == self) {
				t.Errorf("%s: receipts %+v", name, r.receipts)
			}
			id := report.IDOf(r.seal(x))
			if r.receipts[0].Custody && r.receipts[0].Tag != id.CustodyTag(authority.Storage(self).Ring().For(x.Sensor)) {
				t.Errorf("%s: a false custody note", name)
			}
		}
	}
	r := newRig(t)
	r.become(1) // for which subregion 0, that of a header that cannot be read, is near
	if r.node.Hear(r.now, []byte("noise")); r.next() != nil {
		t.Error("noise was logged")
	}
}

func TestUrgentReportsWaitLeastAndFullBatchesNotAtAll(t *testing.T) {
	for name, tc := range map[string]struct {
		change func(*report.Report)
		count  int
		urgent bool
	}{
		"ordinary":            {func(*report.Report) {}, signedlog.MaxEntries - 1, false},
		"a batch of ordinary": {func(*report.Report) {}, signedlog.MaxEntries, true},
		"alarming":            {func(x *report.Report) { x.Value = 2000 }, 1, true},
		"hurrying witnesses":  {func(x *report.Report) { x.HasReading = false }, 1, true},
	} {
		r := newRig(t)
		r.wait(3500 * time.Millisecond)
		x := r.alarming(self)
		x.Value = 400
		tc.change(x)
		for i := range tc.count {
			x.X, x.Y = uint8(i), uint8(i>>8)
			r.node.Hear(r.now, r.seal(x))
		}
		r.wait(900 * time.Millisecond)
		if pushed := slices.ContainsFunc(r.sent, func(s sent) bool { return s.Push != nil }); pushed != tc.urgent {
			t.Errorf("%s: sent early is %v", name, pushed)
		}
	}
}

func TestABackupSharesOnlyForItsPrimarysOwnSyncedReports(t *testing.T) {
	r := newRig(t)
	own, stray := r.seal(r.reading(2, 0)), r.seal(r.reading(1, 0))
	b := r.batchOf(2, own, stray, []byte("noise"))
	if early := r.tell(message.Message{Push: b}); len(early) > 0 {
		t.Fatalf("before the sync it sent %+v", early[0].Message)
	}
	replies := r.sync()
	if len(replies) != 1 || replies[0].to != center || replies[0].Stored.Peer != 2 || !slices.Equal(replies[0].Stored.Shares, []keys.Tag{share(self, own), 0, 0}) {
		t.Fatalf("replies: %+v", replies)
	}
}

func TestAMissingBatchIsFetchedAtOnce(t *testing.T) {
	r := newRig(t)
	r.batchOf(2)
	if replies := r.tell(message.Message{Push: r.batchOf(2)}); len(replies) != 1 || replies[0].Fetch == nil {
		t.Errorf("replies: %+v", replies)
	}
}

func TestReportsInANeighboursLogAreAdopted(t *testing.T) {
	r := newRig(t)
	own, hurrying, beyond, hurryingBeyond := r.reading(self, 0), r.reading(self, 1), r.reading(4, 0), r.reading(4, 1)
	hurrying.HasReading, hurryingBeyond.HasReading = false, false
	adopted := [][]byte{r.seal(own), r.seal(hurrying), r.seal(beyond)}
	others := [][]byte{r.seal(hurryingBeyond), r.seal(r.reading(2, 0)), []byte("noise")}
	r.tell(message.Message{Push: r.batchOf(2, slices.Concat(others, adopted)...)})
	b := r.next()
	if b == nil || !slices.EqualFunc(b.Entries, adopted, slices.Equal) {
		t.Fatalf("it logged %+v", b)
	}
	// The receipts go out through the gateway that heard the reports.
	r.confirm(b)
	last := r.sent[len(r.sent)-1]
	if last.Receipts.Peer != 2 || len(last.Receipts.List) != 2 || len(r.receipts) != 1 || !r.receipts[0].Custody {
		t.Fatalf("sent %+v to %v, and put %+v on the air", last.Receipts, last.to, r.receipts)
	}
	if r.log(own); r.backupOf(own) < 0 {
		t.Error("heard again by its own gateway, the report has no receipt there")
	}
}

func TestAdoptionSurvivesARestartAndLogsNothingTwice(t *testing.T) {
	r := newRig(t)
	push := func(x *report.Report) {
		r.tell(message.Message{Push: r.batchOf(2, r.seal(x))})
		r.sync()
	}
	r.confirm(r.log(r.reading(self, 5)))
	push(r.reading(self, 0))
	r.confirm(r.next())
	late := r.reading(self, 1)
	push(late)
	r.now++
	if err := r.open(self); err != nil {
		t.Fatal(err)
	}
	if b := r.next(); b == nil || len(b.Entries) != 1 || !slices.Equal(b.Entries[0], r.seal(late)) {
		t.Fatalf("after the restart it logged %+v", b)
	}
}

func TestAStalledDiskTakesOnBoundedWork(t *testing.T) {
	r := newRig(t)
	const tries = 300
	logged := 0
	for i := range tries {
		r.tell(message.Message{Push: r.batchOf(2)})
		if r.log(r.reading(self, i%100)) != nil {
			logged++
		}
	}
	if trouble := r.status().Trouble; trouble != message.DiskStalled {
		t.Errorf("its trouble is %v", trouble)
	}
	if confirmed := len(r.sync()); min(logged, confirmed) == 0 || max(logged, confirmed) > tries/2 {
		t.Errorf("it logged %d batches and took %d", logged, confirmed)
	}
}

func TestAnotherNodesDiskIsRefused(t *testing.T) {
	r := newRig(t)
	if err := r.open(1); err == nil {
		t.Error("it opened")
	}
}

func TestSharesFromANeighbourThatIsNoBackupAreIgnored(t *testing.T) {
	r := newRig(t)
	r.become(2) // it backs up 0, but its own backups are 1 and 3
	r.node.Hear(r.now, r.seal(r.reading(2, 0)))
	b := r.next()
	r.sync()
	r.tell(stored(0, b))
	if r.wait(time.Second); len(r.receipts) > 0 {
		t.Error("a receipt rests on them")
	}
}

func TestOneBackupsSharesWaitOnlyAMomentForTheOthers(t *testing.T) {
	r := newRig(t)
	x := r.reading(self, 0)
	b := r.log(x)
	r.sync()
	r.tell(stored(4, b))
	if r.wait(100 * time.Millisecond); r.backupOf(x) != 4 {
		t.Error("there is no receipt")
	}
}

func TestEachResendGetsTheOtherBackupsShareAndWitnessReportsAreNoResends(t *testing.T) {
	r := newRig(t)
	x := r.reading(self, 0)
	for i, step := range []struct {
		after      time.Duration
		hasReading bool
		backup     int
	}{{0, true, 2}, {0, false, 2}, {40 * time.Second, true, 4}, {0, true, 2}} {
		r.wait(step.after)
		x.Attempt, x.HasReading = uint8(i), step.hasReading
		if r.confirm(r.log(x)); r.backupOf(x) != step.backup {
			t.Errorf("sending %d gets the share of %d", i, r.backupOf(x))
		}
	}
}

func TestASteadyStreamOfReportsDoesNotPutOffItsBatch(t *testing.T) {
	r := newRig(t)
	r.hail = func() {}
	r.restart()
	r.wait(0)
	pushed := 0
	for i := range 10 {
		r.now = r.now.Add(roster.BatchWait / 10)
		r.node.Hear(r.now, r.seal(r.reading(self, i)))
		pushed += len(r.wait(0))
	}
	if pushed > 0 || len(r.wait(roster.BatchWait/10)) != 1 {
		t.Error("the batch does not leave one wait after its first report")
	}
}

func TestResendsOfANeighboursReportsMoveNoReceipt(t *testing.T) {
	r := newRig(t)
	for i := range 66 {
		x := r.reading(2, i/2)
		x.Period, x.Attempt = 100, uint8(i%2)
		r.confirm(r.log(x))
	}
	x := r.reading(self, 0)
	if r.confirm(r.log(x)); r.backupOf(x) != 2 {
		t.Error("they do")
	}
}
