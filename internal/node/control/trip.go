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
	// floor is the quickest reply over a backhaul, which rises only by floorRise. It was last set at floorAt.
	floor   time.Duration
	floorAt roster.Time
}

// floorRise is how much a second the round trip of an empty link may seem to grow.
const floorRise = 5 * time.Millisecond

func (m *tripMeter) add(now roster.Time, took time.Duration) {
	risen := m.floor + time.Duration(max(0, now.Sub(m.floorAt).Seconds())*float64(floorRise))
	m.floor, m.floorAt = took, now
	if m.trip().Far() {
		m.floor = min(took, risen)
	}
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

// empty returns the round trip without a queue. One that has stood for two windows is part of
// trip, and those who went by that would take it for the link's own, and add to it.
func (m *tripMeter) empty() message.Trip {
	if floor := message.Trip(m.floor); floor.Far() {
		return min(m.trip(), floor)
	}
	return m.trip()
}

// crowded reports whether a backhaul's queue has grown so that long transfers should pause.
func (m *tripMeter) crowded() bool {
	empty := m.empty()
	return empty.Far() && m.latest > time.Duration(empty)+empty.Slack()
}

// spacing takes a link for a slow one until it has shown otherwise, and eases off one that is overfull.
func (m *tripMeter) spacing() time.Duration {
	if !m.known() {
		return message.LongestTrip.Spacing()
	}
	trip := m.trip()
	if m.crowded() {
		// Late replies must not bring more probes, which would make them later still.
		return min(max(2*trip.Spacing(), m.latest/4), 2*message.LongestTrip.Spacing())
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

// allowed returns how long a probe may take before the deadline begins to run. Where probes are
// spaced out, the deadline must still leave time for as many repeats.
func (m *tripMeter) allowed() time.Duration {
	if m.crowded() {
		return min(m.latest+2*m.spacing(), time.Duration(message.LongestTrip))
	}
	return m.usual()
}
