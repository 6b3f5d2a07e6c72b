package storage_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// cutOff breaks the node's link.
func (r *rig) cutOff() {
	r.cut = true
	r.node.Disconnected(r.now, r.leader)
}

// backlog mends the link, and returns the reports in the node's chain.
func (r *rig) backlog() (entries [][]byte) {
	r.cut = false
	fetch := message.Fetch{Log: signedlog.Log{Subregion: self}, After: signedlog.Head{Incarnation: r.status().Chain}}
	for _, b := range r.tell(message.Message{Fetch: &fetch})[0].Batches.Batches {
		entries = append(entries, b.Entries...)
	}
	return entries
}

func TestANodeThatIsCutOffLogsEachReadingOnceAndGivesNoReceipt(t *testing.T) {
	r := newRig(t)
	r.wait(5 * time.Second)
	r.cutOff()
	own, otherValue, courier, neighbours, alarming := r.reading(self, 0), r.reading(self, 0), r.reading(self, 1), r.reading(2, 0), r.alarming(2)
	otherValue.Value++
	ownAlarming := r.alarming(self)
	courier.HasReading = false
	want := [][]byte{r.seal(own), r.seal(otherValue), r.seal(alarming), r.seal(ownAlarming)}
	for range 5 {
		for _, x := range []*report.Report{own, otherValue, courier, neighbours, alarming, ownAlarming} {
			r.node.Hear(r.now, r.seal(x))
			x.Attempt++
		}
		r.wait(time.Minute)
		r.sync()
	}
	r.requireAll(r.backlog(), want)
	noted := func(x report.Receipt) bool { return x.Custody && (x.Slot == own.Slot || x.Slot == ownAlarming.Slot) }
	if len(r.receipts) != 15 || slices.ContainsFunc(r.receipts, func(x report.Receipt) bool { return !noted(x) }) {
		t.Errorf("each sending of its own readings should have a custody note, and nothing else: %v", r.receipts)
	}
	if r.confirm(r.log(own)); r.backupOf(own) < 0 {
		t.Error("sent again after the outage, the reading gets no receipt")
	}
}

// Their sensors have custody notes, and may never send again.
func TestAnOutageLosesNoStray(t *testing.T) {
	r := newRig(t)
	r.wait(5 * time.Second)
	strays := [][]byte{r.seal(r.reading(self, 0)), r.seal(r.reading(4, 0))}
	r.pushed(2, strays...)
	r.cutOff()
	r.wait(time.Minute)
	r.cut = false
	r.idle(10 * time.Second)
	r.requireAll(r.backlog(), strays)
}

func TestANodeLeavesOnlyItsLiveChainAndAtMostOnceAMinute(t *testing.T) {
	r := newRig(t)
	leave := func(chain signedlog.Incarnation) (left bool) {
		before := r.status()
		r.tell(message.Message{Leave: &chain})
		after := r.since(before.Version)
		return after.Whole && after.Chain != before.Chain && after.Incarnation == before.Incarnation
	}
	x, y := r.reading(self, 0), r.reading(self, 1)
	old := r.log(x)
	if leave(old.Head.Incarnation+1) || !leave(old.Head.Incarnation) {
		t.Fatal("it does not leave just the chain that it is writing")
	}
	fresh := r.log(y)
	if fresh.Head.Seq != 1 || fresh.Head.Incarnation != r.status().Chain || !fresh.Genuine(authority.Public(roster.Span{Last: 6})) {
		t.Fatalf("the next batch is %v", fresh.Head)
	}
	if r.confirm(fresh); r.backupOf(y) < 0 || r.backupOf(x) >= 0 {
		t.Error("receipts do not go for just the new chain")
	}
	if r.confirm(old); r.backupOf(x) < 0 || len(named(r.status().Holdings)) != 2 {
		t.Error("the old chain gets no receipt, or is not named")
	}
	soon := leave(fresh.Head.Incarnation)
	if r.wait(time.Minute); soon || leave(old.Head.Incarnation) || !leave(fresh.Head.Incarnation) {
		t.Error("it leaves again too soon, at a stale request, or never")
	}
}

func TestAfterAnOutageTheLatestAlarmingReadingsGoFirstInANewChain(t *testing.T) {
	for lasts, backlog := range map[int]bool{5: false, 30: true} {
		r := newRig(t)
		old := r.status().Chain
		r.cutOff()
		for i := range lasts {
			r.log(r.reading(self, i))
			r.sync()
		}
		x := r.alarming(self)
		r.log(x)
		r.node.Connected(r.now, center)
		r.cut = false
		pushed := r.wait(time.Second)
		if passes := pushed[0].Head.Incarnation != old; passes != backlog {
			t.Fatalf("after %d batches it first sends %v", lasts, pushed[0].Head)
		}
		if backlog && (len(pushed) != 1 || len(pushed[0].Entries) != 1 || len(named(r.status().Holdings)) != 1) {
			t.Errorf("it sends %d batches, and names %v", len(pushed), named(r.status().Holdings))
		}
		if r.confirm(pushed[len(pushed)-1]); r.backupOf(x) < 0 {
			t.Errorf("after %d batches, the alarming reading gets no receipt", lasts)
		}
	}
}
