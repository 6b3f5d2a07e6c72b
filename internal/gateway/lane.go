package gateway

import (
	"fmt"
	"slices"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/steady"
)

// A request waits while another of its shape is under way, and all that have gathered then leave as one. Nobody is given the
// result of a request that had left before theirs arrived. See journal/cheap-shards.md.

const (
	// A request waits for up to waitPerShard for each of its shards, since that is what it saves, and never over longestWait.
	waitPerShard = 2 * time.Millisecond
	longestWait  = 50 * time.Millisecond
	// But while crowdedLane are under way, the shards are slow, and more would only make them slower. It then waits crowdedWaits times as long.
	crowdedLane, crowdedWaits = 2, 4
	// Requests are taken for one only if their clocks were read within sameMoment, so a wrong clock dates no other's request.
	sameMoment = 250 * time.Millisecond
)

type lanes struct {
	byShape map[string]*lane
	// waiting has those with a flight that has yet to leave, oldest first.
	waiting []*lane
}

// lane is the requests of one shape and priority.
type lane struct {
	key      string
	underWay int
	// gathering is the only flight that can be joined. It is nil unless another is under way.
	gathering      *flight
	gatheringSince steady.Time
}

// leavesBy returns when the flight that is gathering leaves at the latest.
func (l *lane) leavesBy() steady.Time {
	wait := min(longestWait, waitPerShard*time.Duration(len(l.gathering.request.Shares)))
	if l.underWay >= crowdedLane {
		wait *= crowdedWaits
	}
	return l.gatheringSince.Add(wait)
}

func (c *Core) joinLane(now steady.Time, r *Request, t *Ticket) {
	key := fmt.Sprint(r.Kind, r.Client.Duty, r.Client.Round, r.Client.Essential, r.Shape)
	l := c.lanes.byShape[key]
	if l != nil && l.gathering != nil && r.Dated.Sub(l.gathering.request.Dated).Abs() > sameMoment {
		c.sendLane(now, l)
		l = c.lanes.byShape[key]
	}
	if l == nil {
		l = &lane{key: key}
		c.lanes.byShape[key] = l
	}
	if l.gathering == nil {
		l.gathering = &flight{request: r, lane: l}
		l.gatheringSince = now
		c.lanes.waiting = append(c.lanes.waiting, l)
	}
	l.gathering.board(r, t)
	if l.underWay == 0 {
		c.sendLane(now, l)
	}
}

// board adds a caller to a flight that has yet to leave.
func (f *flight) board(r *Request, t *Ticket) {
	shared := f.request.Client.Name != r.Client.Name || f.request.Client.District != r.Client.District
	if r.Dated >= f.request.Dated {
		f.request = r
	}
	if shared { // so that none is refused on another's account
		f.request = new(*f.request)
		f.request.Client.Name = message.SeveralClients
	}
	f.tickets = append(f.tickets, t)
	t.flight = f
}

// sendLane has the flight that is gathering leave.
func (c *Core) sendLane(now steady.Time, l *lane) {
	f := l.gathering
	l.gathering = nil
	l.underWay++
	c.lanes.waiting = slices.DeleteFunc(c.lanes.waiting, func(other *lane) bool { return other == l })
	if f.isWanted() {
		c.send(now, f)
	} else {
		c.leaveLane(now, l)
	}
}

// leaveLane follows the end of one of a lane's flights.
func (c *Core) leaveLane(now steady.Time, l *lane) {
	l.underWay--
	switch {
	case l.underWay > 0:
	case l.gathering != nil:
		c.sendLane(now, l)
	default:
		delete(c.lanes.byShape, l.key)
	}
}

func (c *Core) sendOverdueLanes(now steady.Time) {
	for _, l := range slices.Clone(c.lanes.waiting) {
		if l.gathering != nil && now >= l.leavesBy() {
			c.sendLane(now, l)
		}
	}
}
