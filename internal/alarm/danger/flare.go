package danger

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/levee/internal/proto/roster"
)

// A seep can become a boil with no calm between, and without reading half as high again. Far more of its readings
// are then beyond the limit. That is a flare, and no ask covers a reading across one.
// Readings that are carried out of an outage have no place, so there a second boil shows only as a flare of the whole subregion.

const (
	// flareTimes is how much the share of a place's readings that are beyond the limit must grow, where it was already that of the rule.
	flareTimes = 2.5
	// flareOdds is the log of the likelihood ratio above which chance is not taken to explain that.
	flareOdds = 7
	// swellTimes is how much the number of readings beyond the limit must grow, where most have no place. There is
	// then one test and not one for each run of strips, so swellOdds is lower than flareOdds.
	swellTimes, swellOdds = 1.5, 4
	// floodShare of a subregion's usual readings are more than boils make.
	floodShare = 0.25
	// flareStrips is the most that are judged together.
	flareStrips = 3
	// flareEvery is the grain of the earlier windows that a strip is held against.
	flareEvery = 30 * time.Second
)

// flared returns those of an ask's strips that have flared by some time, each since it was last shown.
// One that the ask only took over was shown by an earlier one.
func (t *trial) flared(a *Ask, strips uint64, end roster.Time) (flared uint64) {
	if t.earlier == nil {
		t.earlier = slices.Concat(t.Asks, t.asks)
		slices.SortStableFunc(t.earlier, func(a, b Ask) int { return cmp.Compare(b.At, a.At) })
	}
	takenOver := strips &^ t.within(a.KM)
	for i := 0; i < len(t.earlier) && takenOver != 0; i++ {
		if b := &t.earlier[i]; b.At <= a.At && !b.Unmet && SameClass(b.Rule, a.Rule) && asGrave(b.Rule, a.Rule) {
			shown := takenOver & b.Strips & t.within(b.KM)
			flared |= t.flaredSince(b, shown, end)
			takenOver, strips = takenOver&^shown, strips&^shown
		}
	}
	return flared | t.flaredSince(a, strips, end)
}

func (t *trial) flaredSince(a *Ask, strips uint64, now roster.Time) (flared uint64) {
	if strips == 0 {
		return 0
	}
	during := Span{max(a.At, now.Add(-followed)), now}
	// What the ask gave as new had only begun to fill the window.
	var rising uint64
	if !a.Reminder && a.Grown == 0 {
		rising = t.within(a.KM)
	}
	// The present is held against the last few minutes, and then against ever more. Any one window of them may be low by chance.
	present, length, settled := t.profileAt(during.To), shortestMemory(t.Plan), max(during.From, a.At.Add(onset))
	var before profile
	var most int32
	// add reports whether still earlier windows can make a difference.
	add := func(end roster.Time, strips uint64) (open bool) {
		before.add(t.profileAt(end))
		found, open := t.flaresAmong(&before, present, strips)
		flared, most = flared|found, max(most, t.profileAt(end).beyond)
		return open || t.maySwell(present) && float64(most) <= floodShare*t.usualIn(length)
	}
	end := during.To.Add(-length)
	for end -= end % roster.Time(flareEvery); end > settled.Add(length/2); end = end.Add(-length) {
		if !add(end, strips) {
			return flared
		}
	}
	if strips&rising != 0 && settled < during.To {
		add(settled, strips)
	}
	if strips&^rising != 0 {
		add(during.From, strips&^rising)
	}
	// A swell is held against all of that time, since a break in the carrying empties a window. A flood's number follows the room on the trains.
	if t.swells(&before, present) && float64(most) <= floodShare*t.usualIn(length) {
		return strips
	}
	return flared
}

// flaresAmong returns every run of up to flareStrips among some strips that flares as a whole.
// open says that one has more readings beyond the limit now than in all of before. Otherwise none can flare against still more.
func (t *trial) flaresAmong(before, now *profile, strips uint64) (flared uint64, open bool) {
	for west := range int(t.grid) {
		for east := west; east < west+flareStrips && strips&(1<<east) != 0; east++ {
			// Only the cells from the first high reading to the last count. Sensors that crowd into a narrow boil do not make it grow.
			first, end := t.grid.firstCell(west), t.grid.firstCell(east+1)
			for first < end && now.westOf[first+1].beyond == now.westOf[first].beyond {
				first++
			}
			for first < end && now.westOf[end-1].beyond == now.westOf[end].beyond {
				end--
			}
			was, is := before.westOf[end].minus(before.westOf[first]), now.westOf[end].minus(now.westOf[first])
			if is.beyond <= was.beyond {
				continue
			}
			if open = true; t.flares(was, is) {
				flared |= 2<<east - 1<<west
			}
		}
	}
	return flared, open
}

// profile sums up some windows.
type profile struct {
	// westOf has the count of the logged readings that are placed west of each cell.
	westOf [cells + 1]count
	// beyond counts all that are beyond the limit, and loose those of them that were carried without a place.
	windows, beyond, loose int32
}

func (p *profile) add(o *profile) {
	for x := range p.westOf {
		p.westOf[x] = p.westOf[x].plus(o.westOf[x])
	}
	p.windows, p.beyond, p.loose = p.windows+o.windows, p.beyond+o.beyond, p.loose+o.loose
}

// profileAt goes by a short window whatever the rule's is, since a long one takes as long to fill.
func (t *trial) profileAt(end roster.Time) *profile {
	p := t.profiles[end]
	if p == nil {
		p = &profile{windows: 1}
		window := t.uncounted(0, end.Add(-shortestMemory(t.Plan)), end)
		for i := range window {
			h, beyond := &window[i], t.countOf(&window[i]).beyond
			if p.beyond += beyond; h.Carried && !h.Placed {
				p.loose += beyond
			} else if here := &p.westOf[int(h.X)+1]; h.Placed && !h.Carried {
				here.heard, here.beyond = here.heard+1, here.beyond+beyond
			}
		}
		for x := range cells {
			p.westOf[x+1] = p.westOf[x+1].plus(p.westOf[x])
		}
		t.profiles[end] = p
	}
	return p
}

func (r *Rule) flares(before, now count) bool {
	now.heard = max(now.heard, before.heard) // alarming readings arrive first
	if before.heard == 0 || now.share() <= before.share() || before.share() >= max(r.Share, now.share()/flareTimes) {
		return false
	}
	return before.logLikelihood()+now.logLikelihood() > before.plus(now).logLikelihood()+flareOdds
}

func (t *trial) maySwell(now *profile) bool { return t.Within > 0 && 2*now.loose > now.beyond }

// swells reports whether most readings beyond the limit are now loose ones, and there are far more than before.
// It goes by their number, since the calm ones are not heard. Only a rule about a length needs that.
func (t *trial) swells(before, now *profile) bool {
	rate := func(p *profile) float64 { return float64(p.beyond) / float64(p.windows) }
	likelihood := func(p *profile) float64 { return float64(p.beyond) * math.Log(rate(p)) }
	if !t.maySwell(now) || before.beyond == 0 || rate(now) < swellTimes*rate(before) {
		return false
	}
	both := &profile{windows: before.windows + now.windows, beyond: before.beyond + now.beyond}
	return likelihood(before)+likelihood(now) > likelihood(both)+swellOdds
}
