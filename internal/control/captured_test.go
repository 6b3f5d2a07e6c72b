package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/archive"
	"example.com/levee/internal/codec"
	"example.com/levee/internal/network"
	"example.com/levee/internal/peer"
)

// A captured backup holds its primary's signatures. It must not be able to
// send one beside contents of its own making.
func TestBorrowedSignatureFramesNobody(t *testing.T) {
	b := running(t)
	held, err := archive.Open(b.plan, b.public(), b.disks[store(3)], archive.Log{Subregion: 2})
	if err != nil {
		t.Fatal(err)
	}
	genuine := held.Next(archive.Head{Incarnation: held.Vector()[0].Incarnation}, 1)[0]
	rival := genuine.Head
	rival.Hash[0]++
	for _, fields := range []any{
		[]any{genuine.Log, genuine.Parent, [][]byte{}, genuine.Signed, rival},
		map[string]any{"Log": genuine.Log, "Parent": genuine.Parent, "Signed": genuine.Signed, "Head": rival},
	} {
		if m, err := peer.Decode(codec.Encode(map[int]any{3: fields})); err == nil {
			b.control(0).Receive(b.now, store(3), m)
		}
	}
	b.run(time.Second)
	b.expectNoMisbehaviour()
	b.expect(b.ask(2), api.Complete, 0, 0)
}

// With the control center's copy at its limit of chains, a primary could keep
// stored readings in a further chain that only its backups hold.
func TestLogThatCannotBeReadWholeIsUnavailable(t *testing.T) {
	b := running(t, slow)
	r := b.skip(21)
	harmless := *r
	harmless.Value = ordinary
	b.hear(2, &harmless)
	b.run(b.plan.Lag)
	b.expect(b.ask(2), api.Complete, 0, 0)

	push := func(inc archive.Incarnation, entries [][]byte, to ...peer.Addr) {
		batch := archive.Seal(b.authority.Storage(2).Signer, archive.Contents{Log: archive.Log{Subregion: 2}, Parent: archive.Head{Incarnation: inc}, Entries: entries})
		for _, who := range to {
			from := store(2)
			if who == from {
				from = center(0) // the only way to put a batch on its own disk
			}
			b.nodes[who].Receive(b.now, from, &peer.Message{Push: batch})
		}
		b.drain()
	}
	for inc := range archive.Incarnation(4096) {
		push(inc+2, nil, center(0), store(2))
	}
	push(1, [][]byte{b.seal(r)}, store(1))
	b.tamper = func(from, to peer.Addr, m *peer.Message) *peer.Message {
		if m.Offer != nil {
			return nil // copying the chains would only make the test slow
		}
		return m
	}
	b.run(3 * time.Second)
	if a := b.ask(2); a.Label == api.Complete {
		t.Fatalf("a reading on a backup's disk is missing from %+v", a)
	}
}

// The same with its limit of rival batches, once an operator has cleared the alarm.
func TestBranchThatCannotBeReadWholeIsUnavailable(t *testing.T) {
	b := running(t, slow)
	r := b.skip(21)
	harmless := *r
	harmless.Value = ordinary
	b.hear(2, &harmless)
	push := func(to peer.Addr, entry []byte) {
		b.nodes[to].Receive(b.now, store(2), &peer.Message{Push: archive.Seal(b.authority.Storage(2).Signer,
			archive.Contents{Log: archive.Log{Subregion: 2}, Parent: archive.Head{Incarnation: 1}, Entries: [][]byte{entry}})})
	}
	for i := range 4097 {
		push(center(0), codec.Encode(i))
	}
	push(store(1), b.seal(r))
	b.tamper = func(from, to peer.Addr, m *peer.Message) *peer.Message {
		if from.Role == peer.Storage && m.Offer != nil {
			return nil // so that it shows the control center's branch
		}
		return m
	}
	b.run(b.plan.Lag)
	for _, e := range b.control(0).Episodes() {
		if err := b.control(0).ActOnAlarm(b.now, e, api.Action{What: "clear"}, func() {}); err != nil {
			t.Fatal(err)
		}
	}
	if a := b.ask(2); a.Label == api.Complete {
		t.Fatalf("a reading on a backup's disk is missing from %+v", a)
	}
}

// A batch with no recent reading may expire. A primary must not get a horizon
// past one of those while a backup holds stored readings under the same number.
func TestPrimaryCannotExpireWhatABackupHasJustStored(t *testing.T) {
	for late := time.Duration(0); late < time.Second; late += 2 * step {
		b := running(t, slow, func(c *network.Config) { c.Retention = time.Minute })
		b.run(2 * time.Minute)
		r := b.skip(21)
		b.run(b.plan.PeriodStart(b.plan.PeriodAt(b.now)+1).Sub(b.now) + late)
		for who, entries := range map[peer.Addr][][]byte{center(0): nil, store(1): {b.seal(r)}} {
			batch := archive.Seal(b.authority.Storage(2).Signer, archive.Contents{Log: archive.Log{Subregion: 2}, Parent: archive.Head{Incarnation: 1}, Entries: entries})
			b.nodes[who].Receive(b.now, store(2), &peer.Message{Push: batch})
		}
		b.run(2 * time.Second)
		if a := b.ask(2); len(a.Readings) != 1 {
			t.Fatalf("%v into a period, a stored reading was lost: %+v", late, a)
		}
	}
}
