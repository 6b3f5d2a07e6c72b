package control

import (
	"math"
	"time"

	"example.com/levee/internal/proto/roster"
)

// While a storage node is out, its sensors' reports take a detour to its neighbours. Relays shed those
// first when their transmit budget runs short, so the detour's load decides what a silence there can mean.

const (
	// relayingTime is what one report costs the busiest relays in a storm, with its repeats and its receipt.
	relayingTime = 25 * time.Millisecond
	// Up to promptLoad, most reports take the detour on time. Up to patientLoad, nearly every
	// sensor gets one through within relayRecovery. Beyond that, most may be unheard until the repair.
	promptLoad, patientLoad = 1, 2
)

// detourLoad returns how many transmit budgets the sensors beside a neighbour's node need to stand in
// for node s. They carry half of their own subregion and half of s, or all of s at an end of the levee.
func detourLoad(plan *roster.Plan, s int) float64 {
	around := plan.Widen(roster.Span{First: s, Last: s}, 1)
	neighbours, reports := around.Last-around.First, 0.0
	if neighbours == 0 {
		return math.Inf(1)
	}
	if plan.TransmitBudget <= 0 {
		return 0
	}
	for n := range around.All {
		if n != s {
			relays := float64(plan.Sensors[n]) * min(1, plan.Range/plan.Length)
			reports = max(reports, (float64(plan.Sensors[n])/2+float64(plan.Sensors[s])/float64(neighbours))/relays)
		}
	}
	return reports * relayingTime.Seconds() / (plan.Period.Seconds() * plan.TransmitBudget)
}
