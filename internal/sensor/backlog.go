package sensor

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/sensor/flash"
	"example.com/levee/internal/sensor/routing"
)

// Every reading is in flash from when it is taken until its receipt. The backlog is those whose quick attempts are over. What
// fresh reports have no room for leaves in packs of its own, at one pace, so that its size does not set the load on the air.

const (
	backlogPace = 20 * time.Second
	// pacedCrowd is the most sensors of a subregion that can keep that pace without jamming its storage node. More share the same rate.
	pacedCrowd = 200
	// Each pack that gets no answer adds a pace to the wait for the next, up to mostPaces, or futilePaces while none is likely.
	mostPaces, futilePaces = 4, 30
	// overdueAfter is how many of a queue's packs in a row go unanswered before the next may be marked report.Overdue.
	overdueAfter = 3
	// longestRest bounds how long logged readings make way after an outage.
	longestRest = 6 * time.Minute
)

type backlog struct {
	// backlogDue is when the next pack may leave, and backlogMisses counts those since the last answer.
	backlogDue    roster.Time
	backlogMisses int
	// packs counts those sent, so that each has its own bytes.
	packs uint
	// setbacks has the queues whose last pack has had no answer.
	setbacks map[*flash.Queue]setback
	// restUntil is how long the readings that lack only a receipt make way for the neighbours' that no node has.
	restUntil roster.Time
}

// setback counts a queue's unanswered packs, and says when the next may go.
type setback struct {
	tries int
	due   roster.Time
}

// keep writes a new reading to flash.
func (s *Sensor) keep(e *entry) {
	h := &e.header
	e.place = s.flash.Add(flash.Reading{Period: h.Period, Subregion: h.Subregion, X: h.X, Y: h.Y, Value: h.Value, Alarming: e.alarming})
}

// hasKept reports whether the newest reading of some queue is of a period.
func (s *Sensor) hasKept(p roster.Period) bool {
	for q := range s.flash.Queues() {
		for r := range q.Newest() {
			if r.Period == p {
				return true
			}
			break
		}
	}
	return false
}

// tellDroppedEvery is the periods between reminders of an old count, for a control process that has lost it.
const tellDroppedEvery = 16

// droppedFor returns the count of dropped readings that a report is to tell, or 0. It can have grown only while there is a backlog.
// Only the newest reading's report tells it, so that the counts rise with their reports' periods until the flash is lost.
func (s *Sensor) droppedFor(now roster.Time, e *entry) uint32 {
	if e.from == nil && e.header.Period >= s.plan.LastDue(s.id, now) && e.header.HasReading && (s.flash.Len() > 1 || (e.header.Period+roster.Period(s.id))%tellDroppedEvery == 0) {
		return uint32(min(s.flash.Dropped(), roster.MaxPeriods))
	}
	return 0
}

func (s *Sensor) headerOf(r flash.Reading) report.Header {
	return report.Header{Slot: roster.Slot{Sensor: s.id, Period: r.Period}, Subregion: r.Subregion, X: r.X, Y: r.Y, HasReading: true, Value: r.Value}
}

// queues returns those that may be sent from, the most needed first: alarming readings that
// no node has, then ordinary ones, and then, if a receipt is likely, the ones that lack only that.
func (s *Sensor) queues(now roster.Time) (all []*flash.Queue) {
	for q := range s.flash.Queues() {
		// A lone primary's notes end no silence, but it is a backup for next door, whose primary may have died with the only copy.
		logged := (!s.silent() || s.primaryAlone && q.Subregion() != s.subregion) && (now >= s.restUntil || s.orphaned(q))
		if q.Standing == flash.Unlogged || logged && (q.Standing == flash.WithPrimary || q.Standing == flash.WithBackup && s.unanswered <= 1) {
			all = append(all, q)
		}
	}
	slices.SortStableFunc(all, func(a, b *flash.Queue) int { return cmp.Compare(a.Standing, b.Standing) })
	return all
}

// orphaned reports whether a queue's readings were logged only by a primary that now seems dead. They then lack more than a receipt.
func (s *Sensor) orphaned(q *flash.Queue) bool {
	return q.Standing == flash.WithPrimary && s.unanswered >= deadAfter && s.standIn.known && s.standIn.dead == q.Subregion()
}

func (s *Sensor) pace() time.Duration {
	home, _ := s.plan.Home(s.id)
	return backlogPace * time.Duration(max(pacedCrowd, s.plan.Sensors[home])) / pacedCrowd
}

func (s *Sensor) spread(d time.Duration) time.Duration { return d*3/4 + s.jitter(d/2) }

// shelve ends an entry's quick attempts, and leaves its reading to the backlog.
func (s *Sensor) shelve(now roster.Time, e *entry) {
	e.steps = nil
	if e.place.Held() && s.backlogDue == roster.Never {
		s.backlogDue = now.Add(s.spread(s.pace()))
	}
}

// drain sends a pack if one is due.
func (s *Sensor) drain(now roster.Time) {
	if now < s.backlogDue {
		return
	}
	if s.flash.Len() == 0 {
		s.backlogDue = roster.Never
		return
	}
	wait := s.pace()
	if slices.ContainsFunc(s.queues(now), func(q *flash.Queue) bool { return s.sendPack(now, q) }) {
		s.backlogMisses++
		wait = s.backoff(s.backlogMisses, s.silent())
	}
	s.backlogDue = now.Add(s.spread(wait))
}

func (s *Sensor) backoff(misses int, futile bool) time.Duration {
	if futile {
		return s.pace() * time.Duration(min(misses, futilePaces))
	}
	return s.pace() * time.Duration(min(misses, mostPaces))
}

// sendPack sends the newest readings of a queue, and reports whether any could go.
func (s *Sensor) sendPack(now roster.Time, q *flash.Queue) bool {
	last := s.setbacks[q]
	waiting := s.waiting(now, []*flash.Queue{q}, s.next)
	if now < last.due || len(waiting) == 0 || s.gathers(now, q) {
		return false
	}
	// After a clock has stepped back, flash has them out of order.
	slices.SortStableFunc(waiting, func(a, b flash.Reading) int { return cmp.Compare(b.Period, a.Period) })
	e := &entry{header: s.headerOf(waiting[0]), place: waiting[0].Place, alarming: q.Alarming(), from: q}
	e.header.Attempt = report.Recalled + uint8(s.packs%(report.Overdue-report.Recalled))
	// Readings from another subregion cannot ride with fresh ones, and relays that are always busy would never get round to them.
	if last.tries >= overdueAfter && q.Standing == flash.Unlogged && q.Subregion() != s.subregion && !s.silent() {
		e.header.Attempt = report.Overdue + uint8(s.packs%(report.MaxAttempt-report.Overdue))
	}
	to, lane := s.backlogRoute(now, e, last.tries), uint8(0)
	if (q.Standing != flash.Unlogged || !e.alarming) && !s.affords(now, e, to) {
		return false
	}
	if last.tries >= 2 { // the first tries take the best relays
		lane = uint8(last.tries%routing.Lanes) + 1
	}
	s.transmit(now, e, to, lane, waiting[1:])
	s.entries, s.packs = append(s.entries, e), s.packs+1
	if s.setbacks == nil {
		s.setbacks = map[*flash.Queue]setback{}
	}
	// Only its primary can add to a backup's custody note, and it may be dead for days.
	s.setbacks[q] = setback{last.tries + 1, now.Add(s.backoff(last.tries, q.Standing == flash.WithBackup))}
	return true
}

// backlogRoute picks the holder that is nearest now, since the sensor may have walked far, and any holder puts the readings
// in answers. Every third try goes to another, in case that one is down or ignores them.
func (s *Sensor) backlogRoute(now roster.Time, e *entry, tries int) route {
	// A primary that lacks its backups is itself a backup for the subregion next door.
	nextDoor := s.primaryAlone && e.header.Subregion != s.subregion
	if e.from.Standing == flash.WithBackup || s.silent() && !nextDoor {
		return primary // only it can add to a custody note, or give one while cut off
	}
	if e.from.Standing == flash.WithPrimary && !e.alarming && s.unanswered <= 1 && tries%3 < 2 {
		return primary // it is back, and has only the receipt left to give
	}
	routes, here := []route{primary, nearBackup, farBackup}, s.instruments.Locate(now).X
	if s.unanswered > 1 && s.standIn.known {
		routes = routes[1:]
		// Of readings from next door, the dead node is a backup. Their own primary may be the only holder left.
		if !nextDoor && slices.Contains(s.plan.Backups(e.header.Subregion), s.standIn.dead) {
			routes = []route{nearBackup, primary}
			if s.standIn.node == e.header.Subregion {
				slices.Reverse(routes)
			}
		}
	}
	away := func(to route) float64 {
		x, _ := s.plan.StorageAt(s.router.Destination(&e.header, s.holder(now, &e.header, to)))
		return math.Abs(x - here)
	}
	// Where two nodes are dead, the nearest may be the other one.
	if len(routes) == 3 || nextDoor || !s.twoAreOut(now) && e.header.Subregion == s.standIn.dead {
		slices.SortStableFunc(routes, func(a, b route) int { return cmp.Compare(away(a), away(b)) })
	}
	if tries%3 < 2 {
		return routes[0]
	}
	return routes[1+tries/3%(len(routes)-1)]
}

// quickenBacklog ends the backlog's backoff, since storage is answering.
func (s *Sensor) quickenBacklog(now roster.Time) {
	if s.backlogMisses > 1 {
		s.backlogDue = min(s.backlogDue, now.Add(s.spread(s.pace())))
	}
	s.backlogMisses = 0
}

// endSilence orders the backlog when storage answers again. All sensors then resend at once, through the same few relays,
// and most of their readings lack only a receipt. Those rest for as long as the silence lasted, so that the ones that no node has get through.
func (s *Sensor) endSilence(now roster.Time) {
	s.restUntil = now.Add(min(longestRest, time.Duration(s.unheard)*s.plan.Period))
	s.setbacks = nil
	s.quickenBacklog(now)
}

// prolongRest must be called when a backup has logged a pack that no node had, since the neighbours may have such readings too.
// The rest is no longer than the backlog is old. A short outage leaves little to make way for, and a resting reading
// is in no answer if the primary that noted it has restarted before writing it, or has lost its disk.
func (s *Sensor) prolongRest(now roster.Time) {
	var age time.Duration
	for q := range s.flash.Queues() {
		for oldest := range q.Oldest() {
			age = max(age, now.Sub(s.plan.TimeOf(roster.Slot{Sensor: s.id, Period: oldest.Period})))
			break
		}
	}
	s.restUntil = max(s.restUntil, now.Add(min(longestRest, age)))
}
