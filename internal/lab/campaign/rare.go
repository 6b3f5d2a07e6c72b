package campaign

import (
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/world/field"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/values"
)

// manyRestarts starts one process so often, in one seed of eight, that its logs have more chains than
// a reply has room for. Another holder of those logs then restarts, and a replica may lose its disk.
func (d *dice) manyRestarts() {
	if d = d.own("restarts"); !d.oneIn(8) {
		return
	}
	who, at := pick(d, storage(d.focus), d.replicas()[0]), d.between(stormFrom, time.Minute)
	for range 18 + d.IntN(10) {
		d.add(scenario.Fault{What: scenario.Restart, Who: who, At: at})
		at += d.between(2*time.Second, 7*time.Second)
	}
	d.add(scenario.Fault{What: scenario.Restart, Who: storage(pick(d, d.plan.Holders(d.focus)...)), At: at})
	d.add(scenario.Fault{What: pick(d, scenario.Kill, scenario.Wipe), Who: d.replicas()[0], At: at + d.scaled(time.Millisecond, 20*time.Second), For: time.Second})
}

// stoppedClock has one process's clock stand still, in one seed of eight. In half of those the process does too, as on a suspended machine.
func (d *dice) stoppedClock() {
	if d = d.own("stopped clock"); !d.oneIn(8) {
		return
	}
	stop := scenario.Fault{What: scenario.SkewClock, Who: pick(d, storage(d.focus), d.replicas()[0]), At: d.between(stormFrom, stormUntil-2*time.Minute)}
	stop.Stop = d.scaled(time.Second, 90*time.Second)
	stop.For = stop.Stop + d.scaled(time.Second, time.Minute)
	d.add(stop)
	if d.oneIn(2) {
		d.add(scenario.Fault{What: scenario.Pause, Who: stop.Who, At: stop.At + time.Millisecond, For: stop.Stop})
	}
}

// slowBoot has every server start with the same slow clock, in one seed of sixteen, until their time source is put right.
func (d *dice) slowBoot() {
	if d = d.own("slow boot"); !d.oneIn(16) {
		return
	}
	out := scenario.Fault{What: scenario.PowerLoss, Who: scenario.Target{Role: scenario.Cluster}, At: d.between(time.Minute, stormUntil-2*time.Minute), For: 2 * time.Second}
	d.add(out)
	skew := scenario.Fault{What: scenario.SkewClock, At: out.At + time.Second, For: d.between(5*time.Second, 30*time.Second), Offset: -d.scaled(time.Minute, 365*24*time.Hour)}
	for n := range d.plan.Subregions() {
		skew.Who = storage(n)
		d.add(skew)
	}
	for c := range d.plan.Controls() {
		skew.Who = scenario.Target{Role: scenario.Control, Index: c}
		d.add(skew)
	}
}

// localWater adds, in one seed of five, a danger that only one rule can catch: a boil with a rule for 50 m, or a slow flood with one for a rise.
func (d *dice) localWater() {
	if d = d.own("local water"); !d.oneIn(5) {
		return
	}
	s, at := d.subregion(), d.between(stormFrom, stormUntil-3*time.Minute)
	only := api.Threshold{Above: new(100.0), Share: 0.3, Count: 5, Within: 50}
	if d.oneIn(3) {
		only = api.Threshold{Rise: new(3.0)}
		d.Values.Floods = append(d.Values.Floods, values.Surge{Subregions: field.ListOf(s), Share: 0.95, At: at, For: 3 * time.Minute, Rise: 2 * time.Minute})
	} else {
		km := (float64(s) + 0.2 + 0.6*d.Float64()) * d.Layout.Length / 1000
		d.Values.Boils = append(d.Values.Boils, values.Boil{KM: km, Width: 45, At: at, For: 3 * time.Minute})
	}
	if len(d.Danger) == 0 {
		d.Danger = []scenario.Rule{{Name: "only", Threshold: only}}
	}
}
