package catchup

import (
	"time"

	"example.com/levee/internal/proto/message"
)

// The bounds of a Portion, in bytes.
const (
	leastPortion = 2 << 10
	MaxPortion   = 96 << 10
)

// Portion is how many bytes to ask a peer for at a time. A reply shares a queue
// with the replies to probes, so it must cross the link quickly, whatever the
// link's rate. All who share that queue see it grow, and ask for less.
type Portion struct {
	bytes int
	// quickest is the shortest wait for a reply, or 0 before the first.
	quickest time.Duration
}

// Bytes returns the portion.
func (p *Portion) Bytes() int { return max(p.bytes, leastPortion) }

// Expect takes the link's round trip from elsewhere. If every reply so far has met a queue, that
// would pass for the link's own delay, and the portion would grow as soon as it was gone. And a reply to a
// request that was sent twice can seem so quick that every later one would count as late.
func (p *Portion) Expect(trip message.Trip) {
	if trip.Far() && p.quickest != 0 {
		p.quickest = min(max(p.quickest, time.Duration(trip)), time.Duration(trip)+trip.Slack()/2)
	}
}

// Took learns from the wait for a reply, which had a given number of bytes.
func (p *Portion) Took(wait time.Duration, bytes int) {
	first := p.quickest == 0
	if first || wait < p.quickest {
		p.quickest = max(wait, 1)
	}
	trip := message.Trip(p.quickest)
	switch queued := wait - p.quickest; {
	case trip.Far() && trip.Resend()-trip.Slack() < queued && queued < 2*trip.Resend():
		// A lost packet would explain it, and a smaller portion would not mend that.
		p.bytes = p.Bytes() * 15 / 16
	case trip.Far() && trip.Slack() < queued && queued < trip.Resend():
		p.bytes = p.Bytes() * 3 / 4
	case queued > trip.Slack():
		p.bytes = p.Bytes() / 2
	case !message.Trip(wait).Far():
		p.bytes = MaxPortion
	case first || 2*bytes < p.Bytes():
		// A reply this small says nothing about how a larger one would fare.
	case queued < trip.Slack()/4:
		p.bytes = min(2*p.Bytes(), MaxPortion)
	case queued < trip.Slack()*3/4:
		p.bytes = min(p.Bytes()*9/8, MaxPortion)
	}
}
