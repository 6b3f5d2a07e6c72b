package campaign

import (
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/world/field"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/values"
)

// manyReplicas gives one network in ten up to as many replicas as there can be.
func (d *dice) manyReplicas() {
	if d = d.own("replicas"); !d.oneIn(10) {
		return
	}
	d.Deployment.Replicas = pick(d, 3, 4, 8)
	// Two shards have a border, and more of them would only slow the run.
	d.Deployment.ShardSize = max(d.Deployment.ShardSize, (d.Layout.Subregions+1)/2)
}

// unseatings are the faults that make another process take the lead.
var unseatings = []scenario.Action{scenario.Kill, scenario.Pause, scenario.Cut}

// changesOfLeader strikes whichever replica leads the focus, again and again, in one of four networks that have several.
// A flood keeps batches and their shares on their way meanwhile, and the trial adds the queries.
func (d *dice) changesOfLeader() {
	if d = d.own("leaders"); d.plan.Replicas == 1 || !d.oneIn(4) {
		return
	}
	from := min(d.focusAt, stormUntil-2*time.Minute)
	at, leader := from+10*time.Second, 0
	for strikes := 6 + d.IntN(12); strikes > 0 && at < stormUntil-15*time.Second; strikes-- {
		f := scenario.Fault{
			What: pick(d, unseatings...), Who: scenario.Target{Role: scenario.Control, Index: d.plan.ShardOf(d.focus)*d.plan.Replicas + leader},
			At: at, For: d.scaled(200*time.Millisecond, 8*time.Second),
		}
		if f.What == scenario.Cut {
			f.Direction = pick(d, scenario.Both, scenario.Inbound, scenario.Outbound)
		}
		d.add(f)
		// The first of the others takes over, and keeps the lead when this one is back. Now and then it is struck as it does so.
		if d.oneIn(4) {
			at += d.scaled(20*time.Millisecond, time.Second)
		} else {
			at += f.For + d.between(2*time.Second, 6*time.Second)
		}
		leader = 1 - leader
	}
	lasts := min(at, stormUntil) - from
	near := field.ListOf(api.Span(d.focus, min(d.focus+1, d.Layout.Subregions-1))...)
	d.Values.Floods = append(d.Values.Floods, values.Surge{Subregions: near, Share: 0.33, At: from, For: lasts})
	if d.oneIn(2) {
		a := scenario.Attacker{Subregions: field.ListOf(d.focus), At: from, For: lasts}
		a.Kind, a.Share = d.storageAttack(a.At), pick(d, 1, 0.5)
		d.Attackers = append(d.Attackers, a)
		d.reimage(a)
	}
}
