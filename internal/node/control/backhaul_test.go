package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
)

// A captured primary gets a backup's shares for a second version, and then
// swamps its backhaul, so that no reply to a probe ever names the batch.
func TestASwampedBackupHasAlreadyShownWhatItVouchedFor(t *testing.T) {
	for name, orphan := range map[string]bool{"on its own": false, "after one that it fetched": true} {
		t.Run(name, func(t *testing.T) {
			b := running(t)
			r := twoVersions(b)
			parent, vouched, swamped := signedlog.Head{Incarnation: 1}, false, false
			b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
				switch {
				case m.Probe != nil && to == store(1):
					m.Probe.Trip = message.Trip(150 * time.Millisecond)
				case swamped && from == store(1) && m.Copy == nil && m.Stored == nil:
					return nil
				case m.Stored != nil && m.Stored.Head.Incarnation == 1:
					vouched = true
				}
				return m
			}
			b.run(2 * time.Second)
			swamped = true
			if orphan {
				first, backup := b.signedBy2(parent), b.nodes[store(1)]
				backup.Receive(b.now, store(2), &message.Message{Offer: []message.Holding{{Log: first.Log, Vector: signedlog.Vector{first.Head}}}})
				fetch := message.Fetch{Log: first.Log, After: signedlog.Head{Incarnation: 1, Seq: 1}, Bytes: 2 << 10}
				backup.Receive(b.now, store(2), &message.Message{Batches: &message.Batches{Fetch: fetch, Batches: []*signedlog.Batch{first}}})
				parent = first.Head
			}
			b.push(b.signedBy2(parent, b.seal(r)), store(1))
			b.run(500 * time.Millisecond)
			if !vouched {
				t.Fatal("the backup gave no shares, so the test shows nothing")
			}
			for i := range 3 { // for longer than a backup's word alone is believed
				switch {
				case orphan:
					b.expect(b.ask(2), api.Unavailable, 0, 0)
				case i == 0: // the primary has yet to copy the batch
					b.expect(b.ask(2), api.Unavailable, 1, 0)
				default:
					b.expect(b.ask(2), api.Suspect, 1, 0)
				}
				b.run(10 * time.Second)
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
