package check

import (
	"math"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/scenario"
)

// Network is what the Checker takes from a run's scenario. Where that is not at
// hand, the zero value stands for a LAN and asks for a little less.
type Network struct {
	// Carries says that the sensors form an unbroken path along the levee, with the means to carry alarming readings on it.
	Carries bool
	// Calm chooses the guards' bounds for calm weather over those for storms.
	Calm bool
	// Crossing is how long a sensor at top speed takes to cross a subregion.
	Crossing time.Duration
	// Length is a subregion's, in metres.
	Length float64
	// Sensors is how many start in each subregion.
	Sensors []int
	// Lag is how old a watermark may be.
	Lag time.Duration
	// Retention is how long readings were kept at first, and Retentions has its changes, in order.
	Retention  time.Duration
	Retentions []RetentionChange
	// RoundTrip is the backhaul's longest.
	RoundTrip time.Duration
	// Dense says, by subregion, whether its node nearly always has a sensor in range.
	Dense []bool
	// RadioCutShows is how soon a cut from the radio must show, by subregion. Without it, that is 3 s.
	RadioCutShows []time.Duration
	// Reach is how many subregions from its home a sensor roams.
	Reach int
	// Sharded says that answers and observations merge those of several control processes.
	Sharded bool
	// Replicas is how many control processes a shard has, at the start or the end, whichever is fewer.
	Replicas int
	// SiteOf returns where a control process stands. It is nil unless there are several sites, and no change restarts them.
	SiteOf func(control int) int
	// Touches reports whether a control process serves a subregion's shard, or has a link with one that does. If it is nil, all do.
	Touches func(control, subregion int) bool

	// Past is set if the network was started with one.
	Past *Past
	// Story is set if the scenario says how long it lasts.
	Story *Told
	// Flooding is set if it has a flood, and is no story.
	Flooding *Flooding
	// Added has the runs of subregions that were added while the network ran, in order.
	Added []Addition
	// Breaks has the first subregion of each levee but the first.
	Breaks []int
	// Owes, if set, tells whether a sensor that was added is no spare.
	Owes func(sensor int) bool

	plan *roster.Plan
}

// Addition is some subregions, and when they began.
type Addition struct {
	roster.Span
	Began api.Time
}

// existing returns how many of a run's subregions had begun by a time.
func (h *history) existing(at api.Time) int {
	for _, a := range h.options.Added {
		if at < a.Began {
			return a.First
		}
	}
	return len(h.subregions)
}

// measuredBy reports whether a reading is known to have been taken in subregion s by a time.
func (h *history) measuredBy(s int, at api.Time) bool {
	return slices.ContainsFunc(h.subregions[s].series[:], func(all series) bool { return all.after(at) > 0 })
}

// levee returns the subregions that no break parts from s.
func (h *history) levee(s int) roster.Span {
	levee := roster.Span{Last: len(h.subregions) - 1}
	for _, first := range h.options.Breaks {
		if first <= s {
			levee.First = first
		} else {
			levee.Last = min(levee.Last, first-1)
		}
	}
	return levee
}

// around returns the subregions of its own levee that are within a given distance of s.
func (h *history) around(s, within int) roster.Span {
	levee := h.levee(s)
	return roster.Span{First: max(levee.First, s-within), Last: min(levee.Last, s+within)}
}

// addedWith returns the subregions that began together with s.
func (h *history) addedWith(s int) roster.Span {
	for _, a := range h.options.Added {
		if a.Contains(s) {
			return a.Span
		}
	}
	return roster.Span{Last: h.existing(0) - 1}
}

// NetworkOf describes a scenario's network.
func NetworkOf(sc *scenario.Scenario, plan *roster.Plan) Network {
	n := Network{
		Carries: carries(plan), Flooding: floodingOf(sc, plan), plan: plan,
		Calm: sc.Calm(), Crossing: plan.Crossing(), Length: plan.Length, Sensors: plan.Sensors, Lag: plan.Lag,
		RoundTrip: sc.Deployment.Backhaul.Longest(plan.Subregions()), Sharded: plan.Shards() > 1, Reach: plan.Reach, Breaks: plan.Breaks,
	}
	for s := range plan.Subregions() {
		n.Dense, n.RadioCutShows = append(n.Dense, isDense(plan, s)), append(n.RadioCutShows, radioCutShows(plan, s))
	}
	if sc.Past.For > 0 {
		n.Past = &Past{sc, plan}
	}
	if sc.Lasts > 0 {
		n.Story = &Told{sc, plan}
	}
	if plan.Replicas > 1 && len(sc.Changes) == 0 {
		n.SiteOf, n.Touches = plan.Rank, touches(plan)
	}
	first := plan.Origin()
	n.Replicas = min(first.Replicas, plan.Replicas)
	n.Owes = func(id int) bool { return id >= first.IDs() && id < plan.IDs() && !plan.Spare(roster.SensorID(id)) }
	next := first.Subregions()
	for _, g := range plan.Growth {
		if g.Subregions > 0 {
			n.Added = append(n.Added, Addition{roster.Span{First: next, Last: next + g.Subregions - 1}, plan.PeriodStart(g.From).Stamp()})
			next += g.Subregions
		}
	}
	n.Retention, n.Retentions = first.Retention, retentionChanges(sc, plan)
	return n
}

func touches(plan *roster.Plan) func(control, subregion int) bool {
	shards := make([][]int, plan.Controls())
	for c := range shards {
		if !plan.HasControl(c) {
			continue
		}
		for _, other := range append(plan.LinkedTo(c), c) {
			shards[c] = append(shards[c], plan.Serves(other))
		}
	}
	return func(control, subregion int) bool { return slices.Contains(shards[control], plan.ShardOf(subregion)) }
}

func isDense(plan *roster.Plan, s int) bool {
	const enoughInRange = 8
	return inRangeOfNode(plan, s) >= enoughInRange
}

func inRangeOfNode(plan *roster.Plan, s int) float64 {
	area := plan.Length * plan.Width
	return float64(plan.Sensors[s]) * min(area, 2*plan.Range*plan.Width, math.Pi*plan.Range*plan.Range) / area
}

func carries(plan *roster.Plan) bool {
	const unbroken = 16
	usual := roster.DefaultConfig(0, 1)
	return plan.Witnesses > 0 && plan.Neighbours(slices.Min(plan.Sensors)) >= unbroken && plan.Period >= usual.Period &&
		plan.TransmitBudget >= usual.TransmitBudget && plan.Scales[roster.Pressure].Normal == usual.Scales[roster.Pressure].Normal
}
