package study

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/levee/internal/world/backhaul"
	"example.com/levee/internal/world/field"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/values"
)

// The flood study counts misbehaviour alarms in floods with no attacker, so
// every one of them is false.

// floodSubregions is the size of a run. The water covers one to three of them.
const floodSubregions = 4

// floodKinds draws each kind of flood. Its key is the Water of a Case.
var floodKinds = map[string]func(confounders){
	"shallow":  func(f confounders) { f.flood(0.1, 0.2, 0.33, 0.5) },
	"deep":     func(f confounders) { f.flood(0.66, 0.8, 0.95, 0.99) },
	"wet":      func(f confounders) { f.flood(anyDepth...); f.soak() },
	"boils":    func(f confounders) { f.boils() },
	"wet boil": func(f confounders) { f.boils(); f.soak() },
	"dense":    func(f confounders) { f.flood(anyDepth...); f.Layout.Sensors = int(f.pick(300, 300, 400, 500)) },
	"sparse":   func(f confounders) { f.flood(anyDepth...); f.Layout.Sensors = int(f.pick(60, 100, 140)) },
	"outage":   func(f confounders) { f.flood(anyDepth...); f.outage() },
}

var anyDepth = []float64{0.2, 0.33, 0.5, 0.66, 0.8, 0.95}

// FloodJobs returns the flood study's simulations: a given number of each kind, with seeds from firstSeed upwards.
func FloodJobs(firstSeed uint64, seeds int) (jobs []Job) {
	for range seeds {
		for _, kind := range slices.Sorted(maps.Keys(floodKinds)) {
			jobs = append(jobs, Job{Case{Water: kind}, firstSeed + uint64(len(jobs))})
		}
	}
	return jobs
}

// drawFlood draws a kind of flood and its setting, and returns how long to run.
func (f confounders) drawFlood(kind func(confounders)) time.Duration {
	f.Layout.Length = f.pick(500, 500, 500, 1000)
	f.Mobility.MinSpeed = f.pick(0, 0.1, 0.5, 0.5, 0.5, 2)
	f.Mobility.MaxSpeed = min(5, 3*f.Mobility.MinSpeed)
	f.Radio.Loss, f.Radio.ReportLoss = f.pick(0.05, 0.12, 0.12, 0.15), f.pick(0, 0, 0, 0.12)
	f.Radio.Burst = time.Duration(f.pick(3, 3, 10, 30)) * time.Second
	f.Deployment.Backhaul.Link = backhaul.Named[[]string{"LAN", "LAN", "cellular", "storm-cellular", "satellite"}[f.IntN(5)]]
	kind(f)
	// The last notes about a loss come within two minutes.
	return floodAt + floodLength(f.Scenario) + 2*time.Minute
}

// floodAt leaves the detector time to learn the weather before the water comes.
const floodAt = 3 * time.Minute

func (f confounders) lasting() time.Duration {
	return time.Duration(f.pick(10, 30, 30, 60, 120)) * time.Minute
}

func (f confounders) rise() time.Duration {
	return time.Duration(f.pick(0, 30, 120, 480)) * time.Second
}

func (f confounders) flood(shares ...float64) {
	first := f.IntN(2)
	under := field.ListOf([]int{first, first + 1, first + 2}[:1+f.IntN(3)]...)
	f.Values.Floods = []values.Surge{{Subregions: under, At: floodAt, For: f.lasting(), Rise: f.rise(), Speed: f.pick(0, 0, 5), Share: f.pick(shares...)}}
}

// boils puts one anywhere in each of the middle subregions. It may reach into the next.
func (f confounders) boils() {
	lasting, rise := f.lasting(), f.rise()
	for s := 1.0; s <= 2; s++ {
		f.Values.Boils = append(f.Values.Boils, values.Boil{
			KM: (s + f.Float64()) * f.Layout.Length / 1000, Width: f.pick(30, 60, 100, 200), Lift: f.pick(30, 50, 80), At: floodAt, For: lasting, Rise: rise,
		})
	}
}

// soak makes the radio worse wherever pressures are alarming.
func (f confounders) soak() {
	f.Radio.FloodLoss, f.Radio.FloodReportLoss = f.pick(0.1, 0.2, 0.3, 0.5), f.pick(0, 0, 0.1, 0.3)
}

// outage takes out a run of flooded neighbours' storage nodes, and brings them back with a backlog.
func (f confounders) outage() {
	flood := f.Values.Floods[0]
	at, lasting := floodAt+f.between(0, flood.For/4), f.between(time.Minute, flood.For/2)
	what := []scenario.Action{scenario.PowerLoss, scenario.PowerLoss, scenario.Cut}[f.IntN(3)]
	for s := range 1 + f.IntN(3) {
		f.Faults = append(f.Faults, scenario.Fault{What: what, Who: scenario.Target{Role: scenario.Storage, Index: s}, At: at, For: lasting})
	}
}

func floodLength(sc *scenario.Scenario) (longest time.Duration) {
	for _, flood := range sc.Values.Floods {
		longest = max(longest, flood.For)
	}
	for _, boil := range sc.Values.Boils {
		longest = max(longest, boil.For)
	}
	return longest
}

// floodedHours returns the subregion-hours under water. A boil counts for one subregion.
func floodedHours(sc *scenario.Scenario) float64 {
	flooded := len(sc.Values.Boils)
	for _, flood := range sc.Values.Floods {
		flooded += len(flood.Subregions.In(sc.Layout.Subregions))
	}
	return float64(flooded) * floodLength(sc).Hours()
}

// Floods is the outcomes of the flood study, in any order.
type Floods []Outcome

// String returns a Markdown table, and what each false alarm said.
func (all Floods) String() string {
	var b strings.Builder
	b.WriteString("| Flood | Runs | Flooded subregion-hours | False alarms | In 200 hours (95% interval) |\n|---|--:|--:|--:|--:|\n")
	row := func(name string, runs Masking) {
		var alarms int
		var hours float64
		for _, o := range runs {
			alarms, hours = alarms+o.FalseAlarms[product], hours+o.FloodedHours
		}
		if hours > 0 {
			low, high := poissonInterval(alarms, hours/200)
			fmt.Fprintf(&b, "| %s | %d | %.0f | %d | %.5g (%.5g to %.5g) |\n", name, len(runs), hours, alarms, round(200*float64(alarms)/hours), round(low), round(high))
		}
	}
	runs := Masking(all).where(func(o Outcome) bool { return o.FloodedHours > 0 })
	for _, kind := range slices.Sorted(maps.Keys(floodKinds)) {
		row(kind, runs.of(Case{Water: kind}))
	}
	row("all", runs)
	fmt.Fprintf(&b, "\n%d runs, %d broken promises\n", len(runs), runs.BrokenPromises())
	slices.SortFunc(runs, func(a, b Outcome) int { return cmp.Compare(a.Seed, b.Seed) })
	for _, o := range runs {
		for _, reason := range o.Reasons {
			fmt.Fprintf(&b, "False alarm with seed %d (%s): %s\n", o.Seed, o.Water, reason)
		}
		if o.Breaches != "" {
			fmt.Fprintf(&b, "With seed %d (%s):\n%s", o.Seed, o.Water, o.Breaches)
		}
	}
	return b.String()
}
