package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// A captured backup holds its primary's signatures. It must not be able to
// send one beside contents of its own making.
func TestBorrowedSignatureFramesNobody(t *testing.T) {
	b := running(t)
	held, err := signedlog.Open(b.plan, b.public(), b.disks[store(3)], signedlog.Log{Subregion: 2})
	if err != nil {
		t.Fatal(err)
	}
	genuine := held.Next(signedlog.Head{Incarnation: held.Vector()[0].Incarnation}, 1)[0]
	rival := genuine.Head
	rival.Hash[0]++
	for _, fields := range []any{
		[]any{genuine.Log, genuine.Parent, [][]byte{}, genuine.Signed, rival},
		map[string]any{"Log": genuine.Log, "Parent": genuine.Parent, "Signed": genuine.Signed, "Head": rival},
	} {
		if m, err := message.Decode(codec.Encode(map[int]any{3: fields})); err == nil {
			b.control(0).Receive(b.now, store(3), m)
		}
	}
	b.run(time.Second)
	b.expectNoMisbehaviour()
	b.expect(b.ask(2), api.Complete, 0, 0)
}

// A batch with no recent reading may expire. A primary must not get a horizon
// past one of those while a backup holds stored readings under the same number.
func TestPrimaryCannotExpireWhatABackupHasJustStored(t *testing.T) {
	for late := time.Duration(0); late < time.Second; late += 2 * step {
		b := running(t, slow, func(c *roster.Config) { c.Retention = time.Minute })
		b.run(2 * time.Minute)
		r := b.skip(21)
		b.run(b.plan.PeriodStart(b.plan.PeriodAt(b.now)+1).Sub(b.now) + late)
		b.push(b.signedBy2(signedlog.Head{Incarnation: 1}, b.seal(r)), store(1))
		b.push(b.signedBy2(signedlog.Head{Incarnation: 1}), center(0))
		b.run(2 * time.Second)
		if a := b.ask(2); len(a.Readings) != 1 {
			t.Fatalf("%v into a period, a stored reading was lost: %+v", late, a)
		}
	}
}

// The backup answers, but gets no older batch, and so confirms a rival of one that has nothing in it.
func TestPrimaryCannotExpireWhatABackupStoresWhileItIsKeptBehind(t *testing.T) {
	b := running(t, oneReplica, func(c *roster.Config) { c.Retention = 3 * time.Minute })
	b.run(4 * time.Minute)
	b.tamper = func(_, to message.Addr, m *message.Message) *message.Message {
		if to == store(3) && (m.Batches != nil || m.Horizon != nil || m.Push != nil && m.Push.Head.Incarnation == 1) {
			return nil
		}
		return m
	}
	b.control(0).Receive(b.now, store(2), &message.Message{Push: b.signedBy2(signedlog.Head{Incarnation: 1})})
	b.run(time.Minute)
	q := b.above80(2)
	q.From = b.now
	b.push(b.signedBy2(signedlog.Head{Incarnation: 1}, b.seal(b.skip(21))), store(3))
	b.heal()
	b.run(b.plan.Lag)
	q.To = b.now
	b.expect(b.askAt(0, q), api.Suspect, 1, 0)
}
