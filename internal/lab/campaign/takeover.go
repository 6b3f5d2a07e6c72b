package campaign

import (
	"cmp"
	"context"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/world/field"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/values"
)

// A takeover is a seed's third scenario: its network with standbys, in which a shard loses its replicas or only seems to.
// Half of them have the seed's other faults and attackers too. The others have none, and so can be held to times.

// The rules that a takeover adds.
const (
	StandbyTakesOver check.Rule = "a standby answers for its shard soon after the replicas are lost"
	StandbysSleepOn  check.Rule = "no standby wakes while a replica reaches its storage"
	StandbysRest     check.Rule = "recovery: every standby is asleep again"
)

const (
	// One seed in takeoverEvery has its takeover run unasked.
	takeoverEvery = 25
	// A network that first runs for skippingAge has logs whose beginnings a standby skips.
	skippingAge = 16 * time.Minute
	// takeoverWithin is the time allowed on a LAN. These networks are so small that it does for any link.
	takeoverWithin = time.Minute
)

// DrawTakeover returns a seed's takeover.
func DrawTakeover(seed uint64) (*scenario.Scenario, error) {
	d := newDice(seed, "takeover")
	d.Deployment.Standby = new(true)
	if err := d.drawAll(); err != nil {
		return nil, err
	}
	if d = d.own("loss"); d.oneIn(2) {
		d.Faults, d.Attackers, d.Changes, d.Queries.MaxWindow = nil, nil, nil, end
	}
	at := d.between(40*time.Second, 2*time.Minute)
	pick(d, losses...)(d, at)
	d.Values.Floods = append(d.Values.Floods, values.Surge{Subregions: field.ListOf(d.focus), Share: 0.8, At: at - 10*time.Second, For: 90 * time.Second})
	if d.plan.Enrolled() < 300 && !d.oneIn(3) {
		d.age(skippingAge)
	}
	return d.Scenario, d.Check()
}

// losses each strike the focus's shard from a time on.
var losses = []func(d *dice, at time.Duration){
	func(d *dice, at time.Duration) {
		d.loseShard(d.plan.ShardOf(d.focus), at, scenario.Kill, scenario.PowerLoss, scenario.Pause)
	},
	func(d *dice, at time.Duration) { d.loseShard(d.plan.ShardOf(d.focus), at, scenario.Wipe) },
	func(d *dice, at time.Duration) {
		d.loseShard(d.plan.ShardOf(d.focus), at, scenario.Rollback, scenario.Wipe, scenario.Kill)
	},
	func(d *dice, at time.Duration) { d.loseShard(d.plan.ShardOf(d.focus), at, scenario.Cut) }, // the replicas live on
	(*dice).loseTwoShards,
	(*dice).loseFillingStandby,
	(*dice).loseSite,
}

// loseShard takes each of a shard's replicas away in one of some ways, and brings them back at different times.
func (d *dice) loseShard(shard int, at time.Duration, ways ...scenario.Action) {
	for _, c := range d.plan.ReplicasOf(shard) {
		f := scenario.Fault{What: pick(d, ways...), Who: scenario.Target{Role: scenario.Control, Index: c}, At: at + d.scaled(time.Millisecond, 5*time.Second)}
		switch f.For = d.between(takeoverWithin+10*time.Second, stormUntil-at); f.What {
		case scenario.Rollback:
			f.Age = d.between(time.Second, at)
		case scenario.Cut:
			f.From = pick(d, scenario.AllLinks, scenario.BackhaulLinks)
		}
		d.add(f)
	}
}

func (d *dice) loseTwoShards(at time.Duration) {
	shards := []int{d.plan.ShardOf(d.focus), (d.plan.ShardOf(d.focus) + 1) % d.plan.Shards()}
	for _, shard := range slices.Compact(shards) {
		d.loseShard(shard, at, scenario.Kill, scenario.Wipe)
	}
}

// loseFillingStandby strikes the standby as it reads the recent past, or the rest.
func (d *dice) loseFillingStandby(at time.Duration) {
	shard := d.plan.ShardOf(d.focus)
	d.loseShard(shard, at, scenario.Kill, scenario.Wipe)
	standby, _ := d.plan.StandbyOf(shard)
	for range 1 + d.IntN(2) {
		d.add(scenario.Fault{What: pick(d, scenario.Kill, scenario.PowerLoss, scenario.Wipe), Who: scenario.Target{Role: scenario.Control, Index: standby},
			At: at + pick(d, 9*time.Second, 99*time.Second) + d.between(0, 6*time.Second), For: d.scaled(100*time.Millisecond, 20*time.Second)})
	}
}

func (d *dice) loseSite(at time.Duration) {
	d.add(scenario.Fault{What: pick(d, scenario.Kill, scenario.PowerLoss, scenario.Cut, scenario.Pause), Who: scenario.Target{Role: scenario.Site, Index: d.IntN(d.plan.Replicas)},
		At: at, For: d.between(time.Minute, stormUntil-at)})
}

// onlyLoses returns the shards whose replicas a scenario takes away and when it has, if that is all which befalls it.
func (t *trial) onlyLoses(sc *scenario.Scenario) (shards []int, at time.Duration) {
	struck := map[int]int{}
	for _, f := range sc.Faults {
		if f.Who.Role != scenario.Control || t.Plan.IsStandby(f.Who.Index) || f.For < takeoverWithin+5*time.Second || f.At-sc.Faults[0].At > 5*time.Second {
			return nil, 0
		}
		shard := t.Plan.Serves(f.Who.Index)
		if struck[shard]++; struck[shard] == t.Plan.Replicas {
			shards = append(shards, shard)
		}
		at = max(at, f.At)
	}
	if !t.Plan.Standby || len(sc.Attackers)+len(sc.Changes) > 0 {
		return nil, 0
	}
	return shards, at
}

// watchTakeover runs until a takeover is due, if that is before a given time, and wants most of each lost shard answered for by then.
// A narrow or lossy link can cost any replica a subregion.
func (t *trial) watchTakeover(ctx context.Context, sc *scenario.Scenario, before time.Duration) error {
	shards, lostAt := t.onlyLoses(sc)
	if shards == nil || t.Elapsed() < lostAt || t.Elapsed() >= lostAt+takeoverWithin || before < lostAt+takeoverWithin {
		return nil
	}
	var why string
	for len(shards) > 0 && t.Elapsed() < lostAt+takeoverWithin {
		if err := t.RunUntil(ctx, t.Elapsed()+lookEvery); err != nil {
			return err
		}
		shards = slices.DeleteFunc(shards, func(shard int) bool {
			amiss := t.unanswered(ctx, shard)
			why = cmp.Or(amiss, why)
			return amiss == ""
		})
	}
	if len(shards) > 0 {
		t.breach(StandbyTakesOver, "shards %v are unavailable %v after their loss, with standbys %v awake: %s", shards, takeoverWithin, t.Awake(), why)
	}
	return nil
}

// unanswered says why most of a shard is unavailable, or nothing if it is not.
func (t *trial) unanswered(ctx context.Context, shard int) string {
	standby, _ := t.Plan.StandbyOf(shard)
	owned := t.Plan.Owned(standby)
	a, err := t.Ask(ctx, api.Query{Kind: "pressure", Subregions: api.Span(owned.First, owned.Last), Last: min(10*time.Minute, t.Plan.Retention/2)})
	if err != nil {
		return err.Error()
	}
	unavailable := slices.DeleteFunc(slices.Clone(a.Subregions), func(p api.Part) bool { return p.Label != api.Unavailable })
	if 2*len(unavailable) < owned.Len() {
		return ""
	}
	return unavailable[0].Reason
}

// checkSleepers must be called often. It is for a scenario whose only fault is a lost site.
func (t *trial) checkSleepers(sc *scenario.Scenario) {
	lostSite := len(sc.Faults) == 1 && sc.Faults[0].Who.Role == scenario.Site && len(sc.Attackers)+len(sc.Changes) == 0
	if awake := t.Awake(); lostSite && len(awake) > 0 {
		t.breach(StandbysSleepOn, "standbys %v are awake", awake)
	}
}

// checkRest comes at the end.
func (t *trial) checkRest() {
	if awake := t.Awake(); len(awake) > 0 {
		t.breach(StandbysRest, "standbys %v are still awake", awake)
	}
}
