package check

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/truth"
)

// The promises hold as long as a primary and one of its backups are not
// captured or failed at the same time. One after another, with a recovery
// between, is within them.

const (
	// recovery is how long after a repair a node may still lack its copies.
	recovery = minute

	capturedFault = "captured"
)

func (h *history) capture(e *truth.Event) {
	p := &h.subregions[e.Subregion]
	// A captured node tells of its capture again whenever its process starts.
	known := slices.ContainsFunc(p.node, func(f *fault) bool { return f.what == capturedFault && f.from == e.At && f.attackEnds == e.Until })
	if role, _ := e.Who.Split(); role == message.Storage && known || role != message.Storage && h.captured[e.Who] != 0 {
		return
	}
	if !before(h.captured[e.Who], e.At) {
		h.captured[e.Who] = e.At
	}
	e.What = capturedFault
	f := h.fail(e)
	if f.sensor != nil {
		f.sensor.captured = e.At
	}
	f.attackEnds = e.Until
	p.release()
}

// release ends the captures that an operator has undone: the attack is over,
// and the node has started again with an empty disk.
func (p *subregionHistory) release() {
	for _, capture := range p.node {
		for _, wipe := range p.node {
			if capture.attackEnds != 0 && wipe.what == truth.Wipe && wipe.to >= capture.attackEnds {
				capture.to = min(capture.to, wipe.to)
			}
		}
	}
}

// capturedDuring reports whether the storage node was captured at some moment of the interval.
func (p *subregionHistory) capturedDuring(during interval) bool {
	return p.nodeFault(during, func(f *fault) bool { return f.what == capturedFault })
}

// holders returns primary s and its candidate backups, the two nearest on its levee among the nodes that it
// was added with. If those are fewer than three, older ones make up the number.
func (h *history) holders(s int) roster.Span {
	added, levee := h.addedWith(s), h.levee(s)
	last := min(added.Last, levee.Last)
	first := max(levee.First, min(max(s-1, added.First), last-2))
	return roster.Span{First: first, Last: min(first+2, last)}
}

// disables reports whether the fault keeps a storage node from holding or serving its copies.
func (f *fault) disables() bool { return !f.onRadio() && f.what != truth.SkewClock }

// unrecovered is the fault and the recovery from it.
func (f *fault) unrecovered() interval { return interval{f.from, f.to + recovery} }

// beyondTolerance reports whether, at some moment of the interval, primary s
// had lost or hidden its data and one of its backups was captured or failed too.
func (h *history) beyondTolerance(s int, during interval) bool {
	for _, lost := range h.subregions[s].node {
		for b := range h.holders(s).All {
			if b != s && lost.destroys() && slices.ContainsFunc(h.subregions[b].node, func(f *fault) bool {
				both := lost.unrecovered().within(f.unrecovered()).within(during)
				return f.disables() && both.from <= both.to
			}) {
				return true
			}
		}
	}
	return false
}

// mayBeLost reports whether an answer may lack an acknowledged reading. That takes faults beyond the
// promises, which have also destroyed, or put out of reach, every disk that is known to have had it.
func (h *history) mayBeLost(r *reading, flight interval) bool {
	s, since := int(r.subregion), interval{r.time, flight.to}
	if !h.beyondTolerance(s, since) || h.controlsHave(r, r.returned, flight) {
		return false
	}
	gone, left := 0, 0
	for b := range h.holders(s).All {
		switch {
		case b == s:
		case slices.ContainsFunc(h.subregions[b].node, func(f *fault) bool {
			return f.destroys() && f.overlaps(since) || f.disables() && f.unrecovered().overlaps(flight)
		}):
			gone++
		default:
			left++
		}
	}
	// A receipt needs only one backup. The other has the reading too, if nothing kept it from that.
	return left == 0 || gone > 0 && !h.recovered(s, interval{r.time, r.acknowledged + recovery})
}

// controlsHave reports whether every control process knows what an answer showed of an honest reading at
// some time: that has had the time to spread, and none has had a fault since the reading was taken.
func (h *history) controlsHave(r *reading, shown api.Time, flight interval) bool {
	return r.honest() && before(shown, flight.from-spreadTime) &&
		!slices.ContainsFunc(h.controls, func(f *fault) bool { return f.unrecovered().overlaps(interval{r.time, flight.to}) })
}

// lostWithoutPrimary reports whether primary s was out at a moment, and each
// backup was then out too, or lost its disk before the primary had recovered.
// At least one must have lost it.
func (h *history) lostWithoutPrimary(s int, at api.Time) bool {
	moment := interval{at, at}
	return slices.ContainsFunc(h.subregions[s].node, func(out *fault) bool {
		lost := false
		for b := range h.holders(s).All {
			if b != s && h.subregions[b].nodeFault(interval{at, out.unrecovered().to}, (*fault).destroys) {
				lost = true
			} else if b != s && !h.subregions[b].nodeFault(moment, (*fault).disables) {
				return false
			}
		}
		return lost && out.disables() && out.overlaps(moment)
	})
}

// recovered reports whether no control process, and none of subregion s's
// holders, was captured, failed or still recovering during the interval.
func (h *history) recovered(s int, during interval) bool {
	lately := func(f *fault) bool { return f.unrecovered().overlaps(during) }
	for n := range h.holders(s).All {
		if slices.ContainsFunc(h.subregions[n].node, lately) {
			return false
		}
	}
	return !slices.ContainsFunc(h.controls, lately)
}
