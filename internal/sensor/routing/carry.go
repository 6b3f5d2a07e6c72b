package routing

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// When storage is out, sensors carry the digests of alarming readings along the levee in trains, and
// show them to each storage node on the way. This file has what a relay takes on, and dispatch.go how it passes that on.

// runsOn is longer than most relays wait for their next turn, while trains run.
const runsOn = 3 * time.Minute

// carrier is a router's part in that. It is empty while links are up.
type carrier struct {
	passages []*passage
	// allowances has the neighbours' with this relay. ours has its own with them, so that it is seldom turned away.
	allowances, ours allowances
	// busyUntil is runsOn after the last wagon came that no connected node had taken.
	busyUntil roster.Time
	// wellUntil is a period after the last receipt came by, or a backup's custody note.
	wellUntil roster.Time
	// misses counts the wagons in a row that went on the air for a relay in vain.
	misses  int
	cutOff  cutOffNotes
	news    news
	traffic traffic
}

// TrainsRun reports whether the sensor has lately relayed digests along the levee, and seen no other way out work.
// Trains also leave from under a lone dead node, but there the backups answer.
func (r *Router) TrainsRun(now roster.Time) bool {
	return r.carrier.wellUntil <= now && now < r.carrier.busyUntil
}

// AnswersPass reports whether the sensor has lately relayed a receipt, or a backup's custody note.
func (r *Router) AnswersPass(now roster.Time) bool { return now < r.carrier.wellUntil }

// ReceiptsPass is AnswersPass for receipts alone.
func (r *Router) ReceiptsPass(now roster.Time) bool { return now < r.receiptsUntil }

// Ways is a set of directions along the levee.
type Ways uint8

// The directions.
const (
	West Ways = 1 << iota
	East
	BothWays = West | East
)

// Carry puts the digest of the sensor's own alarming reading on the next train in each of some directions.
func (r *Router) Carry(now roster.Time, d report.Digest, ways Ways, standby bool) {
	x, c := r.here(now).x, d.Carried(r.plan).Marked(standby)
	for _, way := range [...]Ways{West, East} {
		if ways&way == 0 {
			continue
		}
		w := Wagon{Train: r.timetable.Next(now, way == East, x), Itinerary: Itinerary{Stop: r.plan.SubregionAt(x)}}
		w.Load = []Ticket{{c, r.owner.Stamper().Stamp(w.Train.Stamped(c))}}
		r.admit(now, r.self, &w)
	}
}

func (r *Router) hearWagon(now roster.Time, f transceiver.Frame) {
	r.tellSurge(now)
	switch w, ok := r.timetable.parse(now, r.here(now).x, f.Payload); {
	case !ok:
	case len(w.Load)+len(w.Rolls) == 0:
		r.takeBack(now, f.From, w.Train)
	default:
		r.admit(now, f.From, &w)
	}
}

// admit takes what an honest neighbour could have brought, on a train that is about due.
func (r *Router) admit(now roster.Time, from transceiver.Addr, w *Wagon) {
	x := r.here(now).x
	departs, here := r.timetable.Passes(w.Train, x), r.plan.SubregionAt(x)
	ends := departs.Add(r.patienceAt(here))
	if departs.Sub(now) > mostEarly || now > ends || max(w.Stop-here, here-w.Stop) > r.furthestStop()+int(flag(1, w.Train.Rolls)) {
		return
	}
	if w.Deliveries == 0 && from != r.self && !w.Train.Rolls {
		r.carrier.busyUntil = now.Add(runsOn)
	}
	p := r.passageOf(w.Train)
	if p == nil {
		p = newPassage(w.Train, departs, ends)
		r.carrier.passages = append(r.carrier.passages, p)
	}
	if from != r.self && !r.takesOn(now, p, from, w) {
		return
	}
	cameBack := r.cameBack(now, p, from, x)
	if cameBack {
		p.avoid(from)
	}
	r.admitRolls(p, from, here, w, cameBack)
	for _, t := range w.Load {
		if x, ok := r.inspect(now, p, from, here, t); ok {
			x.Itinerary = w.Itinerary
			p.board(x, cameBack)
			r.carrier.traffic.note(now, p, &x, here)
		}
	}
	r.dispatch(now, p)
}

// furthestStop returns how many subregions away an honest wagon's stop can be. A train gets its next stop up to one range
// before the node in the middle of a subregion, and a stale position can then send it one more range backwards. A roll's can be one further.
func (r *Router) furthestStop() int { return 1 + int(2*r.plan.Range/r.plan.Length+0.5) }

// patienceAt returns how late a train may be in a subregion.
func (r *Router) patienceAt(subregion int) time.Duration {
	for s := range r.plan.Widen(roster.Span{First: subregion, Last: subregion}, roster.CarryReach).All {
		if r.plan.AsPlanned().Thin(s) {
			return thinLate
		}
	}
	return mostLate
}

// cameBack reports whether a wagon may have been here before. Stale positions can lead one in a
// circle, and if it were then taken for its own copy, nothing would be left of it.
func (r *Router) cameBack(now roster.Time, p *passage, from transceiver.Addr, x float64) bool {
	n := r.neighbours.find(from)
	return p.sentTo(from) || n != nil && len(p.handed) > 0 && (n.at(now).x-x)*float64(p.step()) > 0
}

func (r *Router) passageOf(t Train) *passage {
	if i := slices.IndexFunc(r.carrier.passages, func(p *passage) bool { return p.Train == t }); i >= 0 {
		return r.carrier.passages[i]
	}
	return nil
}

func (c *carrier) due() roster.Time {
	due := roster.Never
	for _, p := range c.passages {
		if len(p.waiting) > 0 && len(p.underway) == 0 {
			due = min(due, p.due)
		}
		due = min(due, p.ends+1)
	}
	return due
}

func (r *Router) runTrains(now roster.Time) {
	r.carrier.passages = slices.DeleteFunc(r.carrier.passages, func(p *passage) bool { return now > p.ends })
	for _, p := range r.carrier.passages {
		r.dispatch(now, p)
	}
}
