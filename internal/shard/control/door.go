package control

import (
	"time"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
)

// One goroutine reads every node's datagrams, so the time that one node's message takes is added
// to all the others' replies. Package message bounds its size. The door asks whether it is wanted.
const (
	// vainPerSecond is how many of a node's batches may be checked and bring nothing new. Those that do are not counted, so a refill goes at full speed.
	vainPerSecond = 500
	// wordsPerSecond is how many horizons, vitals, errands, confirmations of records and notes with revisions it may send. Each is verified or relayed, unasked.
	wordsPerSecond = 500
)

// door rations what one storage node sends to this process itself.
type door struct{ vain, words catchup.Ration }

func newDoor() door {
	return door{vain: catchup.Ration{PerSecond: vainPerSecond, Saved: steady.Stall}, words: catchup.Ration{PerSecond: wordsPerSecond, Saved: steady.Stall}}
}

// admit returns what may be taken of a message that has come straight from a node, or nil. It checks no signature.
// Whatever it refuses stays unread, so the node's claim to it stands and is fetched again.
func (n *Node) admit(now roster.Time, node *storageNode, m *message.Message) *message.Message {
	if m.Batches != nil {
		m = &message.Message{Batches: m.Batches.WithinPortion()}
	}
	word := m.Horizon != nil || m.Vitals != nil || m.Errand != nil || m.Stored != nil && m.Stored.Log.Office || m.Revisions != nil && len(m.Revisions.Revisions) > 0
	switch {
	case !m.Bounded():
		return nil
	case !word && m.Push == nil && m.Batches == nil:
		return m
	}
	n.lock(now)
	defer n.mu.Unlock()
	at, door := n.clock.Steady(), &node.door
	switch {
	case word && door.words.Take(at, 1):
		return m
	case m.Push != nil && m.Push.Log.Subregion == node.addr.Index && door.vain.Take(at, 1):
		return m
	case m.Batches == nil:
		return nil
	}
	if source, _ := node.source(m.Batches.Fetch.Log); source == nil || !source.Asked(m.Batches) {
		if m.Batches.Horizon != nil && door.words.Take(at, 1) {
			return &message.Message{Horizon: m.Batches.Horizon}
		}
		return nil
	}
	if !door.vain.Take(at, len(m.Batches.Batches)) {
		return &message.Message{Batches: catchup.Decline(m.Batches.Fetch, message.NotYet)}
	}
	return m
}

// brought gives a node back what the door took for a batch that has turned out to be new.
func (d *door) brought() { d.vain.Refund(1) }

// A node may have so many carried digests checked, which is more than an honest one sends.
const carriedPerSecond, carriedSaved = 128, 10 * time.Second

func (n *Node) takeCarried(node *storageNode, load []report.Carried) {
	allowed := 0
	for allowed < len(load) && node.carried.Take(n.clock.Steady(), 1) {
		allowed++
	}
	n.carried.Take(load[:allowed])
}
