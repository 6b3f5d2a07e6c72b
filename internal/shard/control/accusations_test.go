package control_test

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/storage"
)

// Anyone can put a spoofed report on the air, so leaving one out withholds nothing.
func TestLeavingOutASpoofedRowIsNoCheating(t *testing.T) {
	b := running(t)
	b.lie(2, hideAlarming)
	r := b.skip(21)
	b.hearBytes(2, r.Encode(b.plan, b.ring.For(22)))
	b.run(2 * b.plan.Lag)
	b.expect(b.ask(2), api.GapsExplained, 0, 1)
	b.expectNoMisbehaviour()
}

func TestARowOfNoSensorIsProofOfCheatingToo(t *testing.T) {
	b := running(t)
	b.lie(2, func(s *signedlog.Statement) {
		s.Rows = append(s.Rows, signedlog.Row{Slot: roster.Slot{Sensor: roster.MaxSensors - 1}})
	})
	b.run(10 * time.Second)
	b.expect(b.ask(2), api.Suspect, 0, 0)
}

// rekey2 gives storage 2 a new key and a new start, and returns its chain. No backup is ever accounted for.
func (b *bench) rekey2() signedlog.Incarnation {
	ca, err := ecdsa.GenerateKey(elliptic.P256(), nil)
	if err != nil {
		b.t.Fatal(err)
	}
	root := keys.RootOf(nil)
	b.signers = map[message.Addr]ed25519.PrivateKey{store(2): root.Signer(2, 1)}
	b.start(store(2), b.disks[store(2)])
	books := []*revision.Book{b.control(0).Revisions}
	for s := range b.plan.Subregions() {
		books = append(books, b.nodes[store(s)].(*storage.Node).Revisions)
	}
	for _, book := range books {
		book.Signers.Root = &ca.PublicKey
		if err := book.Revise(ca, nil, revision.NewRekey(root, store(2).Process(), 1)); err != nil {
			b.t.Fatal(err)
		}
	}
	return b.nodes[store(2)].(*storage.Node).Incarnation
}

// The thief signs batches in the chain of the node that has replaced it, and a backup passes them on.
func TestAStolenKeyCannotFrameTheRekeyedNode(t *testing.T) {
	t.Run("with a row that the node lacks", func(t *testing.T) {
		b := running(t, oneReplica)
		live := b.rekey2()
		b.run(10 * time.Second)
		row := b.seal(b.skip(21))
		b.tamper = func(_, _ message.Addr, m *message.Message) *message.Message {
			if m.Offer != nil {
				return nil // so the node is audited before it has the rival
			}
			return m
		}
		b.push(b.signedBy2(signedlog.Head{Incarnation: live}, row), store(3), center(0))
		b.run(b.plan.Lag)
		b.expect(b.ask(2), api.GapsExplained, 0, 1) // that chain is closed to the old key
		b.push(b.signedBy2(signedlog.Head{Incarnation: 1}, row), store(3))
		b.run(b.plan.Lag)
		b.expectNoMisbehaviour()
		b.expect(b.ask(2), api.Complete, 1, 0)
	})
	t.Run("in the place of a batch that is on its way", func(t *testing.T) {
		b := running(t, oneReplica)
		live := b.rekey2()
		b.run(10 * time.Second)
		forged := b.signedBy2(b.logOn(center(0), 2).Vector().Of(live))
		b.push(forged, store(3), center(0))
		b.tamper = func(_, to message.Addr, m *message.Message) *message.Message {
			if to == center(0) && (m.Push != nil || m.Batches != nil) {
				return nil
			}
			if to == center(0) && m.Status != nil { // so the audit goes on
				m.Status.Holdings, m.Status.Whole = nil, false
			}
			return m
		}
		b.hear(2, b.reading(21, b.plan.LastDue(21, b.now), alarming))
		b.push(b.signedBy2(forged.Head, b.seal(b.reading(23, 0, ordinary))), store(3), center(0))
		b.run(5 * time.Second)
		b.expectNoMisbehaviour()
	})
}
