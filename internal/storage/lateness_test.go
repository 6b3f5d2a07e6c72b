package storage_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/signedlog"
)

// flooded is what a node has done with a flood's readings.
type flooded struct {
	batches, notes, readings int
	// longestWait is the most time that a reading waited for its batch.
	longestWait time.Duration
}

// flood has the node hear three alarming readings a second. Each batch is confirmed after the given time.
func (r *rig) flood(lasts, takes time.Duration) (f flooded) {
	const step = 10 * time.Millisecond
	var waitingSince time.Duration
	confirmAt := map[time.Duration]*signedlog.Batch{}
	r.waits = nil
	for at := step; at < lasts || len(confirmAt) > 0 || waitingSince > 0; at += step {
		if at < lasts && at%(33*step) == 0 {
			x := r.alarming(self)
			x.Attempt = 1                                 // so that it does not wait for others anyway
			x.X, x.Y = uint8(r.now>>28), uint8(r.now>>36) // so that no two are alike
			r.node.Hear(r.now, r.seal(x))
			if f.readings++; waitingSince == 0 {
				waitingSince = at
			}
		}
		for _, b := range r.wait(step) {
			f.batches, f.longestWait = f.batches+1, max(f.longestWait, at-waitingSince)
			confirmAt[at+takes], waitingSince = b, 0
			r.sync()
		}
		r.node.Tick(r.now)
		if b := confirmAt[at]; b != nil {
			delete(confirmAt, at)
			r.confirm(b)
		}
	}
	f.notes = len(r.waits)
	return f
}

func TestWhatIsUsualOnALinkBringsNoNoteAndHoldsNoAlarmingReading(t *testing.T) {
	for _, takes := range []time.Duration{0, 300 * time.Millisecond, 1200 * time.Millisecond} {
		r := newRig(t)
		r.flood(5*time.Second, takes)
		if f := r.flood(20*time.Second, takes); f.notes > 0 || f.longestWait > 0 {
			t.Errorf("if batches take %v: %+v", takes, f)
		}
		// A lost packet costs half as much again.
		if f := r.flood(time.Second, takes*3/2); f.longestWait > 0 {
			t.Errorf("if batches take half more than %v: %+v", takes, f)
		}
	}
}

func TestTheLaterBatchesComeBackTheFewerAreSentAndEachReadingIsToldToWait(t *testing.T) {
	last := 90 // in health each reading has a batch
	for _, takes := range []time.Duration{500 * time.Millisecond, 2 * time.Second, 6 * time.Second} {
		r := newRig(t)
		r.flood(5*time.Second, 0)
		f := r.flood(30*time.Second, takes)
		if f.batches >= last*3/4 || f.notes != f.readings || f.longestWait > min(takes, 3*time.Second) {
			t.Errorf("if batches take %v: %+v, after %d batches", takes, f, last)
		}
		last = f.batches
		r.flood(time.Second, 0)
		if f := r.flood(5*time.Second, 0); f.notes > 0 || f.longestWait > 0 {
			t.Errorf("once they no longer take %v: %+v", takes, f)
		}
	}
}

func TestAWaitNoteComesBeforeTheSensorWouldResendAndThenAtOnce(t *testing.T) {
	r := newRig(t)
	x, neighbours := r.alarming(self), r.alarming(2)
	note := func(x *report.Report) report.Receipt {
		id := report.IDOf(r.seal(x))
		return report.Receipt{Report: id, Slot: x.Slot, Wait: true, Tag: id.WaitTag(authority.Storage(self).Ring().For(x.Sensor))}
	}
	r.node.Hear(r.now, r.seal(x))
	r.wait(250 * time.Millisecond)
	r.node.Hear(r.now, r.seal(neighbours))
	if r.wait(0); !slices.Equal(r.waits, []report.Receipt{note(x), note(neighbours)}) || len(r.receipts) > 0 {
		t.Errorf("notes: %v; receipts: %v", r.waits, r.receipts)
	}
}

func TestANodeWhoseBackupsAreGoneHoldsNoAlarmingReading(t *testing.T) {
	r := newRig(t)
	version := r.status().Version
	for i := range 60 {
		x := r.alarming(self)
		x.X, x.Attempt = uint8(i), 1
		r.node.Hear(r.now, r.seal(x))
		if pushed := r.wait(0); i > 40 && len(pushed) == 0 {
			t.Fatalf("reading %d waits", i)
		}
		r.sync()
		r.wait(300 * time.Millisecond)
		version = r.since(version).Version
	}
}

func TestALeaderThatWasOnlySlowIsNotSentItsBatchesAgain(t *testing.T) {
	r := newRig(t)
	b := r.log(r.alarming(self))
	r.cut = true
	r.wait(5 * time.Second)
	r.cut = false
	if r.wait(2 * time.Second); len(r.sentTo(b)) != 1 {
		t.Errorf("the batch went to %v", r.sentTo(b))
	}
}

func TestABatchThatComesAgainIsConfirmedByItsFirstSync(t *testing.T) {
	r := newRig(t)
	push := message.Message{Push: r.batchOf(2)}
	if early := slices.Concat(r.tell(push), r.tellFrom(otherCenter, push)); len(early) > 0 {
		t.Fatalf("before the sync it sent %v", early)
	}
	ticket := r.unsynced
	if replies := slices.Concat(r.sync(), r.tell(push)); len(replies) != 3 || !confirms(replies[2:]) || r.unsynced != ticket {
		t.Errorf("three pushes had %d replies and %d further syncs", len(replies), r.unsynced-ticket)
	}
}
