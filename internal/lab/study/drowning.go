package study

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/backhaul"
	"example.com/levee/internal/world/chance"
	"example.com/levee/internal/world/field"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/values"
)

// The study of drowning kills some of a subregion's sensors, or none, while the paths to
// storage are clear, full or out. It times the silence alarms, and counts those with nobody dead.
const (
	drowningOutAt, drowningOutFor = 3 * time.Minute, 8 * time.Minute
	drowningRun                   = 20 * time.Minute
)

// A setting says whether there is a deep flood, and what is out.
type setting struct {
	name  string
	flood bool
	// out is the fault of the subregion's node, if any. If wide is set, two more on each side share it.
	out  scenario.Fault
	wide bool
}

var (
	powerLoss = scenario.Fault{What: scenario.PowerLoss, At: drowningOutAt, For: drowningOutFor}
	lostTower = scenario.Fault{What: scenario.Cut, From: scenario.BackhaulLinks, At: drowningOutAt, For: drowningOutFor}
)

var drowningSettings = []setting{
	{name: "storm"}, {name: "deep flood", flood: true}, {name: "outage", out: powerLoss}, {name: "outage in a flood", flood: true, out: powerLoss},
	{name: "lost tower", out: lostTower, wide: true}, {name: "power cut in a flood", flood: true, out: powerLoss, wide: true},
}

// A loss is the sensors that drown: a share of them, or all in a length of so many metres.
type loss struct {
	name          string
	share, metres float64
}

var drownedSensors = []loss{{name: "nobody"}, {name: "30 m", metres: 30}, {name: "80 m", metres: 80}, {name: "150 m", metres: 150},
	{name: "a third", share: 1.0 / 3}, {name: "half", share: 0.5}, {name: "nine tenths", share: 0.9}}

// Drowning is one run of the study and its outcome.
type Drowning struct {
	Setting string `json:"setting"`
	Loss    string `json:"loss"`
	Seed    uint64 `json:"seed"`
	// Alarm is how long after the drowning a silence alarm asked about their subregion, and Sure how long until one said that sensors had stopped.
	Alarm check.Took `json:"alarm"`
	Sure  check.Took `json:"sure"`
	// Needless says that one opened while every sensor lived, and False that it said that they had stopped.
	Needless       bool `json:"needless"`
	False          bool `json:"false"`
	BrokenPromises int  `json:"broken_promises"`

	setting setting
	loss    loss
	// struck is the subregion in which they drown.
	struck api.KMRange
}

// Drownings is the study's runs.
type Drownings []Drowning

// NewDrownings returns a run of each case whose name contains some text, for each of some seeds.
func NewDrownings(firstSeed uint64, seeds int, only string) (all Drownings) {
	for _, s := range drowningSettings {
		for _, l := range drownedSensors {
			for i := 0; i < seeds && strings.Contains(s.name+", "+l.name, only); i++ {
				all = append(all, Drowning{Setting: s.name, Loss: l.name, Seed: firstSeed + uint64(i), setting: s, loss: l})
			}
		}
	}
	return all
}

// Run fills in the outcomes.
func (all Drownings) Run(ctx context.Context, workers int) error {
	return inParallel(ctx, all, workers, (*Drowning).run)
}

// scenario draws the layout and the weather, and also returns when the sensors drown.
func (o *Drowning) scenario() (*scenario.Scenario, time.Duration, error) {
	subregions, flooded := floodSubregions, field.ListOf(0, 1, 2)
	if o.setting.wide {
		subregions, flooded = 7, field.ListOf(1, 2, 3, 4, 5)
	}
	sc, err := scenario.Load("storm", scenario.Overrides{Subregions: subregions, Seed: &o.Seed,
		Set: []string{"queries.rate=0", "queries.census=0", "queries.watch=0", "replicas=1"}})
	if err != nil {
		return nil, 0, err
	}
	f := confounders{rand.New(rand.NewPCG(o.Seed, uint64(chance.From(o.Seed, o.Setting+o.Loss)))), sc}
	f.Layout.Length = f.pick(500, 500, 1000)
	f.Mobility.MinSpeed = f.pick(0, 0.1, 0.5, 0.5, 2)
	f.Mobility.MaxSpeed = min(5, 3*f.Mobility.MinSpeed)
	f.Radio.Loss = f.pick(0.05, 0.12, 0.15)
	f.Deployment.Backhaul.Link = backhaul.Named[[]string{"LAN", "storm-cellular", "satellite"}[f.IntN(3)]]
	if o.setting.flood {
		f.Values.Floods = []values.Surge{{Subregions: flooded, At: time.Minute, Rise: 30 * time.Second, Share: f.pick(0.5, 0.8, 0.95)}}
		f.Radio.FloodLoss = f.pick(0, 0, 0.2)
	}
	struck, at := f.IntN(2), f.between(drowningOutAt, drowningOutAt+drowningOutFor/2)
	out := o.setting.out
	if out.Who = (scenario.Target{Role: scenario.Storage, Index: struck}); o.setting.wide {
		struck += 2
		out.Who.Index, out.Who.More = 1, 4
	}
	if out.What != "" {
		f.Faults = append(f.Faults, out)
	}
	o.struck = api.KMRange{From: float64(struck) * f.Layout.Length / 1000, To: float64(struck+1) * f.Layout.Length / 1000}
	victims, err := o.loss.victims(f, struck, at)
	for _, id := range victims {
		f.Faults = append(f.Faults, scenario.Fault{What: scenario.Kill, Who: scenario.Target{Role: scenario.Sensor, Index: int(id)}, At: at})
	}
	if len(victims) == 0 {
		at = drowningRun
	}
	return sc, at, cmp.Or(err, sc.Check())
}

// victims draws them from the sensors that are in subregion s at a time.
func (l loss) victims(f confounders, s int, at time.Duration) (victims []roster.SensorID, err error) {
	plan, err := f.Plan(sim.Start)
	if err != nil {
		return nil, err
	}
	where, err := f.Field(plan)
	if err != nil {
		return nil, err
	}
	west := float64(s)*plan.Length + f.Float64()*(plan.Length-l.metres)
	for home := range plan.Around(s).All {
		for _, id := range plan.Members(home)[:plan.Sensors[home]] {
			x := where.Locate(id, sim.Start.Add(at)).X
			if plan.SubregionAt(x) == s && (f.Float64() < l.share || west <= x && x < west+l.metres) {
				victims = append(victims, id)
			}
		}
	}
	return victims, nil
}

func (o *Drowning) run(ctx context.Context) error {
	sc, drowned, err := o.scenario()
	if err != nil {
		return err
	}
	s, err := sim.New(sc, sim.Options{})
	if err != nil {
		return err
	}
	defer s.Close()
	o.Alarm, o.Sure = check.Took(check.Infinite), check.Took(check.Infinite)
	for at := time.Minute; at <= drowningRun && o.Sure == check.Took(check.Infinite); at += sightEvery {
		if err := s.RunUntil(ctx, at); err != nil {
			return err
		}
		seen, _ := s.Observe(0)
		for _, a := range seen.Alarms {
			if a.Kind == api.Silence {
				o.see(&a, sim.Start.Add(drowned), at-drowned)
			}
			// Only what is new then asks at the next look.
			if a.Kind == api.Silence && a.Acknowledged == nil {
				s.ActOnAlarm(a.ID, api.VerbAck)
			}
		}
	}
	o.BrokenPromises = s.Result().BrokenPromises
	return nil
}

// see takes a silence alarm as it stands so long after the drowning.
func (o *Drowning) see(a *api.Alarm, drowned roster.Time, after time.Duration) {
	// A sensor that dies has yet to miss its second slot a period later.
	const soonest = 30 * time.Second
	sure := check.SaysStopped(a)
	switch {
	case after < soonest:
		o.Needless, o.False = true, o.False || sure
	case a.Closed != nil || a.Raised < drowned.Add(soonest).Stamp():
	case sure:
		o.Alarm, o.Sure = min(o.Alarm, check.Took(after)), check.Took(after)
	case slices.ContainsFunc(a.Cells, func(c api.CellRun) bool { return c.Asks && c.KM.From < o.struck.To && o.struck.From < c.KM.To }):
		o.Alarm = min(o.Alarm, check.Took(after))
	}
}

// Broken reports whether any run broke a promise.
func (all Drownings) Broken() bool {
	return slices.ContainsFunc(all, func(o Drowning) bool { return o.BrokenPromises > 0 })
}

// String returns a Markdown table.
func (all Drownings) String() string {
	var b strings.Builder
	b.WriteString("| Setting | Drowned | Runs | Alarmed with nobody dead | … and said that they had stopped | Alarm after: median | slowest | Says that they have stopped: median | slowest | Broken promises |\n|---|---|--:|--:|--:|--:|--:|--:|--:|--:|\n")
	for len(all) > 0 {
		var alarm, sure check.Spread
		var runs, needless, wrong, broken int
		first := all[0]
		for ; len(all) > 0 && all[0].Setting == first.Setting && all[0].Loss == first.Loss; all = all[1:] {
			o := &all[0]
			runs, broken = runs+1, broken+o.BrokenPromises
			if o.Needless {
				needless++
			}
			if o.False {
				wrong++
			}
			alarm.Add(time.Duration(o.Alarm))
			sure.Add(time.Duration(o.Sure))
		}
		fmt.Fprintf(&b, "| %s | %s | %d | %d | %d | %v | %v | %v | %v | %d |\n", first.Setting, first.Loss, runs, needless, wrong,
			check.Took(alarm.Quantile(0.5)), check.Took(alarm.Quantile(1)), check.Took(sure.Quantile(0.5)), check.Took(sure.Quantile(1)), broken)
	}
	return b.String()
}
