package sensor

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/levee/internal/node/routing"
	"example.com/levee/internal/proto/roster"
)

// The backlog is the readings whose quick attempts are over. It leaves in convoys, at one
// pace for all its readings, so that its size does not set the load on the air.

const (
	// The pace is for one reading, and each further one in its convoy adds half. Readings
	// that a node has logged lack only a receipt, so they can wait a little longer.
	backlogPace, loggedPace = 12 * time.Second, 20 * time.Second
	// pacedCrowd is the most sensors of a subregion that can keep those without jamming its storage node. More share the same rate.
	pacedCrowd = 200
	// An entry's own waits, and the pace while nothing is answered, double up
	// to this many times.
	maxDoublings = 3
	// longestRest bounds how long logged readings make way after an outage.
	longestRest = 6 * time.Minute
)

// logged reports whether some storage node has said that it has the reading.
func (e *entry) logged() bool { return e.custody || e.noted }

// priority orders the backlog: alarming readings that no node has, then ordinary ones, then the rest.
func (e *entry) priority() int {
	switch {
	case e.logged():
		return 0
	case e.alarming:
		return 2
	}
	return 1
}

func (s *Sensor) pace(e *entry) time.Duration {
	pace := backlogPace
	if e.logged() {
		pace = loggedPace
	}
	return pace * time.Duration(max(pacedCrowd, s.plan.Sensors[e.header.Subregion])) / pacedCrowd
}

func (s *Sensor) spread(d time.Duration) time.Duration { return d*3/4 + s.jitter(d/2) }

func (s *Sensor) backoff(e *entry) time.Duration {
	return s.spread(s.pace(e) << min(e.retries, maxDoublings))
}

// drain sends a convoy if one is due.
func (s *Sensor) drain(now roster.Time) {
	if now < s.backlogDue {
		return
	}
	var due []*entry
	for _, e := range slices.Backward(s.entries) {
		if len(e.steps) == 0 && e.due <= now {
			due = append(due, e)
		}
	}
	if len(due) == 0 {
		return
	}
	pace := s.pace(due[0])
	// A logged reading waits until an answer is likely.
	due = slices.DeleteFunc(due, func(e *entry) bool { return e.custody && s.unanswered > 1 || e.noted && s.silent() })
	if len(due) > 0 {
		head := slices.MaxFunc(due, func(a, b *entry) int { return cmp.Compare(a.priority(), b.priority()) })
		pace = s.pace(head) * time.Duration(1+max(1, s.sendConvoy(now, head, due))) / 2
	}
	s.backlogDue = now.Add(s.spread(pace << min(s.backlogMisses, maxDoublings)))
	s.backlogMisses++
}

// sendConvoy sends head, and the first of those due that matter as much and can go the same way. It returns how many went.
func (s *Sensor) sendConvoy(now roster.Time, head *entry, due []*entry) int {
	to, lane, room := s.backlogRoute(now, head), s.backlogLane(head), routing.MaxConvoy
	if s.silent() {
		room = 1
	}
	convoy := slices.DeleteFunc(due, func(e *entry) bool {
		together := e.priority() == head.priority() && e.custody == head.custody &&
			e.header.Subregion == head.header.Subregion && s.holder(&e.header, to) == s.holder(&head.header, to)
		return !together || (e.logged() || !e.alarming) && !s.affords(now, e, to)
	})
	convoy = convoy[:min(len(convoy), room)]
	untold := s.untold(len(convoy)*maxEarlier, convoy)
	for _, e := range convoy {
		n := 0
		for n < min(len(untold), maxEarlier) && e.canList(untold[n]) {
			n++
		}
		s.send(now, e, to, lane, slices.Clone(untold[:n]))
		e.retries++
		e.due, untold = now.Add(s.backoff(e)), untold[n:]
	}
	return len(convoy)
}

// backlogRoute picks the holder that is nearest now, since the sensor may have walked far, and any holder puts the reading
// in answers. Every third try goes to another, in case that one is down or ignores this reading.
func (s *Sensor) backlogRoute(now roster.Time, e *entry) route {
	if e.custody || s.silent() {
		return primary // only it can add to a custody note, or give one while cut off
	}
	if e.noted && !e.alarming && s.unanswered <= 1 && e.retries%3 < 2 {
		return primary // it is back, and has only the receipt left to give
	}
	routes, here := []route{primary, nearBackup, farBackup}, s.instruments.Locate(now).X
	if s.unanswered > 1 {
		routes = routes[1:]
	}
	away := func(to route) float64 {
		x, _ := s.plan.StorageAt(s.router.Destination(&e.header, s.holder(&e.header, to)))
		return math.Abs(x - here)
	}
	slices.SortStableFunc(routes, func(a, b route) int { return cmp.Compare(away(a), away(b)) })
	if e.retries%3 < 2 {
		return routes[0]
	}
	return routes[1+e.retries/3%(len(routes)-1)]
}

// backlogLane lets the first tries take the best relays.
func (s *Sensor) backlogLane(e *entry) uint8 {
	if e.retries < 2 {
		return 0
	}
	return s.lane(e)
}

// quickenBacklog ends the backlog's backoff, since storage is answering.
func (s *Sensor) quickenBacklog(now roster.Time) {
	if s.backlogMisses > 1 {
		s.backlogDue = min(s.backlogDue, now.Add(s.spread(backlogPace)))
	}
	s.backlogMisses = 0
}

// endSilence orders the backlog when storage answers again. All sensors then resend at once, through the same few relays,
// and most of their readings lack only a receipt. Those rest for as long as the silence lasted, so that the ones that no node has get through.
func (s *Sensor) endSilence(now roster.Time) {
	rest := min(longestRest, time.Duration(s.unheard)*s.plan.Period)
	for _, e := range s.entries {
		switch {
		case len(e.steps) > 0:
		case e.logged():
			e.due = now.Add(rest)
		default:
			e.due, e.retries = now, 0
		}
	}
}
