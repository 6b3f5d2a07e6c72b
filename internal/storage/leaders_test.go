package storage_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
)

// sentTo returns the control processes that a batch has gone to, in order.
func (r *rig) sentTo(b *signedlog.Batch) (all []message.Addr) {
	for _, s := range r.sent {
		if s.Push == b {
			all = append(all, s.to)
		}
	}
	return all
}

func TestABatchGoesOnceToEachControlProcessThatStillProbes(t *testing.T) {
	r := newRig(t)
	r.tellFrom(otherCenter, message.Message{Probe: new(message.Probe)})
	both := r.log(r.alarming(self))
	one := r.log(r.reading(self, 0))
	if r.wait(time.Minute); !slices.Equal(r.sentTo(both), []message.Addr{center, otherCenter}) || !slices.Equal(r.sentTo(one), []message.Addr{center}) {
		t.Errorf("with two leaders it goes to %v, and with one to %v", r.sentTo(both), r.sentTo(one))
	}
}

func TestANewLeaderOrANewSessionIsSentWhatAwaitsItsReceipts(t *testing.T) {
	for name, change := range map[string]func(*rig){
		"another process leads": func(r *rig) { r.leader = otherCenter },
		"the link is made anew": func(r *rig) { r.node.Connected(r.now, center) },
	} {
		r := newRig(t)
		r.confirm(r.log(r.reading(self, 0)))
		x := r.reading(self, 1)
		b := r.log(x)
		change(r)
		if again := r.wait(5 * time.Second); !slices.Equal(again, []*signedlog.Batch{b}) {
			t.Errorf("%s: it sends %d batches", name, len(again))
		}
		if r.confirm(b); r.backupOf(x) < 0 {
			t.Errorf("%s: there is no receipt", name)
		}
	}
}

func TestTheLastLeaderIsSentBatchesUntilItsLinkBreaks(t *testing.T) {
	r := newRig(t)
	r.cut = true
	r.wait(5 * time.Second)
	before := r.log(r.reading(self, 0))
	r.node.Disconnected(r.now, center)
	if after := r.log(r.reading(self, 1)); before == nil || after != nil {
		t.Errorf("it sends %v, and then %v", before, after)
	}
}

func TestVitalsGoSeldomButAtOnceToANewLeaderOrWithBadNews(t *testing.T) {
	r := newRig(t)
	for i, step := range []struct {
		do   func()
		wait time.Duration
		told int
	}{
		{func() { r.node.SetVitals(api.Vitals{}) }, 0, 1},
		{func() { r.node.SetVitals(api.Vitals{}) }, 41 * time.Second, 2},
		{func() { r.node.SetVitals(api.Vitals{DamagedStores: 1}) }, 0, 1},
		{func() { r.leader = otherCenter }, time.Second, 1},
	} {
		r.sent = nil
		step.do()
		r.wait(step.wait)
		if told := r.count(func(s sent) bool { return s.to == r.leader && s.Vitals != nil }); told != step.told {
			t.Errorf("step %d: they go %d times", i, told)
		}
	}
}
