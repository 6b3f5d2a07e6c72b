package study

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/levee/internal/world/attack"
	"example.com/levee/internal/world/chance"
	"example.com/levee/internal/world/field"
	"example.com/levee/internal/world/radiosim"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/values"
)

// Job is one simulation of the masking study or the flood study. With no attacker it is
// a kind of flood or a run of bad weather, drawn from the seed, in which every alarm is false.
type Job struct {
	Case
	Seed uint64 `json:"seed"`
}

// Case is an attack, by the names of its parts.
type Case struct {
	Attacker string `json:"attacker,omitempty"`
	Water    string `json:"water,omitempty"`
	Storm    string `json:"storm,omitempty"`
}

func (c Case) String() string {
	if c.Attacker == "" {
		return cmp.Or(c.Water, "weather")
	}
	return c.Attacker + "; " + c.Water + "; " + c.Storm
}

const (
	masking3, masking12, masking40 = "masking, 3 relays", "masking, 12 relays", "masking, 40 relays"
	holding3, holding12, holding40 = "holding, 3 relays", "holding, 12 relays", "holding, 40 relays"
	feigning                       = "primary, feigning cut links"

	usual, seepage, flood, front = "usual", "seepage", "flood", "front"
	third, deep, boil            = "a third", "deep", "boil"
	frames, endToEnd             = "frames", "end-to-end"
	// late is a storm that has had an hour in which to use up the detector's savings.
	late = "frames, an hour in"
)

var attackers = map[string]attack.Config{
	masking3:                       {Kind: attack.Masking},
	masking12:                      {Kind: attack.Masking, Sensors: 12},
	masking40:                      {Kind: attack.Masking, Sensors: 40},
	"masking, 1 relay":             {Kind: attack.Masking, Sensors: 1},
	"masking, 6 relays":            {Kind: attack.Masking, Sensors: 6},
	"lying, 3 relays":              {Kind: attack.MaskAndLie},
	"lying, 12 relays":             {Kind: attack.MaskAndLie, Sensors: 12},
	"lying, 40 relays":             {Kind: attack.MaskAndLie, Sensors: 40},
	holding3:                       {Kind: attack.MaskByHolding},
	holding12:                      {Kind: attack.MaskByHolding, Sensors: 12},
	holding40:                      {Kind: attack.MaskByHolding, Sensors: 40},
	"holding for 0.5 s, 12 relays": {Kind: attack.MaskByHolding, Sensors: 12, Hold: 500 * time.Millisecond},
	"holding for 1 s, 12 relays":   {Kind: attack.MaskByHolding, Sensors: 12, Hold: time.Second},
	"holding for 4 s, 12 relays":   {Kind: attack.MaskByHolding, Sensors: 12, Hold: 4 * time.Second},
	"holding and lying, 3 relays":  {Kind: attack.HoldAndLie},
	"holding and lying, 40 relays": {Kind: attack.HoldAndLie, Sensors: 40},
	"quiet, 3 relays":              {Kind: attack.MaskQuietly},
	"quiet, 12 relays":             {Kind: attack.MaskQuietly, Sensors: 12},
	"quiet, 40 relays":             {Kind: attack.MaskQuietly, Sensors: 40},
	"readings only, 3 relays":      {Kind: attack.DropAlarming},
	"readings only, 12 relays":     {Kind: attack.DropAlarming, Sensors: 12},
	"a quarter of the readings":    {Kind: attack.DropAlarming, Share: 0.25},
	"one chosen sensor":            {Kind: attack.DropVictim},
	"only on a bad link":           {Kind: attack.DropInBadWeather},
	"2 minutes on, 2 off":          {Kind: attack.DropAlarming, On: 2 * time.Minute, Off: 2 * time.Minute},
	"five taking turns":            {Kind: attack.DropInTurns, Sensors: 5},
	"2% blind to values":           {Kind: attack.DropBlind},
	"vouching for each other":      {Kind: attack.DropAndVouch},
	"attracting routes":            {Kind: attack.AttractRoutes},
	"3 framing a relay":            {Kind: attack.Frame},
	"12 framing a relay":           {Kind: attack.Frame, Sensors: 12},

	"primary, before acknowledging": {Kind: attack.DropBeforeAck},
	"primary, with the witnesses":   {Kind: attack.DropWithWitnesses},
	"primary, asking to wait":       {Kind: attack.AskToWait},
	feigning:                        {Kind: attack.DropBeforeAck},
	"primary and both backups":      {Kind: attack.Collude},
	"spoiler of aggregates":         {Kind: attack.SpoilAggregates, Sensors: 1},
}

// storms is as for --set.
var storms = map[string][]string{
	frames:                   nil,
	late:                     nil,
	"frames, long":           {"layout=long"},
	"frames, 15%":            {"radio.loss=0.15"},
	"frames, slow":           {"mobility.min_speed=0.1", "mobility.max_speed=0.3"},
	"frames, fast":           {"mobility.min_speed=2", "mobility.max_speed=5"},
	"frames, satellite":      {"backhaul=satellite"},
	"frames, storm-cellular": {"backhaul=storm-cellular"},
	endToEnd:                 {"storm=end-to-end"},
	"end-to-end, long":       {"storm=end-to-end", "layout=long"},
	"end-to-end, 15%":        {"storm=end-to-end", "radio.report_loss=0.15"},
}

// table is cases that are reported together.
type table struct {
	title string
	// repeats multiplies the seeds.
	repeats int
	cases   []Case
}

func cross(attackers, waters, storms []string) (cases []Case) {
	for _, storm := range storms {
		for _, water := range waters {
			for _, attacker := range attackers {
				cases = append(cases, Case{attacker, water, storm})
			}
		}
	}
	return cases
}

func of(names ...string) []string { return names }

// headline is the attacks that the targets are about.
var headline = slices.Concat(
	cross(of(masking3, masking12, masking40), of(seepage, flood, front), of(frames)),
	cross(of("masking, 1 relay", masking3, "masking, 6 relays", masking12, masking40), of(seepage), of(endToEnd)),
)

var tables = []table{
	{"Masking with its whole budget", 4, headline},
	{"Other storms", 1, slices.Concat(
		cross(of(masking3, masking40), of(seepage, flood), of(late, "frames, long", "frames, 15%", "frames, slow", "frames, fast")),
		cross(of(masking3, masking40), of(flood), of(endToEnd)),
		cross(of(masking3, masking40), of(seepage), of("end-to-end, long", "end-to-end, 15%")),
	)},
	{"Other waters", 1, slices.Concat(
		cross(of(masking3, masking12, masking40), of(third, deep, boil), of(frames)),
		cross(of(masking3, masking40), of(seepage, flood), of("frames, satellite")),
		cross(of("primary, before acknowledging"), of(flood, deep), of(frames)),
	)},
	{"Attackers that rove, lie and keep quiet", 1, slices.Concat(
		cross(of("lying, 3 relays", "lying, 12 relays", "lying, 40 relays"), of(seepage, flood), of(frames, endToEnd)),
		cross(of("quiet, 3 relays", "quiet, 12 relays", "quiet, 40 relays"), of(seepage, flood), of(frames, endToEnd)),
	)},
	{"Relays that hold reports back", 1, slices.Concat(
		cross(of(holding3, holding12, holding40), of(seepage, flood, deep), of(frames)),
		cross(of(holding3, holding40), of(seepage), of(endToEnd, "frames, long")),
		cross(of(holding3, holding40), of(flood), of("frames, storm-cellular")),
		cross(of("holding for 0.5 s, 12 relays", "holding for 1 s, 12 relays", "holding for 4 s, 12 relays",
			"holding and lying, 3 relays", "holding and lying, 40 relays"), of(seepage), of(frames)),
	)},
	{"Other attackers", 1, slices.Concat(
		cross(of("readings only, 3 relays", "readings only, 12 relays", "a quarter of the readings", "one chosen sensor", "only on a bad link",
			"2 minutes on, 2 off", "five taking turns", "2% blind to values", "vouching for each other", "attracting routes",
			"3 framing a relay", "12 framing a relay"), of(seepage), of(frames, endToEnd)),
		cross(of("primary, before acknowledging", "primary, with the witnesses", feigning, "primary and both backups", "spoiler of aggregates"),
			of(usual), of(frames, endToEnd)),
	)},
}

const (
	// An attack is on the middle of three subregions. It starts at any moment
	// in a minute, after the relays have built up an honest record.
	attacked    = 1
	attackAfter = 3 * time.Minute
	attackFor   = 30 * time.Minute

	quietSubregions = 10
	quietFor        = 2 * time.Hour
	// networkDay is a day of the full network, in hours of one subregion.
	networkDay = 200 * 24
)

// MaskingJobs returns the study's simulations: a given number of seeds of each case, from firstSeed
// upwards, and a given number of network-days of weather.
func MaskingJobs(firstSeed uint64, seeds int, days float64) []Job {
	var jobs []Job
	for n := uint64(0); float64(n)*quietSubregions*quietFor.Hours() < days*networkDay; n++ {
		jobs = append(jobs, Job{Seed: firstSeed + n})
	}
	for _, t := range tables {
		for _, c := range t.cases {
			for n := range seeds * t.repeats {
				jobs = append(jobs, Job{c, firstSeed + uint64(n)})
			}
		}
	}
	return jobs
}

// scenario returns the job's scenario and how long it runs.
func (j Job) scenario(lasting time.Duration) (*scenario.Scenario, time.Duration, error) {
	random := rand.New(rand.NewPCG(j.Seed, uint64(chance.From(j.Seed, "masking study"))))
	load := func(subregions int, set ...string) (*scenario.Scenario, error) {
		set = append([]string{"queries.rate=0", "queries.census=0", "queries.max_window=1m", "replicas=1"}, set...)
		return scenario.Load("storm", scenario.Overrides{Subregions: subregions, Seed: &j.Seed, Set: set})
	}
	if kind := floodKinds[j.Water]; j.Attacker == "" && kind != nil {
		sc, err := load(floodSubregions, "queries.watch=0")
		if err != nil {
			return nil, 0, err
		}
		limit := confounders{random, sc}.drawFlood(kind)
		return sc, limit, sc.Check()
	}
	if j.Attacker == "" {
		sc, err := load(quietSubregions, "queries.watch=0")
		if err != nil {
			return nil, 0, err
		}
		confounders{random, sc}.draw()
		return sc, quietFor, sc.Check()
	}
	attacker, known := attackers[j.Attacker]
	storm, blows := storms[j.Storm]
	if !known || !blows {
		return nil, 0, fmt.Errorf("the masking study has no case %q", j.Case)
	}
	sc, err := load(2*attacked+1, storm...)
	if err != nil {
		return nil, 0, err
	}
	at, here := attackAfter+time.Duration(random.IntN(60))*time.Second, field.ListOf(attacked)
	if j.Storm == late {
		at += time.Hour
	}
	sc.Attackers = []scenario.Attacker{{Config: attacker, Subregions: here, At: at}}
	if j.Attacker == feigning {
		sc.Attackers = append(sc.Attackers, scenario.Attacker{Config: attack.Config{Kind: attack.RefusingBackup}, Subregions: here, At: time.Minute})
	}
	switch j.Water {
	case seepage:
		sc.Values.Seepage = []values.Surge{{Subregions: here, Share: 0.1}}
	case flood:
		sc.Values.Seepage = []values.Surge{{Subregions: here, Share: 0.5}}
	case third:
		sc.Values.Seepage = []values.Surge{{Subregions: here, Share: 0.33}}
	case deep:
		sc.Values.Seepage = []values.Surge{{Subregions: here, Share: 0.95}}
	case boil:
		sc.Values.Boils = []values.Boil{{KM: (attacked + 0.1 + 0.8*random.Float64()) * sc.Layout.Length / 1000, Width: 60, Lift: 50}}
	case front:
		// The relays are ready as it comes in, and it brings loss of its own.
		sc.Values.Floods = []values.Surge{{Subregions: here, At: at, Rise: 2 * time.Minute, Speed: 2, Share: 0.5}}
		sc.Radio.FloodLoss = 0.1
	}
	return sc, at + lasting, sc.Check()
}

// confounders draws everything that can pass for an attack.
type confounders struct {
	*rand.Rand
	*scenario.Scenario
}

func (f confounders) pick(choices ...float64) float64 { return choices[f.IntN(len(choices))] }

func (f confounders) between(low, high time.Duration) time.Duration {
	return (low + time.Duration(f.Int64N(int64(high-low)))).Round(time.Millisecond)
}

func (f confounders) moment() time.Duration { return f.between(time.Minute, quietFor) }

func (f confounders) draw() {
	f.Layout.Length = f.pick(500, 1000)
	f.Mobility.MinSpeed = f.pick(0.1, 0.5, 0.5, 2)
	f.Mobility.MaxSpeed = min(5, 3*f.Mobility.MinSpeed)
	f.weather()
	f.water()
	f.failures()
}

func (f confounders) weather() {
	r := &f.Radio
	r.Loss, r.ReportLoss = f.pick(0.12, 0.12, 0.15), f.pick(0, 0, 0.12, 0.15)
	r.Burst = time.Duration(f.pick(3, 3, 10, 30)) * time.Second
	r.OneWay, r.Unevenness = f.pick(0.3, 1), f.pick(0.25, 0.5)
	r.FloodLoss, r.FloodReportLoss = f.pick(0.1, 0.3), f.pick(0, 0.3)
	for range 4 {
		first := f.IntN(quietSubregions)
		r.Squalls = append(r.Squalls, radiosim.Squall{
			At: f.moment(), For: f.between(20*time.Second, 10*time.Minute), First: first, Last: min(quietSubregions-1, first+f.IntN(3)),
			Loss: f.pick(0.2, 0.3, 0.5), ReportLoss: f.pick(0, 0.3, 0.5), Burst: f.between(3*time.Second, time.Minute),
		})
	}
}

// water gives the detector more to judge than a storm alone would.
func (f confounders) water() {
	f.Values.Seepage = []values.Surge{{Subregions: field.ListOf(f.IntN(quietSubregions)), Share: 0.1}}
	if f.IntN(4) == 0 {
		first := f.IntN(quietSubregions - 1)
		f.Values.Floods = []values.Surge{{
			Subregions: field.ListOf(first, first+1), At: f.moment(), For: 15 * time.Minute, Rise: 2 * time.Minute, Speed: 2, Share: f.pick(0.33, 0.66),
		}}
	}
}

func (f confounders) failures() {
	fault := func(what scenario.Action, role scenario.Role, among int, lasting time.Duration) *scenario.Fault {
		who := scenario.Target{Role: role, Index: f.IntN(among)}
		f.Faults = append(f.Faults, scenario.Fault{What: what, Who: who, At: f.moment(), For: lasting})
		return &f.Faults[len(f.Faults)-1]
	}
	sensors := quietSubregions * f.Layout.Sensors
	for range 20 {
		fault(scenario.Kill, scenario.Sensor, sensors, f.between(time.Second, time.Hour))
		fault(scenario.Restart, scenario.Sensor, sensors, 0)
		fault(scenario.Strand, scenario.Sensor, sensors, f.between(time.Second, 20*time.Minute))
	}
	fault(scenario.Kill, scenario.Subregion, quietSubregions, f.between(time.Minute, time.Hour)).Share = f.pick(0.3, 0.3, 0.6)
	for _, what := range []scenario.Action{scenario.Kill, scenario.Pause, scenario.Slow, scenario.Cut} {
		failed := fault(what, scenario.Storage, quietSubregions, f.between(time.Second, 3*time.Minute))
		if what == scenario.Cut {
			failed.From = []scenario.Links{scenario.AllLinks, scenario.ControlLinks, scenario.BackupLinks, scenario.RadioLink}[f.IntN(4)]
		}
	}
}
