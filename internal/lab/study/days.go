package study

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

// The study of days follows every reading through an outage of hours or days, until its sensor has a receipt.
const (
	day = 24 * time.Hour
	// daysOutAt leaves time to learn the sensors' usual current.
	daysOutAt = 10 * time.Minute
	// An outage of over denseFor has small subregions, and a flood only around its ends.
	denseFor = 12 * time.Hour
	// drainFor is how much longer than the outage itself its backlog is waited for.
	drainFor = 3 * time.Hour
)

// LAN names no backhaul at all.
const LAN = "lan"

// DaysCase is a row of the study. In its faults, AT and FOR stand for the outage's start and length.
type DaysCase struct {
	Name, About string
	// Lengths are those that it is run for by default.
	Lengths []time.Duration
	// Of so many subregions, out are watched.
	subregions int
	out        roster.Span
	faults     []string
	// mishaps reboots every sensor twice in the outage, and wipes a storage node just before the repair.
	mishaps bool
	// endless runs end with the outage.
	endless bool
	set     []string
}

const (
	noPower   = "{what: power-loss, who: storage OUT, at: AT, for: FOR}"
	noLinks   = "{what: cut, from: backhaul, who: storage OUT, at: AT, for: FOR}"
	noControl = "{what: power-loss, who: control 0, at: AT, for: FOR}, {what: power-loss, who: control 1, at: AT, for: FOR}"
)

// DaysCases are the study's rows.
var DaysCases = func() []DaysCase {
	hours, week, middle := []time.Duration{time.Hour, denseFor}, []time.Duration{7 * day}, roster.Span{First: 1, Last: 3}
	one := func(s int) roster.Span { return roster.Span{First: s, Last: s} }
	return []DaysCase{
		{Name: "power", About: "three storage nodes of five lose their power", Lengths: hours, subregions: 5, out: middle, faults: []string{noPower}},
		{Name: "links", About: "they lose their backhaul", Lengths: hours, subregions: 5, out: middle, faults: []string{noLinks}},
		{Name: "power-week", About: "the last three of four lose their power, while sensors reboot and a disk is lost", Lengths: week, subregions: 4, out: middle, faults: []string{noPower}, mishaps: true},
		{Name: "links-week", About: "the same for links", Lengths: week, subregions: 4, out: middle, faults: []string{noLinks}, mishaps: true},
		{Name: "control-week", About: "the same for the whole control site", Lengths: week, subregions: 3, out: roster.Span{Last: 2}, faults: []string{noControl}, mishaps: true},
		{Name: "wide", About: "nine nodes of eleven lose their power", Lengths: []time.Duration{day}, subregions: 11, out: roster.Span{First: 1, Last: 9}, faults: []string{noPower}, endless: true},
		{Name: "sparse", About: "the last five of six do, with 10 sensors in 120 m", Lengths: []time.Duration{day}, subregions: 6, out: roster.Span{First: 1, Last: 5}, faults: []string{noPower}, endless: true,
			set: []string{"layout.sensors=10", "layout.length=120", "layout.width=40", "mobility.roam=85"}},
		{Name: "dead-end", About: "the first node is dead", Lengths: hours[:1], subregions: 4, out: one(0), faults: []string{noPower}, endless: true},
		{Name: "dead-one", About: "one inside the levee is", Lengths: hours[:1], subregions: 5, out: one(2), faults: []string{noPower}, endless: true},
		{Name: "dead-two", About: "two side by side are", Lengths: hours[:1], subregions: 6, out: roster.Span{First: 2, Last: 3}, faults: []string{noPower}, endless: true},
		{Name: "thin", About: "no fault, among sensors that hardly roam", Lengths: []time.Duration{day}, subregions: 4, out: roster.Span{Last: 3}, endless: true,
			set: []string{"layout.sensors=140", "layout.length=500", "mobility={min_speed: 2, max_speed: 5, roam: 10}", "radio.loss=0.15", "radio.fringe=0.4", "values.floods=[]"}},
	}
}()

// LongOutage is one run of the study and its outcome. Times count from the repair. Those that a case does not have are 0.
type LongOutage struct {
	Case     DaysCase   `json:"-"`
	Name     string     `json:"case"`
	Backhaul string     `json:"backhaul"`
	For      check.Took `json:"for"`
	Seed     uint64     `json:"seed"`
	// Set has further scenario settings, as KEY=VALUE.
	Set []string `json:"set,omitempty"`
	// Progress, if set, is told how the run stands after each hour, and at each step of the recovery.
	Progress func(string) `json:"-"`

	// Missing is the readings up to the repair that no query returns in the end. In a run that ends with the outage, it leaves out the last five minutes.
	Missing check.Ratio `json:"missing"`
	// MissingHalfway is how many the control center lacked halfway through the outage.
	MissingHalfway int `json:"missing_halfway"`
	// Prompt is the watched subregions' readings of the outage that were rows within five minutes.
	Prompt check.Ratio `json:"rows_within_5m"`
	// Available is when the watched subregions were answered for again, but for one that lost its disk.
	Available check.Took `json:"available"`
	// Complete and CompleteAll are when the outage's own window was, above the alarm limit and with no threshold.
	Complete    check.Took `json:"complete"`
	CompleteAll check.Took `json:"complete_all"`
	// Drained is when every reading up to the repair had its receipt.
	Drained check.Took `json:"drained"`
	// Inside and Draining are the p99 of the worst hour, from an alarming reading to the control center's news of it, which is what a stream is sent.
	Inside   check.Took `json:"surface_inside_p99"`
	Draining check.Took `json:"surface_draining_p99"`
	// Timely is the readings taken there meanwhile that were rows within the lag.
	Timely check.Ratio `json:"rows_within_lag_draining"`
	// BatteryDays is what the outage and the recovery cost the busiest sensor, in days of an average sensor's usual current.
	BatteryDays    float64 `json:"battery_days"`
	TransmitShare  float64 `json:"transmit_share"`
	Asks           Asks    `json:"asks"`
	BrokenPromises int     `json:"broken_promises"`
	Breaches       string  `json:"breaches,omitempty"`
}

// LongOutages is the study's runs.
type LongOutages []LongOutage

// Run fills in the outcomes.
func (all LongOutages) Run(ctx context.Context, workers int) error {
	return inParallel(ctx, all, workers, (*LongOutage).run)
}

func (o *LongOutage) repair() time.Duration { return daysOutAt + time.Duration(o.For) }

// wiped is the node that loses its disk, or -1.
func (o *LongOutage) wiped() int {
	if !o.Case.mishaps {
		return -1
	}
	return o.Case.subregions / 2
}

// Scenario returns what the run simulates.
func (o *LongOutage) Scenario() (*scenario.Scenario, error) {
	c, length := &o.Case, time.Duration(o.For)
	faults := slices.Clone(c.faults)
	if c.mishaps {
		for s := range c.subregions {
			for _, at := range []time.Duration{length / 3, length * 9 / 10} {
				faults = append(faults, fmt.Sprintf("{what: restart, who: subregion %d, share: 1, at: %v}", s, daysOutAt+at))
			}
		}
		faults = append(faults, fmt.Sprintf("{what: wipe, who: storage %d, at: %v, for: 1m}", o.wiped(), o.repair()-time.Minute))
	}
	floods := "{subregions: OUT, at: AT, rise: 30s, share: 0.33}"
	set := []string{fmt.Sprint("layout.subregions=", c.subregions), "queries.rate=0", "queries.watch=0", "queries.census=0"}
	if o.Backhaul != LAN {
		set = append(set, "backhaul="+o.Backhaul)
	}
	if length > denseFor {
		floods = fmt.Sprintf("{subregions: OUT, at: AT, for: 1h, rise: 30s, share: 0.33}, {subregions: OUT, at: %v, for: 2h, rise: 30s, share: 0.33}", o.repair()-time.Hour)
		set = append(set, "layout.sensors=30", "layout.length=100", "mobility.roam=30")
	}
	fill := strings.NewReplacer("OUT", fmt.Sprintf("%d-%d", c.out.First, c.out.Last), "AT", daysOutAt.String(), "FOR", length.String())
	set = append(set, fill.Replace("values.floods=["+floods+"]"), fill.Replace("faults=["+strings.Join(faults, ", ")+"]"))
	return scenario.Load("storm", scenario.Overrides{Seed: &o.Seed, Set: slices.Concat(set, c.set, o.Set)})
}

func (o *LongOutage) run(ctx context.Context) error {
	sc, err := o.Scenario()
	if err != nil {
		return err
	}
	o.Name, o.Asks = o.Case.Name, Asks{}
	w := newFollowing(o)
	w.Simulation, err = sim.New(sc, sim.Options{Truth: w, News: w.hear, Observation: o.Asks.observe, RememberAll: true})
	if err != nil {
		return err
	}
	defer w.Close()
	if err := w.runTo(ctx, daysOutAt); err != nil {
		return err
	}
	before := w.Drawn()
	if err := w.runTo(ctx, daysOutAt+time.Duration(o.For)/2); err != nil {
		return err
	}
	o.MissingHalfway = w.overdue()
	if err := w.runTo(ctx, o.repair()); err != nil {
		return err
	}
	counted := o.repair() - promptWithin
	if !o.Case.endless {
		counted = o.repair()
		if err := o.recover(ctx, w); err != nil {
			return err
		}
		o.BatteryDays = extraDays(before, w.Drawn(), w.Elapsed()-daysOutAt)
	}
	if o.Missing, err = w.unreturned(ctx, counted); err != nil {
		return err
	}
	o.Prompt, o.Timely = w.prompt, w.timely
	o.Inside, o.Draining = w.timesToSurface()
	r := w.Result()
	if o.TransmitShare, o.BrokenPromises = r.Busiest.TransmitShare, r.BrokenPromises; r.BrokenPromises > 0 {
		o.Breaches = r.Details()
	}
	return nil
}

// recover runs from the repair until all is well, or patience ends. Each time is right to a second, or a hundredth.
func (o *LongOutage) recover(ctx context.Context, w *following) error {
	watched := slices.DeleteFunc(api.Span(o.Case.out.First, o.Case.out.Last), func(s int) bool { return s == o.wiped() })
	milestones := []struct {
		name    string
		at      *check.Took
		reached func() bool
	}{
		{"available", &o.Available, func() bool {
			a, err := w.Ask(ctx, api.Query{Kind: "pressure", Above: new(alarmLimit), Subregions: watched, Last: time.Minute})
			return err == nil && !slices.ContainsFunc(a.Subregions, func(p api.Part) bool { return p.Label == api.Unavailable })
		}},
		{"complete above the alarm limit", &o.Complete, w.completion(ctx, new(alarmLimit))},
		{"complete", &o.CompleteAll, w.completion(ctx, nil)},
		{"drained", &o.Drained, func() bool { return w.unreceipted == 0 }},
	}
	for _, m := range milestones {
		*m.at = check.Took(check.Infinite)
	}
	for left := true; left && w.Elapsed() < o.repair()+time.Duration(o.For)+drainFor; {
		if err := w.runTo(ctx, w.Elapsed()+max(time.Second, (w.Elapsed()-o.repair())/100)); err != nil {
			return err
		}
		left = false
		for _, m := range milestones {
			if *m.at == check.Took(check.Infinite) && m.reached() {
				*m.at = check.Took(w.Elapsed() - o.repair())
				w.progress(fmt.Sprintf("%s %s after the repair", m.name, roughly(*m.at)))
			}
			left = left || *m.at == check.Took(check.Infinite)
		}
	}
	return w.runTo(ctx, max(w.Elapsed()+w.Plan.Lag, o.repair()+watchFor))
}

// extraDays compares the most that a sensor has drawn in some time with what the average one drew before the outage.
func extraDays(before, after map[roster.SensorID]float64, during time.Duration) float64 {
	var usual, most float64
	for _, id := range slices.Sorted(maps.Keys(before)) {
		usual, most = usual+before[id]/float64(len(before))/daysOutAt.Seconds(), max(most, after[id]-before[id])
	}
	return (most/usual - during.Seconds()) / day.Seconds()
}

// Broken reports whether any run broke a promise, or lost a reading.
func (all LongOutages) Broken() bool {
	return slices.ContainsFunc(all, func(o LongOutage) bool { return o.BrokenPromises > 0 || !o.Case.endless && o.Missing.Count > 0 })
}

// String returns a Markdown table.
func (all LongOutages) String() string {
	var b strings.Builder
	b.WriteString("| Case | Backhaul | For | Seed | Readings missing (halfway) | Rows in 5 min | Available | Complete above 80 kPa | With no threshold | Drained " +
		"| Time to surface inside | While draining | Rows within lag then | Battery days | Transmit time | Alarms (times asked) | Broken promises |\n|---|---|" + strings.Repeat("--:|", 13) + "---|--:|\n")
	for _, o := range all {
		share := func(t check.Took) string {
			if t == 0 || t == check.Took(check.Infinite) {
				return roughly(t)
			}
			return fmt.Sprintf("%s (%.2g)", roughly(t), float64(t)/float64(o.For))
		}
		timely := ""
		if o.Timely.Of > 0 {
			timely = fmt.Sprintf("%.2f%%", 100*o.Timely.Value())
		}
		fmt.Fprintf(&b, "| %s | %s | %s | %d | %d of %d (%d) | %.1f%% | %s | %s | %s | %s | %s | %s | %s | %.1f | %.2f%% | %v | %d |\n", o.Name, o.Backhaul, roughly(o.For), o.Seed,
			o.Missing.Count, o.Missing.Of, o.MissingHalfway, 100*o.Prompt.Value(), share(o.Available), share(o.Complete), share(o.CompleteAll), share(o.Drained),
			roughly(o.Inside), roughly(o.Draining), timely, o.BatteryDays, 100*o.TransmitShare, o.Asks, o.BrokenPromises)
	}
	for _, o := range all {
		b.WriteString(o.Breaches)
	}
	return b.String()
}

func roughly(t check.Took) string {
	switch d := time.Duration(t); {
	case d == 0:
		return ""
	case d == check.Infinite, d < 2*time.Minute:
		return t.String()
	case d < 2*time.Hour:
		return fmt.Sprintf("%.1f min", d.Minutes())
	default:
		return fmt.Sprintf("%.1f h", d.Hours())
	}
}
