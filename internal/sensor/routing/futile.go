package routing

import (
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// Every train must pass the sensors around a storage node. If that has no power, they would spend
// their budgets on calling it. So once a relay has failed offAfter times in a row, it tries only every offFor.
const offAfter, offFor = 3, 8 * time.Second

// longestOff is the most times offFor that a relay lets trains pass such a node without a call.
const longestOff = 5

// callsToStorage is the latest frames in a row that a storage node has not acknowledged.
type callsToStorage struct {
	node     transceiver.Addr
	failures int
	last     roster.Time
	// answered is when it last acknowledged one.
	answered roster.Time
}

func (c *callsToStorage) note(now roster.Time, to transceiver.Addr, acknowledged bool) {
	if _, toStorage := to.Storage(); !toStorage {
		return
	}
	if to != c.node {
		*c = callsToStorage{node: to}
	}
	if acknowledged {
		c.failures, c.answered = 0, now
	} else {
		c.failures, c.last = c.failures+1, now
	}
}

func (c *callsToStorage) off(now roster.Time, node int) bool {
	return c.node == transceiver.OfStorage(node) && c.failures >= offAfter && now.Sub(c.last) < offFor
}

// longOff is off for trains, which can go on to another node. The longer this one has been silent, the less often they call it.
func (c *callsToStorage) longOff(now roster.Time, node int) bool {
	return c.off(now.Add(-offFor*time.Duration(min(longestOff, c.failures/offAfter)-1)), node)
}

// CallsInVain reports whether a report's destination has just failed to take this sensor's frames, and nothing else says that it works.
// The first minute of a power cut would otherwise cost the sensors around a node half of their budget.
func (r *Router) CallsInVain(now roster.Time, h *report.Header, holder uint8) bool {
	seemsOut := r.TrainsRun(now) && r.owner.Unheard() || r.owner.Overdue(now) && !r.ReceiptsPass(now) && now.Sub(r.calls.answered) > r.plan.Period
	return seemsOut && r.calls.off(now, r.Destination(h, holder))
}

// cutOffNotes is a run of custody notes in which a primary has told this sensor that it has no backhaul.
type cutOffNotes struct {
	node        int
	first, last roster.Time
}

// ToldCutOff takes such a note, for a report sent at the given time. Its tag has been checked, so a node can speak only for itself.
func (r *Router) ToldCutOff(sent roster.Time, node int) {
	if n := &r.carrier.cutOff; n.node == node && sent.Sub(n.last) < 2*r.plan.Period {
		n.last = max(n.last, sent)
	} else {
		*n = cutOffNotes{node, sent, sent}
	}
}

// knownCutOff reports whether it is of no use to show a train to a node. One note is too few, since links drop out for seconds.
func (r *Router) knownCutOff(now roster.Time, node int) bool {
	n := &r.carrier.cutOff
	return n.node == node && n.last.Sub(n.first) > r.plan.Period/2 && now.Sub(n.last) < r.plan.Period+TrainEvery && r.TrainsRun(now)
}

// givesWay reports whether a report would only take the budget that trains need. Nobody is likely to
// answer it, so it has the backlog's rank. Outside a flood, alarming readings and first tries keep theirs. Only a
// receipt shows that an outage is over, so sensors that refused each other's first tries would stay unheard after it.
func (r *Router) givesWay(now roster.Time, h *report.Header, holder uint8) bool {
	first := r.rankOf(now, h) == firstTry
	keepsRank := !r.owner.InFlood() && (r.urgent(h) || first) || first && holder == 0 && r.worthLogging(now, h)
	return r.CallsInVain(now, h, holder) || r.TrainsRun(now) && r.owner.Unheard() &&
		(holder != 0 && !r.Affords(now, futileFailover) || !keepsRank && r.pressure(now).refuses(backlog))
}

// A primary that is only cut off logs what it hears, and shows that the moment its link is back. One that has only stalled is soon back.
// So even in a flood, the first try of an alarming reading keeps its rank for loggingFor periods after a relay has seen a primary answer.
const loggingFor = 4

// An ordinary reading's keeps it too, unless testsOfTheWay reports have just gone to that primary by the relay. Only their receipts can show
// the relay that the link is back. More would take budget that the trains need: see journal/resends-once.md.
const testsOfTheWay = 2

// worthLogging reports whether a first try to a primary keeps its rank in a flood.
func (r *Router) worthLogging(now roster.Time, h *report.Header) bool {
	return now < r.loggingUntil && h.HasReading && (h.Alarming(r.plan) || r.paths.countTo(now, h.Subregion) < testsOfTheWay)
}
