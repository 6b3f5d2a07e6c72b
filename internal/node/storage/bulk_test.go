package storage_test

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/signedlog"
)

func (r *rig) count(is func(sent) bool) (n int) {
	for _, s := range r.sent {
		if is(s) {
			n++
		}
	}
	return n
}

func TestTheFetchesOfManyControlProcessesShareALateLink(t *testing.T) {
	const processes = 6
	for late, atOnce := range map[time.Duration]int{0: processes, 200 * time.Millisecond: 1} {
		r := newRig(t)
		for range 10 {
			r.tell(store(self-1), message.Message{Push: r.batchOf(self-1, make([]byte, report.MaxSize))})
		}
		r.tell(center, message.Message{Probe: &message.Probe{Trip: message.Trip(150 * time.Millisecond), Late: late}})
		fetch := message.Message{Fetch: &message.Fetch{Log: signedlog.Log{Subregion: self - 1}, After: signedlog.Head{Incarnation: 1, Seq: 1}, Bytes: catchup.MaxPortion}}
		for c := range processes {
			r.tell(message.Addr{Role: message.Control, Index: c}, fetch)
		}
		replies := func(s sent) bool { return s.Batches != nil && len(s.Batches.Batches) == 10 }
		if n := r.count(replies); n != atOnce {
			t.Errorf("%v late: %d replies at once", late, n)
		}
		r.wait(2*time.Second, center)
		if n := r.count(replies); n != processes {
			t.Errorf("%v late: %d replies in all", late, n)
		}
	}
}

func TestABurstOfPushesIsConfirmedLateAndNotRefused(t *testing.T) {
	const pushes = 40
	r := newRig(t)
	r.probeFromAfar()
	for range pushes {
		r.tell(store(self-1), message.Message{Push: r.batchOf(self-1, make([]byte, report.MaxSize), make([]byte, report.MaxSize))})
		r.sync()
		r.wait(10*time.Millisecond, center)
	}
	confirmation := func(s sent) bool { return s.Stored != nil }
	r.wait(300*time.Millisecond, center)
	if n := r.count(confirmation); n == pushes {
		t.Error("the partner's part of the link held none back")
	}
	r.wait(10*time.Second, center)
	if n := r.count(confirmation); n != pushes {
		t.Errorf("%d were confirmed", n)
	}
}

func TestWhatWaitedOutALongPauseIsNotAnsweredOverABackhaul(t *testing.T) {
	for _, tc := range []struct {
		trip    message.Trip
		pause   time.Duration
		replies int
	}{{far, time.Minute, 0}, {far, time.Second, 1}, {0, time.Minute, 1}} {
		r := newRig(t)
		r.probe(center, tc.trip, 0)
		r.now = r.now.Add(tc.pause)
		if got := len(r.probe(center, tc.trip, 0)); got != tc.replies {
			t.Errorf("%+v: %d replies", tc, got)
		}
		r.now = r.now.Add(250 * time.Millisecond)
		if got := len(r.probe(center, tc.trip, 0)); got != 1 {
			t.Errorf("%+v: %d replies to a fresh probe", tc, got)
		}
	}
}
