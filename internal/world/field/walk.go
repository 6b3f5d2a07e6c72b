package field

import (
	"iter"
	"math"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/world/chance"
)

// A random-waypoint walk has to be replayed from its start to be known. To
// bound that work it is cut into tours. Each begins and ends at a waypoint
// that depends only on the tour's number, so any tour can be replayed alone.
// The first begins at home.

// crossingsPerTour is a tour's length in slowest crossings of the territory.
// It keeps the wait at a tour's end under 1% of the time.
const crossingsPerTour = 40

// inset keeps waypoints off the borders, so rounding cannot carry a sensor past its reach.
const inset = 0.01

type point struct{ x, y float64 }

func (p point) distance(q point) float64 { return math.Hypot(p.x-q.x, p.y-q.y) }

// leg is straight movement during from <= t < until, in seconds since the start.
type leg struct {
	from, until float64
	start       point
	vx, vy      float64
	tour, step  int64
}

func (l *leg) at(t float64) transceiver.Fix {
	return transceiver.Fix{X: l.start.x + l.vx*(t-l.from), Y: l.start.y + l.vy*(t-l.from), VX: l.vx, VY: l.vy}
}

// turnBack mirrors a walk at the levee's ends. Merely keeping waypoints
// inside them would leave the last 100 m nearly empty.
func turnBack(fix transceiver.Fix, levee ends) transceiver.Fix {
	if fix.X < levee.west {
		fix.X, fix.VX = 2*levee.west-fix.X, -fix.VX
	} else if fix.X > levee.east {
		fix.X, fix.VX = 2*levee.east-fix.X, -fix.VX
	}
	return fix
}

// territory is the rectangle that one sensor roams. It may overhang the levee's ends.
type territory struct {
	Mobility
	seed              chance.Draw
	home              point
	west, east, width float64
	// Tour n ends at (n+1)*tourTime - stagger, so that sensors' tours end apart.
	tourTime, stagger float64
}

func (f *Field) territory(id roster.SensorID) *territory {
	plan := f.plan
	subregion, _ := plan.Home(id)
	reach := plan.Territory(id)
	r := territory{Mobility: f.mobility, seed: f.seed.With(uint64(id)), width: plan.Width}
	margin := min(inset, plan.Length/4)
	own := r.seed.With(math.MaxUint32)
	r.home = point{float64(subregion)*plan.Length + own.With(0).Between(margin, plan.Length-margin), own.With(1).Between(0, plan.Width)}
	west, east := float64(reach.First)*plan.Length+margin, float64(reach.Last+1)*plan.Length-margin
	r.west, r.east = west, east
	levee := plan.LeveeOf(id)
	if reach.First == levee.First {
		r.west = 2*f.endsFor(id).west - east
	}
	if reach.Last == levee.Last {
		r.east = 2*f.endsFor(id).east - west
	}
	r.west, r.east = max(r.west, r.home.x-r.Roam), min(r.east, r.home.x+r.Roam)
	r.tourTime = crossingsPerTour * math.Hypot(r.east-r.west, r.width) / r.MinSpeed
	r.stagger = own.With(2).Between(0, r.tourTime/2)
	return &r
}

func (r *territory) waypoint(d chance.Draw) point {
	return point{d.With(0).Between(r.west, r.east), d.With(1).Between(0, r.width)}
}

// tourStart returns when and where a tour begins.
func (r *territory) tourStart(tour int64) (float64, point) {
	if tour == 0 {
		return 0, r.home
	}
	return float64(tour)*r.tourTime - r.stagger, r.waypoint(r.seed.With(uint64(tour)))
}

// legAt returns the leg that holds t. It goes on from known, which may be the
// zero leg, if that is earlier in the same tour.
func (r *territory) legAt(t float64, known leg) leg {
	if r.MaxSpeed == 0 {
		return leg{until: math.Inf(1), start: r.home}
	}
	tour := int64((t + r.stagger) / r.tourTime)
	if begins, _ := r.tourStart(tour); t < begins { // rounding, at a tour's very edge
		tour--
	}
	l := known
	if l.until == 0 || l.tour != tour || t < l.from {
		l = leg{tour: tour}
		l.from, l.start = r.tourStart(tour)
		l.until = l.from
	}
	for t >= l.until {
		l = r.next(l)
	}
	return l
}

// next returns the leg after l.
func (r *territory) next(l leg) leg {
	ends, goal := r.tourStart(l.tour + 1)
	if l.until >= ends {
		return leg{from: ends, until: ends, start: goal, tour: l.tour + 1}
	}
	fix := l.at(l.until)
	n := leg{from: l.until, until: ends, start: point{fix.X, fix.Y}, tour: l.tour, step: l.step + 1}
	if l.step < 0 { // at the goal, early
		n.step = l.step
		return n
	}
	d := r.seed.With(uint64(l.tour)).With(uint64(n.step) + 1)
	to, speed := r.waypoint(d), d.With(2).Between(r.MinSpeed, r.MaxSpeed)
	if n.from+n.start.distance(to)/speed+to.distance(goal)/r.MaxSpeed > ends {
		// No time for another waypoint. The last check left time to reach the goal.
		to, n.step = goal, -1
		speed = min(r.MaxSpeed, max(r.MinSpeed, n.start.distance(goal)/(ends-n.from)))
	}
	takes := n.start.distance(to) / speed
	n.until = min(ends, n.from+takes)
	if takes > 0 {
		n.vx, n.vy = (to.x-n.start.x)/takes, (to.y-n.start.y)/takes
	}
	return n
}

// Roam returns how far along the levee sensors go from home: 0 if they are fixed.
func (f *Field) Roam() float64 {
	if f.mobility.MaxSpeed == 0 {
		return 0
	}
	return f.mobility.Roam
}

// Haunts yields places along the levee, and the share of its life that a sensor
// spends at each. A walk between random waypoints on a line crosses a point as
// often as one waypoint falls on each side of it, which makes a parabola.
func (f *Field) Haunts(id roster.SensorID) iter.Seq2[float64, float64] {
	const places = 64
	r := f.territory(id)
	return func(yield func(x, share float64) bool) {
		for i := range places {
			along := (float64(i) + 0.5) / places
			if !yield(turnBack(transceiver.Fix{X: r.west + along*(r.east-r.west)}, f.endsFor(id)).X, 6*along*(1-along)/places) {
				return
			}
		}
	}
}
