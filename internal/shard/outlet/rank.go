package outlet

import (
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/control"
)

// PulseOf returns a node's pulse, but for its load. It takes no turn at the node's lock.
func PulseOf(n *control.Node, now roster.Time, offers *Offers) *message.Pulse {
	return &message.Pulse{Rank: RankOf(n), Backlog: n.Unentered(now), RoundTrip: n.RoundTrip(), Offer: offers.Latest(n, now)}
}

// RankOf returns a node's rank, whatever it is asked.
func RankOf(n *control.Node) message.Rank {
	switch {
	case n.Asleep():
		return message.Asleep
	case !n.Ready():
		return message.Starting
	case n.Stranded(), n.Isolated():
		return message.CutOff
	case n.Rejoining(), n.Trailing():
		return message.Behind
	case n.Limping():
		return message.Slow
	}
	return message.Fit
}
