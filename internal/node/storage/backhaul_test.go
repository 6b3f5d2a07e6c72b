package storage_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/signedlog"
)

// probeFromAfar probes the node as across a backhaul, and says what has been read.
func (r *rig) probeFromAfar(read ...*signedlog.Batch) {
	p := &message.Probe{Trip: message.Trip(150 * time.Millisecond)}
	for _, b := range read {
		p.Read = append(p.Read, message.IDOf(b))
	}
	r.tell(center, message.Message{Probe: p})
}

func TestABatchIsRepeatedWithRepliesUntilItHasBeenRead(t *testing.T) {
	for _, read := range []bool{false, true} {
		r := newRig(t)
		r.probeFromAfar()
		r.node.Hear(r.now, r.seal(r.reading(self, 0)))
		b := r.wait(time.Second, center)[0]
		for range 5 {
			if read {
				r.probeFromAfar(b)
			} else {
				r.probeFromAfar()
			}
			r.wait(50*time.Millisecond, center)
		}
		sendings := len(slices.DeleteFunc(r.sent, func(s sent) bool { return s.to != center || s.Push != b }))
		if read && sendings != 1 || !read && sendings != 3 {
			t.Errorf("read %v: sent %d times", read, sendings)
		}
	}
}

func TestOnABackhaulEveryBatchFitsADatagram(t *testing.T) {
	r := newRig(t)
	r.probeFromAfar()
	for i := range 200 {
		r.node.Hear(r.now, r.seal(r.reading(self, i)))
	}
	r.wait(2*time.Second, center)
	entries := 0
	for _, s := range r.sent {
		if s.to == center && s.Push != nil {
			entries += len(s.Push.Entries)
			if size := len(message.Encode(s.Message)); size > message.MaxDatagram {
				t.Errorf("a push of %d bytes", size)
			}
		}
	}
	if entries < 200 {
		t.Errorf("%d reports were pushed", entries)
	}
}

func TestOnABackhaulSharesFollowTheControlCentersCopy(t *testing.T) {
	for name, c := range map[string]struct {
		reports         int
		read            bool
		copied, vouched bool
	}{
		"not read":          {1, false, true, true},
		"read":              {1, true, false, true},
		"too large to copy": {8, false, false, false},
	} {
		r := newRig(t)
		r.probeFromAfar()
		b := r.batchOf(self-1, slices.Repeat([][]byte{make([]byte, report.MaxSize)}, c.reports)...)
		r.tell(store(self-1), message.Message{Push: b})
		r.sync()
		if c.read {
			r.probeFromAfar(b)
		}
		r.wait(time.Second, center)
		copied := slices.IndexFunc(r.sent, func(s sent) bool { return s.Copy != nil })
		vouched := slices.IndexFunc(r.sent, func(s sent) bool { return s.Stored != nil })
		if c.copied != (copied >= 0) || c.vouched != (vouched >= 0) || vouched < copied {
			t.Errorf("%s: the copy is message %d, and the shares %d", name, copied, vouched)
		}
	}
}
