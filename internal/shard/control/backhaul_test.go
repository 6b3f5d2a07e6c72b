package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
)

// A captured primary gets a backup's shares for a second version, and then that
// backup's link is swamped, so that no reply to a probe ever names the batch.
func TestWhatASwampedBackupHasVouchedForIsInTheLedger(t *testing.T) {
	for name, orphan := range map[string]bool{"on its own": false, "after one that is kept back": true} {
		t.Run(name, func(t *testing.T) {
			b := running(t)
			r := twoVersions(b)
			parent, vouched := signedlog.Head{Incarnation: 1}, false
			b.tamper = func(from, _ message.Addr, m *message.Message) *message.Message {
				if from == store(1) && m.Stored == nil {
					return nil
				}
				vouched = vouched || m.Stored != nil && m.Stored.Head.Incarnation == 1
				return m
			}
			if orphan {
				parent = b.signedBy2(parent).Head
			}
			b.push(b.signedBy2(parent, b.seal(r)), center(0))
			if vouched == orphan {
				t.Fatalf("a backup has given shares: %v", vouched)
			}
			for c := 0; c < 2 && vouched; c++ {
				if a := b.askAt(c, b.above80(2)); len(a.Readings) != 1 || a.Label != api.Suspect && a.Label != api.Unavailable {
					t.Errorf("control %d at once answers %+v", c, a)
				}
			}
			for range 3 { // for longer than a backup's word alone is believed
				b.run(10 * time.Second)
				for c := 0; c < 2 && vouched; c++ {
					b.expect(b.askAt(c, b.above80(2)), api.Suspect, 1, 0)
				}
			}
			if on := b.holding(r); orphan && len(on) > 0 {
				t.Errorf("storage %v has a batch that the ledger has not read", on)
			}
		})
	}
}

func TestALostProbeOrReplyIsMadeUpFor(t *testing.T) {
	b := running(t)
	probes, replies := 0, 0
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		switch {
		case from == center(0) && to == store(2) && m.Probe != nil && probes < 2:
			probes++
		case from == store(2) && to == center(0) && m.Status != nil && replies < 2:
			replies++
		default:
			return m
		}
		return nil
	}
	b.expect(b.ask(2), api.Complete, 0, 0)
}

// The later of two probes reaches the node first, so its reply names less than the other's.
func TestAReplyThatIsOvertakenTakesNothingBack(t *testing.T) {
	b := running(t)
	var probes, replies []*message.Message
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		switch {
		case from == center(0) && to == store(1) && m.Probe != nil:
			probes = append(probes, m)
		case from == store(1) && to == center(0) && m.Status != nil:
			replies = append(replies, m)
		case m.Batches == nil:
			return m
		}
		return nil
	}
	b.begin(b.above80(2))
	later := b.begin(b.above80(2))
	b.drain()
	first := b.signedBy2(signedlog.Head{Incarnation: 1})
	b.push(first, store(1), center(0))
	b.nodes[store(1)].Receive(b.now, center(0), probes[1])
	b.push(b.signedBy2(first.Head), store(1))
	b.nodes[store(1)].Receive(b.now, center(0), probes[0])
	b.drain()
	b.control(0).Receive(b.now, store(1), replies[1])
	b.control(0).Receive(b.now, store(1), replies[0])
	if later.ready {
		t.Fatal("the older reply made the ledger forget a batch that the newer one named")
	}
}
