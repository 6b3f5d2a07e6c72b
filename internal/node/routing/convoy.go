package routing

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// Most of a hop's airtime goes on waking the next relay, and on the receipt's frame. So a sensor sends old
// readings a few at a time, and each relay gives them the same next hop. They then share its wake-up, and
// their receipts share a frame. Each is still a whole report, with its own tag and receipt.

// MaxConvoy is how many frames one wake-up of a neighbour takes.
const MaxConvoy = transceiver.FollowUps

// convoySpan is the longest that a convoy takes to pass a relay.
const convoySpan = time.Second

// convoyHop returns the next hop of the report ahead of this one in its convoy, or else transceiver.Broadcast.
func (r *Router) convoyHop(now roster.Time, j *job) transceiver.Addr {
	if !j.rank.late() {
		return transceiver.Broadcast
	}
	for i := range slices.Backward(r.jobs) {
		if o := &r.jobs[i]; o.report != j.report && o.unsent > 0 && o.rank.late() && o.header.Sensor == j.header.Sensor && o.destination == j.destination {
			return o.tried[o.tries-1]
		}
	}
	for i := range slices.Backward(r.paths.list) {
		p := &r.paths.list[i]
		if now.Sub(p.at) > convoySpan {
			break
		}
		if p.late && p.to != transceiver.Broadcast && p.slot.Sensor == j.header.Sensor && int(p.destination) == j.destination {
			return p.to
		}
	}
	return transceiver.Broadcast
}
