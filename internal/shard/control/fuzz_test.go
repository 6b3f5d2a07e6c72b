package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// Whatever a captured storage node sends, and signs, no node panics and no
// other node is accused.
func FuzzCapturedStorage(f *testing.F) {
	head := signedlog.Head{Incarnation: 3, Seq: 1 << 63}
	log := signedlog.Log{Subregion: 2}
	for _, m := range []*message.Message{
		{Status: &message.Status{Serial: 1, Whole: true, Holdings: []message.Holding{{Log: log, Vector: signedlog.Vector{head, {}}}}}},
		{Offer: []message.Holding{{Log: log, Vector: signedlog.Vector{head}}}},
		{Fetch: &message.Fetch{Log: log, After: signedlog.Head{Seq: ^uint64(0)}}},
		{Batches: &message.Batches{Fetch: message.Fetch{Log: log}, Horizon: []byte{3}, Batches: []*signedlog.Batch{nil}}},
		{Stored: &message.Stored{Log: log, Head: head}},
		{Answer: &message.Answer{ID: 1, Statement: []byte{2}}},
		{Answer: &message.Answer{ID: 1, Abridged: &signedlog.Abridged{}}},
		{Stored: &message.Stored{Log: signedlog.Log{Subregion: -1, Office: true}, Peer: -1}},
		{Receipts: &message.Receipts{Peer: -1 << 63, List: []report.Receipt{{}}}},
		{Receipts: &message.Receipts{Peer: 2, List: []report.Receipt{{}}}},
		{Relay: &message.Relay{Node: 2, Message: &message.Message{Status: &message.Status{Whole: true}}}},
		{Asks: []message.Ask{{Node: -1}, {Node: 2}}},
		{Replies: []message.Reply{{Node: 2, Status: message.Status{Whole: true}}}},
		{Leading: &message.Leading{Ready: true, Nodes: []byte{0xff}}},
		{Denied: &message.Denied{Subregion: 2, Slots: []roster.Slot{{Sensor: 21}}}},
		{Horizon: make([]byte, 80)},
	} {
		f.Add(message.Encode(m), []byte{0x41, 0, 0, 21, 0, 0, 1, 0, 2, 9, 9, 3, 66, 1, 2, 3, 4, 5, 6, 7, 8}, uint64(0))
	}
	f.Add([]byte{}, []byte{}, ^uint64(0))
	f.Fuzz(func(t *testing.T, wire, entry []byte, parent uint64) {
		b := newBench(t)
		b.run(2 * time.Second)
		messages := []*message.Message{{Push: signedlog.Sign(b.authority.Storage(3).Signer, signedlog.Contents{
			Log: signedlog.Log{Subregion: 3}, Parent: signedlog.Head{Incarnation: 9, Seq: parent}, Entries: [][]byte{entry}})}}
		if m, err := message.Decode(wire); err == nil {
			messages = append(messages, m)
		}
		for _, m := range messages {
			for _, to := range b.order {
				b.nodes[to].Receive(b.now, store(3), m)
			}
		}
		b.hearBytes(2, entry)
		b.run(20 * time.Second)
		b.expect(b.ask(2), api.Complete, 0, 0)
		b.start(center(0), b.disks[center(0)].Copy(0))
		b.start(store(2), disk.NewMemory())
		b.run(time.Second)
		b.expectNoMisbehaviour()
	})
}
