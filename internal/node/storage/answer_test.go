package storage_test

import (
	"reflect"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/levee/internal/proto/message"
)

// Two nodes live the same life, but one is first offered each probe by the short way.
func TestTheShortWayToAnswerAProbeChangesNothing(t *testing.T) {
	short := 0
	rapid.Check(t, func(rt *rapid.T) {
		plain, quick := newRig(t), newRig(t)
		both := func(do func(*rig)) { do(plain); do(quick) }
		known := map[message.Addr]message.Status{}
		probe := func(rt *rapid.T) {
			from := rapid.SampledFrom([]message.Addr{center, center, {Role: message.Control, Index: 1}, store(2)}).Draw(rt, "from")
			p := message.Probe{Round: uint64(len(plain.sent)), Incarnation: known[from].Incarnation, Version: known[from].Version, Now: plain.now}
			if rapid.IntRange(0, 15).Draw(rt, "far") == 15 {
				p.Trip = message.Trip(time.Second)
			}
			if replies := plain.tell(from, message.Message{Probe: &p}); len(replies) > 0 {
				known[from] = *replies[0].Status
			}
			if status, ok := quick.node.AnswerUnchanged(quick.now, from, p); ok {
				quick.Send(from, &message.Message{Status: &status})
				short++
			} else {
				quick.tell(from, message.Message{Probe: &p})
			}
		}
		rt.Repeat(map[string]func(*rapid.T){
			"probe":       probe,
			"probe again": func(rt *rapid.T) { probe(rt); probe(rt) },
			"hear": func(rt *rapid.T) {
				i := rapid.IntRange(0, 20).Draw(rt, "sensor")
				both(func(r *rig) { r.node.Hear(r.now, r.seal(r.reading(self, i))) })
			},
			"back up": func(*rapid.T) {
				both(func(r *rig) { r.tell(store(2), message.Message{Push: r.batchOf(2, r.seal(r.reading(2, 0)))}) })
			},
			"sync": func(*rapid.T) { both(func(r *rig) { r.sync() }) },
			"wait": func(rt *rapid.T) {
				d := time.Duration(rapid.IntRange(0, 3000).Draw(rt, "ms")) * time.Millisecond
				both(func(r *rig) { r.wait(d, center) })
			},
			"leap": func(rt *rapid.T) {
				d := time.Duration(rapid.IntRange(-1000, 1000).Draw(rt, "ms")) * time.Millisecond
				both(func(r *rig) { r.now = r.now.Add(d) })
			},
			"": func(rt *rapid.T) {
				if plain.node.Due() != quick.node.Due() || len(plain.sent) != len(quick.sent) {
					rt.Fatal("the nodes have drifted apart")
				}
			},
		})
		for i, s := range plain.sent {
			if other := quick.sent[i]; s.to != other.to || !reflect.DeepEqual(s.Status, other.Status) {
				rt.Fatalf("%+v, but by the short way %+v", s.Status, other.Status)
			}
		}
	})
	if short == 0 {
		t.Error("no probe took the short way")
	}
}
