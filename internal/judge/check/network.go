package check

import (
	"slices"
	"time"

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
	// Retention is how long readings are kept.
	Retention time.Duration
	// RoundTrip is the backhaul's longest.
	RoundTrip time.Duration
	// RadioCutShows is how soon a cut from the radio must show, by subregion.
	RadioCutShows []time.Duration
	// Reach is how many subregions from its home a sensor roams.
	Reach int
	// Sharded says that answers and observations merge those of several control processes.
	Sharded bool
}

// NetworkOf describes a scenario's network.
func NetworkOf(sc *scenario.Scenario, plan *roster.Plan) Network {
	n := Network{
		Carries: carries(plan),
		Calm:    sc.Calm(), Crossing: plan.Crossing(), Length: plan.Length, Sensors: plan.Sensors, Lag: plan.Lag, Retention: plan.Retention,
		RoundTrip: sc.Deployment.Backhaul.Longest(plan.Subregions()), Sharded: plan.Shards() > 1, Reach: plan.Reach,
	}
	for s := range plan.Subregions() {
		n.RadioCutShows = append(n.RadioCutShows, radioCutShows(plan, s))
	}
	return n
}

func carries(plan *roster.Plan) bool {
	const unbroken = 16
	usual := roster.DefaultConfig(0, 1)
	return plan.Witnesses > 0 && plan.Neighbours(slices.Min(plan.Sensors)) >= unbroken && plan.Period >= usual.Period &&
		plan.TransmitBudget >= usual.TransmitBudget && plan.Scales[roster.Pressure].Normal == usual.Scales[roster.Pressure].Normal
}
