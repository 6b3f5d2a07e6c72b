package campaign

import (
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/scenario"
)

// growth has an operator change the plan during the storm, in one seed of six. Some of what is added then fails too.
func (d *dice) growth() {
	if d = d.own("growth"); !d.oneIn(6) && (!d.apart || !d.oneIn(4)) {
		return
	}
	plan, at := d.plan, d.between(stormFrom, stormUntil/2)
	if d.oneIn(2) {
		at = max(stormFrom, min(at, d.focusAt-d.scaled(time.Millisecond, 30*time.Second)))
	}
	for range pick(d, 1, 2, 2, 3) {
		c := scenario.Change{At: at}
		switch d.IntN(8) {
		case 0, 1, 2:
			c.Subregions = plan.Subregions() + pick(d, 1, 2, 3, 4)
			c.NewLevee = d.apart && c.Subregions >= plan.Subregions()+roster.ShortestLevee
		case 3, 4:
			c.Spares = plan.Spares + pick(d, 1, 3)
		case 5, 6:
			c.Replicas = pick(d, 1, 2, 3, 4)
		default:
			c.Retention, c.SealAfter = pick(d, 0, shortRetention), max(plan.SealAfter, 2*time.Minute)
		}
		next, err := plan.Amended(c.Amendment(plan, plan.Start.Add(at), d.Layout.Sensors))
		if err != nil || at > stormUntil-time.Minute {
			return
		}
		d.Changes = append(d.Changes, c)
		d.strikeAdded(plan, next, at)
		plan, at = next, at+plan.Period+d.scaled(time.Second, time.Minute)
	}
}

// strikeAdded draws what happens to the processes and spares that a change has added.
func (d *dice) strikeAdded(before, after *roster.Plan, signed time.Duration) {
	lasting := func(f scenario.Fault) {
		f.At = d.between(signed, stormUntil-time.Second)
		f.For = min(d.scaled(100*time.Millisecond, time.Minute), stormUntil-f.At)
		d.Faults = append(d.Faults, f)
	}
	if added := after.Subregions() - before.Subregions(); added > 0 && d.oneIn(2) {
		what := pick(d, scenario.Kill, scenario.Cut, scenario.Pause, scenario.PowerLoss, scenario.Wipe)
		if what == scenario.Wipe && added < 3 { // it shares logs with nodes that may be exposed
			what = scenario.Kill
		}
		lasting(scenario.Fault{What: what, Who: storage(before.Subregions() + d.IntN(added))})
	}
	if added := after.Shards() - before.Shards(); added > 0 && d.oneIn(2) {
		lasting(scenario.Fault{What: pick(d, scenario.Kill, scenario.Cut, scenario.Wipe), Who: scenario.Target{Role: scenario.Control, Index: after.ReplicasOf(after.Shards() - 1)[0]}})
	}
	if after.Spares > before.Spares {
		members := after.Members(d.focus)
		spare := scenario.Target{Role: scenario.Sensor, Index: int(members[len(members)-1])}
		d.Faults = append(d.Faults, scenario.Fault{What: pick(d, scenario.Enroll, scenario.Restart), Who: spare, At: d.between(signed, stormUntil)})
	}
}
