package control

import (
	"sync"
	"time"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/steady"
)

// One goroutine reads every node's datagrams, so the time that one node's message takes is added
// to all the others' replies. Package message bounds its size. The door asks whether it is wanted.
const (
	// vainPerSecond is how many of a node's batches may be checked and bring nothing new. Those that do are not counted, so a refill goes at full speed.
	vainPerSecond = 500
	// wordsPerSecond is how many horizons, vitals, confirmations of records and notes with revisions it may send. Each is verified or relayed, unasked.
	wordsPerSecond = 500
)

// door rations what one storage node sends to this process itself. It is safe for concurrent use.
type door struct {
	mu          sync.Mutex
	vain, words catchup.Ration
}

func newDoor() door {
	return door{vain: catchup.Ration{PerSecond: vainPerSecond, Saved: steady.Stall}, words: catchup.Ration{PerSecond: wordsPerSecond, Saved: steady.Stall}}
}

func (d *door) take(ration *catchup.Ration, now steady.Time, count int) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return ration.Take(now, count)
}

// brought gives a node back what the door took for a batch that has turned out to be new.
func (d *door) brought() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.vain.Refund(1)
}

// admit returns what may be taken of a message that has come straight from a node, or nil. It checks no signature, and needs no lock.
// Whatever it refuses stays unread, so the node's claim to it stands and is fetched again.
func (node *storageNode) admit(now steady.Time, m *message.Message) *message.Message {
	if m.Batches != nil {
		m = &message.Message{Batches: m.Batches.WithinPortion()}
	}
	word := m.Horizon != nil || m.Vitals != nil || m.Stored != nil && m.Stored.Log.Office || m.Revisions != nil && len(m.Revisions.Revisions) > 0
	switch door := &node.door; {
	case !m.Bounded():
		return nil
	case word && !door.take(&door.words, now, 1):
		return nil
	case m.Push != nil && (m.Push.Log.Subregion != node.addr.Index || !door.take(&door.vain, now, 1)):
		return nil
	}
	return m
}

// admitFetched is the rest of admit for a reply to a fetch, and needs the lock.
func (node *storageNode) admitFetched(now steady.Time, reply *message.Batches) *message.Message {
	door := &node.door
	if source, h := node.source(reply.Fetch.Log); source == nil || !source.Asked(reply) && !h.fills(reply) && !h.start.answeredBy(reply) {
		if reply.Horizon != nil && door.take(&door.words, now, 1) {
			return &message.Message{Horizon: reply.Horizon}
		}
		return nil
	}
	if !door.take(&door.vain, now, len(reply.Batches)) {
		reply = catchup.Decline(reply.Fetch, message.NotYet)
	}
	return &message.Message{Batches: reply}
}

// A node may have so many carried digests and rolls checked, which is more than an honest one sends.
const carriedPerSecond, carriedSaved = 128, 10 * time.Second

func (n *Node) takeCarried(node *storageNode, load []report.Carried) {
	n.carried.Take(load[:n.allowCarried(node, len(load))])
}

func (n *Node) takeRolls(node *storageNode, rolls []report.Roll) {
	n.carried.TakeRolls(rolls[:n.allowCarried(node, len(rolls))])
}

func (n *Node) allowCarried(node *storageNode, brought int) (allowed int) {
	for allowed < brought && node.carried.Take(n.clock.Steady(), 1) {
		allowed++
	}
	return allowed
}
