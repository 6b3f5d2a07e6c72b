package campaign

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/chance"
	"example.com/levee/internal/world/field"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/values"
)

// These draws have dice of their own, so that they take nothing from what a seed gives otherwise.

func (d dice) own(name string) *dice {
	d.Rand = rand.New(rand.NewPCG(d.Seed, uint64(chance.From(d.Seed, name))))
	return &d
}

// unevenLayout makes some levees sparse, and gives others one subregion that is far smaller than the rest.
func (d *dice) unevenLayout() {
	d, l := d.own("layout"), &d.Layout
	switch d.IntN(8) {
	case 0:
		l.Sensors = int(l.Length * pick(d, 0.1, 0.15))
	case 1:
		// It is short, so that so few sensors still reach their storage node.
		small := field.ListOf(d.IntN(l.Subregions))
		l.Length, l.Sensors, l.Uneven, d.Mobility.Roam = 100, pick(d, 80, 120), 0, pick(d, 1.0, 10)
		l.Sizes = []scenario.Size{{Subregions: small, Sensors: pick(d, 6, 12, 16)}}
		d.Values.Floods = append(d.Values.Floods, values.Surge{Subregions: small, Share: pick(d, 0.6, 0.8), At: stormFrom, For: stormUntil - stormFrom})
	}
}

// checkDefaultRules demands that a third of any subregion's readings can meet the default rules that
// judge it as a whole. The checker takes the rules as they are given, and a flood seldom shows that
// one is out of reach, since wet weather or a neighbour raises some alarm there anyway.
func (t *trial) checkDefaultRules(sc *scenario.Scenario) {
	if len(sc.Danger) > 0 {
		return
	}
	o, _ := t.Observe(0) // checkNodes reports a replica that cannot be asked
	for s := range t.Plan.Subregions() {
		// Of each name, the last that covers the subregion is in force.
		replaced := map[string]bool{}
		for _, r := range slices.Backward(o.Rules) {
			if where, _ := api.ParseSubregions(r.Subregions); replaced[r.Name] || r.Subregions != "" && !slices.Contains(where, s) {
				continue
			}
			replaced[r.Name] = true
			kind, _ := roster.ParseKind(r.Kind)
			usual := t.Plan.SensorsOf(s, kind) * int(time.Duration(r.Over)/t.Plan.Period)
			if name, _, _ := strings.Cut(r.Name, " "); (name == "widespread" || name == "severe") && 3*r.Count > usual {
				t.breach(RulesAreInReach, "the rule %q needs %d of subregion %d's %d readings", r.Name, r.Count, s, usual)
			}
		}
	}
}

// creepingClock has a control process's clock move by steps too small to be jumps. It
// either creeps away and is set right, or is set wrong and slewed right.
func (d *dice) creepingClock() {
	if d = d.own("creep"); !d.oneIn(6) {
		return
	}
	who := scenario.Target{Role: scenario.Control, Index: d.IntN(d.plan.Controls())}
	at, steps, step := d.between(stormFrom, stormUntil/3), 20+d.IntN(80), pick[time.Duration](d, -1, 1, 1)*400*time.Millisecond
	every, offset := 1500*time.Millisecond, time.Duration(0)
	if d.oneIn(2) {
		// An operator in a hurry slews at twice the clock's own rate.
		step, every = 4*step, 800*time.Millisecond
		offset = -time.Duration(steps+1) * step
	}
	for range steps {
		offset += step
		d.Faults = append(d.Faults, scenario.Fault{What: scenario.SkewClock, Who: who, At: at, Offset: offset})
		at += every
	}
	d.Faults[len(d.Faults)-1].For = every // its repair ends them all
}

// blackout has a flood rise and drain while no control process can see it.
func (d *dice) blackout() {
	if d = d.own("blackout"); !d.oneIn(8) {
		return
	}
	at, what := d.between(stormFrom, 2*stormFrom), pick(d, scenario.Cut, scenario.Kill, scenario.Pause)
	for c := range d.plan.Controls() {
		d.Faults = append(d.Faults, scenario.Fault{What: what, Who: scenario.Target{Role: scenario.Control, Index: c}, At: at, For: stormUntil - at})
	}
	d.Values.Floods = append(d.Values.Floods, values.Surge{Subregions: field.ListOf(d.subregion()), Share: pick(d, 0.5, 0.8), At: at + 10*time.Second, For: time.Minute})
}
