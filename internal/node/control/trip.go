package control

import (
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// A window ends once it has had both this long and this many replies, so that
// the late replies of a node that was paused cannot make up a whole one.
const (
	tripWindowLength  = 5 * time.Second
	tripWindowReplies = 4
)

// tripMeter follows a link's round trip. It goes by the quickest reply of this
// window and the last: a node that is busy, or a queue that grows, adds nothing
// to it, but a change from cable to satellite shows within two windows.
type tripMeter struct {
	quickest [2]time.Duration
	latest   time.Duration
	began    roster.Time
	replies  int
}

func (m *tripMeter) add(now roster.Time, took time.Duration) {
	if !m.known() {
		m.quickest, m.began = [2]time.Duration{took, took}, now
	}
	if m.replies >= tripWindowReplies && now.Sub(m.began) >= tripWindowLength {
		m.quickest, m.began, m.replies = [2]time.Duration{took, m.quickest[0]}, now, 0
	}
	m.quickest[0], m.latest = min(m.quickest[0], took), took
	m.replies++
}

func (m *tripMeter) known() bool { return m.replies > 0 }

func (m *tripMeter) trip() message.Trip {
	return min(message.Trip(min(m.quickest[0], m.quickest[1])), message.LongestTrip)
}

// spacing takes a link for a slow one until it has shown otherwise, and eases off one that is overfull.
func (m *tripMeter) spacing() time.Duration {
	if !m.known() {
		return message.LongestTrip.Spacing()
	}
	trip := m.trip()
	if trip.Far() && m.latest > time.Duration(trip)+trip.Slack() {
		return min(2*trip.Spacing(), message.LongestTrip.Spacing())
	}
	return trip.Spacing()
}

// usual returns how long a reply takes just now. On a backhaul that includes
// its queue, since a link that is merely full has not failed.
func (m *tripMeter) usual() time.Duration {
	trip := m.trip()
	if !trip.Far() {
		return time.Duration(trip)
	}
	return min(m.latest, time.Duration(message.LongestTrip))
}
