package control

import (
	"sync/atomic"
	"time"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"

	"example.com/levee/internal/shard/fresh"
)

// A node that restarts so many times within loopWithin answers probes, but may log next to nothing.
const loopRestarts, loopWithin = 4, 10 * time.Second

// storageNode is what the process knows of one storage node.
type storageNode struct {
	// added is when its subregion begins, or 0 if it began with the network.
	added   roster.Time
	addr    message.Addr
	holders []*holder

	// From its latest Status. replied is the round that that served, or 0 before the first.
	incarnation, chain signedlog.Incarnation
	version            uint32
	holdings           []message.Holding
	trouble            message.Trouble
	replied            fresh.Round
	// askedAt is the Now at which the last probe that it has answered was sent.
	askedAt roster.Time
	// lullEnds is 0 unless its trouble may be only a lull.
	lullEnds steady.Time
	// named is the tips of its own log that it last named to this process, in their present session.
	named signedlog.Vector
	// left is the latest chains that its present start has written and left.
	left []signedlog.Incarnation
	// recount is nil unless all the holdings have been asked for, and have yet to come.
	recount *recount
	// connectedIn is the round in which this process's own link last came up. Only a later reply
	// shows whether the node has restarted, and so which of its segments it can be blamed for.
	connectedIn fresh.Round

	// leader is the process through which this one deals with the node, since routedAt. It is nil
	// if this one does so itself, and answering is then set once the node has replied to it.
	leader    *peer
	routedAt  steady.Time
	answering bool
	// formerGrace is that of its last leader, for which a query may have waited.
	formerGrace time.Duration
	// standby is set while the node, if it has no leader, is left to others but for a probe at triesAt. See contenders.
	standby bool
	triesAt steady.Time
	// route is leader and led() for the forwarder. Whoever changes leader, down or standby calls publishRoute.
	route atomic.Pointer[route]
	// crowdedAt is when its own reply to this process last showed a queue.
	crowdedAt steady.Time

	probing probing
	// down is set by the prober once a reply is overdue, until one comes in
	// time. No query waits for a node that is down.
	down bool
	// disconnected is set while this process's own link to it is known to be broken.
	disconnected bool
	// faltered is set if it has been down, restarted or in trouble since the detector last asked.
	faltered bool
	// restarts counts the new starts that it has named, after the first. restartedAt has when it named the latest, in a ring.
	restarts    int
	restartedAt [loopRestarts]steady.Time

	door door
	// served rations the bytes that it may fetch.
	served catchup.Ration
	// carried rations the digests that it may bring from along the levee.
	carried catchup.Ration
	// passed rations its shares and receipts for each neighbour, by distance. They answer
	// what that neighbour has logged, so a captured one could otherwise spend the others' part.
	passed [2*roster.StorageReach + 1]catchup.Ration
}

// send has a message go through the node's leader.
func (node *storageNode) send(out message.Sender, m *message.Message) {
	if node.leader == nil {
		out.Send(node.addr, m)
	} else {
		out.Send(node.leader.addr, node.relay(m))
	}
}

func (node *storageNode) relay(m *message.Message) *message.Message {
	return &message.Message{Relay: &message.Relay{Node: node.addr.Index, Message: m}}
}

// led reports whether it falls to this process to send the node what every replica has.
func (node *storageNode) led() bool { return node.leader == nil && !node.down && !node.standby }

func (node *storageNode) publishRoute() {
	if now, was := (route{node.leader, node.led()}), node.route.Load(); was == nil || *was != now {
		node.route.Store(new(now))
	}
}

// contenders returns how many processes may take the node on while it is late. On a full link
// even two would pass the lead back and forth, and each time fetch the same backlog again.
func (node *storageNode) contenders(now steady.Time) int {
	if now.Sub(node.crowdedAt) < steady.Seldom {
		return 1
	}
	return contenders
}

// source returns the node's claim to a log, if it is one of the log's holders.
func (node *storageNode) source(log signedlog.Log) (*source, *holder) {
	for _, h := range node.holders {
		for _, s := range h.sources() {
			if s.Archive.Log == log {
				return s, h
			}
		}
	}
	return nil, nil
}
