package control

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
)

// To a process, a replica that is cut from it looks like a dead one. But the two still share their storage nodes, so it can
// ask by way of those. The reply decides no label, only whether a proxy is sent on. A captured node can drop
// an errand, but can neither forge one nor make an old one count.

// errandLasts, and the two round trips that it takes, is for how long a reply counts from when it was asked for.
const errandLasts = 3 * heartbeat

// errand is the body of a message.Errand. A reply repeats the question's Asker and AskedAt.
type errand struct {
	_        struct{} `cbor:",toarray"`
	From, To int
	Asker    signedlog.Incarnation
	AskedAt  steady.Time
	Reply    bool
	Says     string
}

// errands is what this process says to replicas that ask, and what they have said to it.
type errands struct {
	// says is nil while it is in no state to take their clients.
	says    *string
	replies map[int]errand
	// carrier is the node that brought the latest reply, and turn picks the others to try.
	carrier *storageNode
	turn    int
}

// SayToReplicas sets the reply to replicas that ask by way of storage. With nil they get none.
func (n *Node) SayToReplicas(says *string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.errands.says = says
}

// AskReplica asks one by way of up to three storage nodes. It should be called once a second.
func (n *Node) AskReplica(now roster.Time, index int) {
	n.lock(now)
	defer n.mu.Unlock()
	linked := slices.DeleteFunc(n.layout.holding(), func(node *storageNode) bool { return node.down || node.disconnected })
	question, e := n.sealErrand(errand{From: n.Index, To: index, Asker: n.Incarnation, AskedAt: n.clock.Steady()}), &n.errands
	e.turn++
	for i, node := range linked {
		// Two that are far apart are seldom in one outage.
		if node == e.carrier || i == e.turn%len(linked) || i == (e.turn+len(linked)/2)%len(linked) {
			n.Out.Send(node.addr, question)
		}
	}
}

// ReplicaSays returns a replica's reply to AskReplica and how long ago it was asked for, if that was lately.
func (n *Node) ReplicaSays(now roster.Time, index int) (says string, age time.Duration, lately bool) {
	n.lock(now)
	defer n.mu.Unlock()
	reply, replied := n.errands.replies[index]
	age = n.clock.Steady().Sub(reply.AskedAt)
	return reply.Says, age, replied && age < errandLasts+2*n.probes.roundTrip()
}

func (n *Node) sealErrand(e errand) *message.Message {
	body := codec.Encode(e)
	return &message.Message{Errand: &message.Errand{To: e.To, Body: body, Tag: uint64(n.Authority.Errands().Tag(keys.ForErrand, body))}}
}

func (n *Node) takeErrand(carrier *storageNode, m *message.Errand) {
	var got errand
	if n.Authority.Errands().Tag(keys.ForErrand, m.Body) != keys.Tag(m.Tag) || codec.Decode(m.Body, &got) != nil || got.To != n.Index {
		return
	}
	switch e := &n.errands; {
	case !got.Reply && e.says != nil:
		got.From, got.To, got.Reply, got.Says = n.Index, got.From, true, *e.says
		n.Out.Send(carrier.addr, n.sealErrand(got))
	case got.Reply && got.Asker == n.Incarnation && got.AskedAt > e.replies[got.From].AskedAt:
		e.replies[got.From], e.carrier = got, carrier
	}
}
