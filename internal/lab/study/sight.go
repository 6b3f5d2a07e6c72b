package study

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/attack"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/truth"
)

// The study of sight takes out every storage node between two that keep their links, floods
// all that lies between, and times what comes out along the levee.
const (
	sightOutAt = 75 * time.Second
	// It waits for each reading for sightPatience.
	sightPatience = 200 * time.Second
	sightEvery    = 2 * time.Second
)

// sightDepths are the upper ends of the table's rows, in subregions from a connected node.
var sightDepths = []int{5, 20, 30, roster.MaxSubregions}

// SightMix is the fault that cuts off one node and switches off the next, by turns.
const SightMix scenario.Action = "mix"

// Sight is one run of the study and its outcome.
type Sight struct {
	// Apart is the subregions from one connected node to the next. With OneEnd the levee ends before the second.
	Apart    int             `json:"apart"`
	OneEnd   bool            `json:"one_end"`
	Backhaul string          `json:"backhaul"`
	What     scenario.Action `json:"what"`
	// Share is how many of the pressure readings are alarming. Attack, if set, is at work in every fifth subregion.
	Share  float64     `json:"share"`
	Attack attack.Kind `json:"attack,omitempty"`
	Seed   uint64      `json:"seed"`
	// For is how much of the outage is timed, from its start.
	For time.Duration `json:"for"`
	// Set has further scenario settings, as KEY=VALUE.
	Set []string `json:"set,omitempty"`

	Depths         []Depth `json:"depths"`
	TransmitShare  float64 `json:"transmit_share"`
	BrokenPromises int     `json:"broken_promises"`
	// Breaches says what was broken, if anything was.
	Breaches string `json:"breaches,omitempty"`
}

// Depth is the outcome for the subregions From to To away from the nearest connected node.
type Depth struct {
	From int `json:"from"`
	To   int `json:"to"`
	// Surface is the alarming readings' time to surface. Danger is each subregion's wait for an alarm, once a rule was met.
	Surface check.Spread `json:"surface"`
	Danger  check.Spread `json:"danger"`
	// Seen is the share of those readings that surfaced.
	Seen check.Ratio `json:"seen"`
}

// Sights is the study's runs.
type Sights []Sight

// Run fills in the outcomes.
func (all Sights) Run(ctx context.Context, workers int) error {
	return inParallel(ctx, all, workers, (*Sight).run)
}

func (o *Sight) scenario() (*scenario.Scenario, error) {
	last, subregions := o.Apart-1, o.Apart+1
	if o.OneEnd {
		subregions--
	}
	var faults []string
	for s := 1; s <= last; s++ {
		what := fmt.Sprintf("%s, from: backhaul", scenario.Cut)
		if o.What == scenario.PowerLoss || o.What == SightMix && s%2 == 0 {
			what = string(scenario.PowerLoss)
		}
		faults = append(faults, fmt.Sprintf("{what: %s, who: storage %d, at: %v}", what, s, sightOutAt))
	}
	var attackers []string
	for s := 1; s <= last && o.Attack != ""; s += 5 {
		attackers = append(attackers, fmt.Sprintf("{kind: %s, subregions: %d, at: %v}", o.Attack, s, sightOutAt))
	}
	return scenario.Load("tower-down", scenario.Overrides{Seed: &o.Seed, Set: append([]string{
		fmt.Sprint("layout.subregions=", subregions), "backhaul=" + o.Backhaul, "queries.rate=0", "queries.watch=0", "queries.census=0",
		fmt.Sprintf("values.floods=[{subregions: 1-%d, at: %v, rise: 30s, share: %v}]", last, sightOutAt, o.Share),
		"faults=[" + strings.Join(faults, ", ") + "]", "attackers=[" + strings.Join(attackers, ", ") + "]",
	}, o.Set...)})
}

// sighting is what a run's watcher has seen, and what there was to see.
type sighting struct {
	produced []truth.Event
	shown    map[[2]int64]roster.Time
	alarmed  map[int]roster.Time
}

// Record implements truth.Sink.
func (w *sighting) Record(e truth.Event) {
	if e.Event == truth.Produced && e.Kind == roster.Pressure.String() {
		w.produced = append(w.produced, e)
	}
}

func (w *sighting) see(x *loadgen.Exchange) {
	if x.Answer == nil {
		return
	}
	show := func(sensor int, taken api.Time) {
		key := [2]int64{int64(sensor), int64(taken)}
		w.shown[key] = cmp.Or(w.shown[key], x.Received)
	}
	for _, r := range x.Answer.Readings {
		show(r.Sensor, r.Time)
	}
	for _, p := range x.Answer.Pending {
		show(p.Sensor, p.Time)
	}
	for _, g := range x.Answer.Gaps {
		if g.Band != nil {
			show(g.Sensor, g.From)
		}
	}
}

func (o *Sight) run(ctx context.Context) error {
	sc, err := o.scenario()
	if err != nil {
		return err
	}
	w := &sighting{shown: map[[2]int64]roster.Time{}, alarmed: map[int]roster.Time{}}
	s, err := sim.New(sc, sim.Options{Truth: w, Exchange: w.see, RememberAll: true})
	if err != nil {
		return err
	}
	defer s.Close()
	for at := sightOutAt; at <= sightOutAt+o.For+sightPatience; at += sightEvery {
		if err := s.RunUntil(ctx, at); err != nil {
			return err
		}
		s.Send(api.Query{Kind: "pressure", Above: new(loadgen.AlarmLimit), Last: sightPatience})
		seen, _ := s.Observe(0)
		for _, a := range seen.Alarms {
			for _, subregion := range a.Affected {
				if a.Kind == api.Danger {
					w.alarmed[subregion] = cmp.Or(w.alarmed[subregion], s.Now())
				}
			}
		}
	}
	r := s.Result()
	o.TransmitShare, o.BrokenPromises = r.Busiest.TransmitShare, r.BrokenPromises
	if r.BrokenPromises > 0 {
		o.Breaches = r.Details()
	}
	return o.measure(s.Plan, w)
}

// depthOf returns the row of a subregion whose node is out.
func (o *Sight) depthOf(s int) *Depth {
	away := s
	if !o.OneEnd {
		away = min(s, o.Apart-s)
	}
	row, _ := slices.BinarySearch(sightDepths, away)
	for len(o.Depths) <= row {
		o.Depths = append(o.Depths, Depth{From: away})
	}
	d := &o.Depths[row]
	d.To = max(d.To, away)
	return d
}

func (o *Sight) measure(plan *roster.Plan, w *sighting) error {
	rules, err := danger.NewBook(plan, plan.Danger)
	if err != nil {
		return err
	}
	since := func(from, to roster.Time) time.Duration {
		if to == 0 {
			return check.Infinite
		}
		return to.Sub(from)
	}
	from := sim.Start.Add(sightOutAt)
	to := from.Add(o.For)
	for s := 1; s < o.Apart; s++ {
		var readings []danger.Reading
		depth := o.depthOf(s)
		for _, e := range w.produced {
			taken, value := roster.TimeOf(e.Time.UTC()), roster.ValueOf(e.Value)
			if e.Subregion != s {
				continue
			}
			readings = append(readings, danger.Reading{Taken: taken, Value: roster.Range{Min: value, Max: value}, X: plan.Cell(s, e.KM), Placed: true})
			if shown := w.shown[[2]int64{int64(e.Sensor), int64(e.Time)}]; e.Value > loadgen.AlarmLimit && from < taken && taken <= to {
				depth.Surface.Add(since(taken, shown))
				depth.Seen.Of++
				if shown != 0 {
					depth.Seen.Count++
				}
			}
		}
		met := roster.Never
		for _, r := range rules.In(s) {
			if spells, _ := r.Spells(danger.Past{Ends: danger.Span{From: from, To: to}, Readings: readings, Beside: danger.Alone, Scale: r.ScaleOf(plan, nil)}); len(spells) > 0 {
				met = min(met, spells[0].First)
			}
		}
		if met != roster.Never {
			depth.Danger.Add(since(met, w.alarmed[s]))
		}
	}
	return nil
}

// Broken reports whether any run broke a promise.
func (all Sights) Broken() bool {
	return slices.ContainsFunc(all, func(o Sight) bool { return o.BrokenPromises > 0 })
}

// String returns a Markdown table.
func (all Sights) String() string {
	var b strings.Builder
	b.WriteString("| Links apart | Backhaul | Fault | Subregions from a link | Seen | Time to surface, p50 | p99 | Danger alarm, slowest | Transmit time | Broken promises |\n|--:|---|---|--:|--:|--:|--:|--:|--:|--:|\n")
	for _, o := range all {
		for _, d := range o.Depths {
			fmt.Fprintf(&b, "| %d | %s | %s | %d to %d | %.1f%% | %v | %v | %v | %.2f%% | %d |\n", o.Apart, o.Backhaul, o.What, d.From, d.To, 100*d.Seen.Value(),
				check.Took(d.Surface.Quantile(0.5)), check.Took(d.Surface.Quantile(0.99)), check.Took(d.Danger.Quantile(1)), 100*o.TransmitShare, o.BrokenPromises)
		}
	}
	for _, o := range all {
		b.WriteString(o.Breaches)
	}
	return b.String()
}
