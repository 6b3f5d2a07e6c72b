package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

func TestNoBoundStopsSixteenReplicasReadingALogOfHundredsOfStarts(t *testing.T) {
	const replicas, starts = 16, 300
	b := newBench(t, func(c *roster.Config) { c.Replicas = replicas })
	for c := range replicas {
		b.kill(center(c))
	}
	b.run(time.Second)
	for s := range b.plan.Subregions() { // each start has left a chain on each holder's disk
		for _, holder := range b.plan.Holders(s) {
			log, err := signedlog.Open(b.plan, b.public(), b.disks[store(holder)], signedlog.Log{Subregion: s})
			if err != nil {
				t.Fatal(err)
			}
			for chain := range signedlog.Incarnation(starts) {
				log.Append(b.authority.Storage(s).Signer, 1+chain, nil)
			}
		}
	}
	b.work = nil
	b.tamper = func(from, _ message.Addr, m *message.Message) *message.Message {
		if from.Role == message.Storage && !m.Bounded() {
			t.Errorf("%v sends a message that is out of bounds", from)
		}
		return m
	}
	for s := range b.plan.Subregions() {
		b.start(store(s), b.disks[store(s)])
	}
	for c := range replicas {
		b.start(center(c), disk.NewMemory())
	}
	b.run(40 * time.Second)
	b.stores(21)
	for c := range replicas {
		if b.expect(b.askAt(c, b.above80(2)), api.Complete, 1, 0); b.control(c).Nodes(b.now)[2].Copies != 3 {
			t.Errorf("control %d counts %d copies", c, b.control(c).Nodes(b.now)[2].Copies)
		}
	}
}
