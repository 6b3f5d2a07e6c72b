package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
)

func TestAnUnansweredAuditOfItsOwnKeepsNoReplicaFromItsLeaders(t *testing.T) {
	for late := time.Duration(0); late < 3*time.Second; late += time.Second { // each point of the audit's cycle
		b := running(t)
		b.run(late)
		b.cutOff(0, map[message.Role]bool{message.Storage: true})
		b.run(5 * time.Second)
		for range 50 {
			b.run(time.Second)
			for s := range b.plan.Subregions() {
				b.expect(b.askAt(0, b.above80(s)), api.Complete, 0, 0)
			}
		}
	}
}

func TestAReplicaWithoutLinksGetsALongLogsTipsFromItsLeader(t *testing.T) {
	b := running(t)
	b.stores(21)
	for range 20 {
		b.start(store(2), b.disks[store(2)])
		b.run(5 * time.Second)
	}
	b.cutOff(1, map[message.Role]bool{message.Storage: true})
	b.start(store(2), b.disks[store(2)])
	b.start(center(1), disk.NewMemory())
	b.run(time.Minute)
	b.expect(b.askAt(1, b.above80(2)), api.Complete, 1, 0)
	if copies := b.control(1).Nodes(b.now)[2].Copies; copies != 3 {
		t.Errorf("it counts %d copies", copies)
	}
}

func TestAReplicaThatCannotSendKnowsThatItIsStranded(t *testing.T) {
	for c := range 2 {
		b := running(t)
		b.tamper = func(from, _ message.Addr, m *message.Message) *message.Message {
			if from == center(c) {
				return nil
			}
			return m
		}
		b.run(5 * time.Second)
		for range 10 {
			if a := b.askAt(c, b.above80(2)); a.Label != api.Unavailable || !b.control(c).Stranded() || b.control(1-c).Stranded() {
				t.Fatalf("control %d says %s; it is stranded: %v, and its peer: %v", c, a.Label, b.control(c).Stranded(), b.control(1-c).Stranded())
			}
			b.run(2 * time.Second)
		}
		b.heal()
		b.run(20 * time.Second)
		if b.expect(b.askAt(c, b.above80(2)), api.Complete, 0, 0); b.control(c).Stranded() {
			t.Errorf("control %d stays stranded", c)
		}
	}
}
