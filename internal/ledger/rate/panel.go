package rate

import (
	"math"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// Panel is a Latest that compares like with like. One line through all of a place's readings falls when the sensors
// on its wet ground drown, and rises when more walk there. So a Panel gives each spot of ground a level of its own, or
// else each sensor, whichever leaves less doubt, and fits only the slope that they share. See journal/latest.md.
type Panel struct {
	latest Latest
	period time.Duration
	// Times are in milliseconds after from. starts has each window's.
	from           int64
	starts         [windows]int64
	spots, sensors []group
	// newest has each spot's readings after newestFrom.
	newest     [spots]Sums
	newestFrom int64
}

// group is readings that share a level.
type group struct {
	// parts is as in a Latest.
	parts [windows]Sums
	// These are as choose takes them, for the window that has been reached.
	newer, older, both Fit
}

// Reset empties the panel, and is otherwise like Until.
func (p *Panel) Reset(end roster.Time, period time.Duration) {
	p.latest, p.period, p.spots, p.sensors = Until(end, period), period, p.spots[:0], p.sensors[:0]
	p.from = p.latest.From().Millis()
	p.newest, p.newestFrom = [spots]Sums{}, end.Add(-p.newestFor()).Millis()-p.from
	for i := range p.starts {
		p.starts[i] = end.Add(-p.latest.shortest<<i).Millis() - p.from
	}
}

// spotCells make a spot of ground, over which the pressure is taken to be even. By default that is 16 m.
const spotCells = 8

// spots is how many a subregion has.
const spots = (math.MaxUint8 + 1) / spotCells

// Add takes in a reading from up to the end, unless it is too old to count. The caller numbers sensors from 0.
func (p *Panel) Add(cell uint8, sensor int, taken api.Time, value roster.Value) {
	spot, millis, part := int(cell/spotCells), int64(taken)-p.from, 0
	if millis <= 0 {
		return
	}
	for part < windows-1 && millis <= p.starts[part] {
		part++
	}
	for spot >= len(p.spots) {
		p.spots = append(p.spots, group{})
	}
	for sensor >= len(p.sensors) {
		p.sensors = append(p.sensors, group{})
	}
	p.spots[spot].parts[part].Add(millis, value)
	p.sensors[sensor].parts[part].Add(millis, value)
	if millis > p.newestFrom {
		p.newest[spot].Add(millis, value)
	}
}

// Rate may be called once. It returns nil when a Latest would.
func (p *Panel) Rate() *api.Rate {
	return p.latest.choose(func(i int) (newer, older, both Fit) {
		groups, both := p.surer(i, Window)
		newer, older = levelled(groups, &both)
		return newer, older, both
	})
}

// PresentRate is Rate for a reader who takes "steady" to mean the last minutes, and all the ground. With few sensors it is then mostly unclear.
func (p *Panel) PresentRate() *api.Rate {
	p.latest.wary = true
	r := p.Rate()
	p.allowForOnset(r)
	return r
}

// Newest may be called once, in place of Rate. It returns the fit of the shortest window.
func (p *Panel) Newest() Fit {
	_, shared := p.surer(0, min(Window, Periods*p.period)) // less is a sliver, in which each sensor reports once at most
	return shared
}

// surer goes on to window i, and returns the spots or the sensors, with what they share. They should cover the least window.
func (p *Panel) surer(i int, least time.Duration) ([]group, Fit) {
	bySpot, bySensor := p.widen(p.spots, i), p.widen(p.sensors, i)
	if doubt(&bySensor, least) < doubt(&bySpot, least) {
		return p.sensors, bySensor
	}
	return p.spots, bySpot
}

// widen takes the groups to window i, and returns what they share. One that has no reading in the shortest window says nothing of the present.
func (p *Panel) widen(groups []group, i int) (shared Fit) {
	shared.first, shared.levels, shared.levelled = roster.Never, -1, true
	for j := range groups {
		g := &groups[j]
		if g.parts[0].count == 0 {
			continue
		}
		g.newer, g.older = g.both, g.parts[i].Fit(p.latest.From())
		g.both.Add(g.older)
		shared.count, shared.levels = shared.count+g.both.count, shared.levels+1
		shared.first, shared.last = min(shared.first, g.both.first), max(shared.last, g.both.last)
		shared.tt, shared.tv, shared.vv = shared.tt+g.both.tt, shared.tv+g.both.tv, shared.vv+g.both.vv
	}
	return shared
}

// doubt returns the margin of a fit's rate.
func doubt(f *Fit, least time.Duration) float64 {
	if f.count-f.levels < fewest || !f.Covers(least) {
		return math.Inf(1)
	}
	_, standardError := f.Slope()
	return standardError * studentErrors(f.freedom())
}

// levelled returns the newer and the older readings, each less the level of its group.
func levelled(groups []group, shared *Fit) (newer, older Fit) {
	slope, _ := shared.Slope()
	origin := time.Duration(shared.last).Minutes()
	for j := range groups {
		g := &groups[j]
		level := g.both.v - slope*(g.both.t-origin)
		g.newer.v, g.older.v = g.newer.v-level, g.older.v-level
		newer.Add(g.newer)
		older.Add(g.older)
	}
	return newer, older
}
