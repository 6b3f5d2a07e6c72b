package campaign

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/attack"
	"example.com/levee/internal/world/chance"
	"example.com/levee/internal/world/field"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/truth"
)

// A seed's timetable. Faults and attacks begin after stormFrom and are over by
// stormUntil. At end the network must have recovered, and clearBefore that an
// operator clears the alarms. An aged network first runs for oldAge without
// faults, so that its queries reach past what the control center keeps in
// memory. That, a long outage, and replacing the disks put off the end: see endOf.
const (
	stormFrom   = 20 * time.Second
	stormUntil  = 5 * time.Minute
	end         = 9 * time.Minute
	clearBefore = 2 * time.Minute
	oldAge      = ledger.Recent

	// shortRetention has readings expire while the storm lasts.
	shortRetention = 3 * time.Minute
)

// dice draws one scenario.
type dice struct {
	*rand.Rand
	*scenario.Scenario
	plan *roster.Plan
	// exposed is the storage nodes that may lose their data or be captured.
	exposed []int
	// focus is a subregion and a moment that faults crowd around, since most
	// bugs need several at once.
	focus   int
	focusAt time.Duration
	// replacesDisks asks for replaceEveryDisk.
	replacesDisks bool
	// apart asks for several levees.
	apart bool
}

// Draw returns a seed's scenario: a small network with a random mix of faults
// and attackers, all of which end in time for it to recover.
func Draw(seed uint64) (*scenario.Scenario, error) { return DrawAfter(seed, 0) }

// DrawAfter is Draw with a long outage before the rest, unless that is 0. Some seeds have one anyway.
func DrawAfter(seed uint64, outage time.Duration) (*scenario.Scenario, error) {
	d := newDice(seed, "campaign")
	if err := d.drawAll(); err != nil {
		return nil, err
	}
	switch small := d.Layout.Subregions*d.Layout.Sensors < 200; {
	case outage > 0:
		d.longOutage(outage)
	case small && d.oneIn(12):
		d.age(oldAge)
	case d.plan.Enrolled() < 200 && d.oneIn(10):
		d.longOutage(d.scaled(MinOutage, longestDrawn))
	}
	return d.Scenario, d.Check()
}

// newDice begins a seed's scenario of one kind.
func newDice(seed uint64, kind string) *dice {
	d := &dice{Rand: rand.New(rand.NewPCG(seed, uint64(chance.From(seed, kind)))), Scenario: scenario.Default()}
	d.Name, d.Seed = fmt.Sprint(kind, "-", seed), seed
	return d
}

// drawAll draws the network, its faults and its attackers.
func (d *dice) drawAll() (err error) {
	d.network()
	d.breaks()
	d.unevenLayout()
	d.deepWater()
	d.manyReplicas()
	d.addGateways()
	if d.Deployment.Standby != nil {
		d.Deployment.Replicas = max(2, d.Deployment.Replicas)
	}
	if d.plan, err = d.Plan(0); err != nil {
		return err
	}
	d.focus, d.focusAt = d.IntN(d.Layout.Subregions), d.between(stormFrom, stormUntil-time.Minute)
	d.expose()
	faults, attackers := pick(d, 0, 1, 2, 3, 4, 6, 9, 14), pick(d, 0, 0, 0, 1, 1, 2, 3)
	d.replacesDisks = d.oneIn(8)
	if d.oneIn(2) {
		pick(d, sequences...)(d)
		faults, attackers = faults/3, attackers/2
	}
	for range faults {
		d.fault()
	}
	for range attackers {
		d.attacker()
	}
	d.Faults = append(d.Faults, d.changes()...)
	d.Faults = append(d.Faults, d.moves()...)
	d.Faults = append(d.Faults, d.outage()...)
	if d.replacesDisks {
		d.replaceEveryDisk()
	}
	d.water()
	d.creepingClock()
	d.blackout()
	d.changesOfLeader()
	d.growth()
	d.districts()
	d.manyRestarts()
	d.stoppedClock()
	d.slowBoot()
	d.localWater()
	d.poorSites()
	d.gatewayFaults()
	return nil
}

// age puts off all that has been drawn.
func (d *dice) age(by time.Duration) {
	for i := range d.Faults {
		d.Faults[i].At += by
	}
	for i := range d.Changes {
		d.Changes[i].At += by
		d.Changes[i].Retention = 0 // its queries reach too far back for that
	}
	for i := range d.Attackers {
		d.Attackers[i].At += by
	}
	for i := range d.Values.Floods {
		d.Values.Floods[i].At += by
	}
	for i := range d.Values.Boils {
		d.Values.Boils[i].At += by
	}
	d.Queries.MaxWindow += by
	d.Protocol.Retention = pick(d, d.Protocol.Retention+by, by+shortRetention)
}

// endOf returns how long a drawn scenario runs. Its queries reach back as far.
func endOf(sc *scenario.Scenario) time.Duration { return sc.Queries.MaxWindow }

func pick[T any](d *dice, choices ...T) T { return choices[d.IntN(len(choices))] }

func (d *dice) oneIn(n int) bool { return d.IntN(n) == 0 }

func (d *dice) between(low, high time.Duration) time.Duration {
	return (low + time.Duration(d.Int64N(int64(high-low)))).Round(time.Millisecond)
}

// scaled draws evenly over orders of magnitude.
func (d *dice) scaled(low, high time.Duration) time.Duration {
	return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), d.Float64())).Round(time.Millisecond)
}

// offset draws a clock's error, from a second to ten years either way.
func (d *dice) offset() time.Duration {
	return d.scaled(time.Second, 10*365*24*time.Hour) * pick[time.Duration](d, -1, 1)
}

// radio draws from a stream of its own, so that a seed gives the same faults on either kind.
func (d *dice) radio() {
	luck := chance.From(d.Seed, "radio")
	d.Protocol.MAC = roster.LowPower
	switch luck % 8 {
	case 0, 1, 2:
		d.Protocol.MAC = roster.AlwaysOn
	case 3:
		d.Protocol.WakeInterval = time.Duration(luck.With(0).Between(50, 300)) * time.Millisecond
		d.Radio.ClockError = time.Duration(luck.With(1).Between(0, 350)) * time.Microsecond
	}
	if fringe := chance.From(d.Seed, "fringe"); fringe%4 == 0 {
		d.Radio.Fringe = math.Round(fringe.With(0).Between(10, 50)) / 100
	}
}

func (d *dice) network() {
	l := &d.Layout
	l.Subregions, l.Length = pick(d, 2, 3, 4, 4, 5, 5, 6, 8), pick(d, 150.0, 200, 300)
	l.Sensors, l.Uneven, l.Spares = int(l.Length*pick(d, 0.2, 0.25, 0.4)), pick(d, 0, 0.2, 0.5), 2
	if d.oneIn(10) {
		l.Sizes = []scenario.Size{{Subregions: field.ListOf(d.IntN(l.Subregions)), Sensors: 3 * l.Sensors}}
	}
	d.Mobility.Roam = l.Length * pick(d, 0.3, 0.8, 0.8)
	d.Deployment.ShardSize, d.Deployment.Replicas = pick(d, 200, 200, 1, 2, 3), pick(d, 1, 2, 2)
	if d.Deployment.ShardSize == 1 && l.Subregions > 4 {
		d.Deployment.ShardSize = 4
	}
	d.backhaul()
	if d.oneIn(4) {
		d.Protocol.Encoding, d.Protocol.Routing = pick(d, roster.Encodings...), pick(d, roster.Routings...)
		d.Protocol.Witnesses = pick(d, 0, 2, 4, 8, 12)
	}
	d.radio()
	if d.oneIn(10) {
		d.Protocol.Retention = shortRetention
	}
	d.Protocol.SealAfter = sealAges[d.Seed%uint64(len(sealAges))]
	d.Radio.Loss, d.Radio.ReportLoss = pick(d, 0.05, 0.12, 0.15), pick(d, 0, 0, 0.12)
	// About 1%, 6% or 22% of the pressure readings are alarming.
	d.Values.Pressure.Mean = pick(d, 50.0, 60, 60, 70)
	d.Queries.Rate, d.Queries.Watch, d.Queries.Census, d.Queries.Odd, d.Queries.MaxWindow = 0.5, 0.5, 0.5, 0.2, end
}

// expose chooses the nodes that may be wiped or captured. The promises allow
// one among any subregion's three holders; one seed in six goes beyond that,
// and is held to what is promised even then.
func (d *dice) expose() {
	reckless := d.oneIn(6)
	for _, n := range slices.Concat([]int{d.focus}, d.Perm(d.Layout.Subregions)) {
		together := func(other int) bool {
			return slices.ContainsFunc(d.plan.Held(n), func(s int) bool { return slices.Contains(d.plan.Holders(s), other) })
		}
		if reckless || !slices.ContainsFunc(d.exposed, together) {
			d.exposed = append(d.exposed, n)
		}
	}
}

func (d *dice) subregion() int {
	if d.oneIn(2) {
		return pick(d, d.plan.Holders(d.focus)...)
	}
	return d.IntN(d.Layout.Subregions)
}

func (d *dice) moment() time.Duration {
	if d.oneIn(2) {
		return d.focusAt + d.scaled(time.Millisecond, 40*time.Second)
	}
	return d.between(stormFrom, stormUntil-time.Second)
}

func (d *dice) target() scenario.Target {
	switch d.IntN(20) {
	case 0, 1, 2, 8:
		return scenario.Target{Role: scenario.Control, Index: d.IntN(d.plan.Controls())}
	case 3:
		return scenario.Target{Role: pick(d, scenario.Radio, scenario.Sensors)}
	case 4:
		return scenario.Target{Role: scenario.Cluster}
	case 5:
		return scenario.Target{Role: scenario.Sensor, Index: int(pick(d, d.plan.Members(d.subregion())...))}
	case 6, 7:
		return scenario.Target{Role: scenario.Subregion, Index: d.subregion()}
	}
	return storage(d.subregion())
}

// fault adds one, and often more that strike the same target while it recovers.
func (d *dice) fault() {
	who := d.target()
	for at := d.moment(); at < stormUntil-time.Second; {
		f := d.strike(who, at)
		d.Faults = append(d.Faults, f)
		if !d.oneIn(3) {
			return
		}
		at += f.For + d.scaled(time.Millisecond, 5*time.Second)
	}
}

func (d *dice) strike(who scenario.Target, at time.Duration) scenario.Fault {
	choices := slices.DeleteFunc(scenario.ActionsOn(who.Role), func(a scenario.Action) bool {
		destroys := truth.LosesDisk(string(a))
		return a == scenario.Resume || a == scenario.Heal || a == scenario.Snapshot || a == scenario.Rekey || a == scenario.Move || a == scenario.Revoke ||
			destroys && who.Role == scenario.Storage && !slices.Contains(d.exposed, who.Index)
	})
	if who.Role == scenario.Storage {
		choices = append(choices, scenario.Cut, scenario.Cut, scenario.Cut) // it has many forms
	}
	f := scenario.Fault{What: pick(d, choices...), Who: who, At: at}
	if _, lasts := f.Repair(); lasts {
		f.For = min(pick(d, d.scaled(time.Millisecond, 15*time.Second), d.between(5*time.Second, 150*time.Second)), stormUntil-at)
	}
	if who.Role == scenario.Subregion {
		f.Share = pick(d, 0.1, 0.3, 1)
	}
	switch f.What {
	case scenario.Cut:
		f.Direction = pick(d, scenario.Both, scenario.Inbound, scenario.Outbound)
		if who.Role == scenario.Storage {
			f.From = pick(d, scenario.AllLinks, scenario.ControlLinks, scenario.BackupLinks, scenario.RadioLink)
		}
	case scenario.Slow:
		f.CPU, f.Delay = pick(d, 0.02, 0.1, 1), d.scaled(20*time.Millisecond, 15*time.Second)
	case scenario.SkewClock:
		f.Offset = d.offset()
	case scenario.Rollback:
		f.Age = min(at, d.scaled(time.Second, stormUntil))
	case scenario.Retire:
		f.OrderOnly = d.oneIn(3)
		if who.Role == scenario.Sensor && d.oneIn(2) {
			f.For = 0
		}
	case scenario.Enroll:
		f.OrderOnly = d.oneIn(2)
		if who.Role == scenario.Sensor {
			f.Who.Index = d.plan.Enrolled() + d.IntN(d.plan.Spares*d.plan.Subregions())
		}
	}
	return f
}

func (d *dice) attacker() {
	a := scenario.Attacker{At: d.between(stormFrom, stormUntil-time.Minute)}
	a.For = d.between(30*time.Second, stormUntil-a.At)
	if d.oneIn(2) {
		a.Kind, a.Subregions = d.storageAttack(a.At), field.ListOf(pick(d, d.exposed...))
	} else {
		a.Kind, a.Subregions = d.sensorAttack(), field.ListOf(d.subregion())
		a.Sensors, a.Budget = pick(d, 1, 3, 8), pick(d, 0.02, 0.2, 1)
	}
	a.Share = pick(d, 1, 1, 0.5)
	if d.oneIn(5) {
		a.On, a.Off = d.between(5*time.Second, time.Minute), d.between(5*time.Second, time.Minute)
	}
	d.Attackers = append(d.Attackers, a)
	if a.OnStorage() {
		d.reimage(a)
	}
}

// sensorAttack picks what captured sensors do. In two seeds of seven, those that mask hold reports back instead of dropping them.
// That takes no draw, and changes no seed that a test or the journal names.
func (d *dice) sensorAttack() attack.Kind {
	holding := map[attack.Kind]attack.Kind{attack.Masking: attack.MaskByHolding, attack.MaskAndLie: attack.HoldAndLie}
	kind := pick(d, slices.DeleteFunc(slices.Clone(attack.SensorKinds), func(k attack.Kind) bool {
		return k == attack.MaskByHolding || k == attack.HoldAndLie
	})...)
	if holder, masks := holding[kind]; masks && (d.Seed+1)%7 < 2 {
		return holder
	}
	return kind
}

// storageAttack picks what a captured storage node does. Of those that only discard alarming readings, half also
// ask sensors to wait. The time decides that, so the draws of a seed stay the same.
func (d *dice) storageAttack(at time.Duration) attack.Kind {
	kind := pick(d, slices.DeleteFunc(slices.Clone(attack.StorageKinds), func(k attack.Kind) bool { return k == attack.AskToWait })...)
	if (kind == attack.DropBeforeAck || kind == attack.DropWithWitnesses) && at.Milliseconds()%2 == 1 {
		return attack.AskToWait
	}
	return kind
}

var keepOneHistory = []attack.Kind{attack.Hide, attack.HideBatches, attack.ForgeRows, attack.AlterRows, attack.ReplayRows, attack.DuplicateRows,
	attack.TwoFaced, attack.LyingBackup, attack.RefusingBackup}

// reimage has an operator wipe the captured nodes after the attack. A node
// that has signed two histories cannot go on from either. One that only lied in
// its replies must recover unwiped too, and in odd seeds it has to.
func (d *dice) reimage(a scenario.Attacker) {
	nodes := a.Subregions.Listed()
	if a.Kind == attack.Collude {
		nodes = d.plan.Holders(nodes[0])
	}
	for _, n := range nodes {
		wipe := scenario.Fault{What: scenario.Wipe, Who: storage(n), At: d.between(a.At+a.For, stormUntil+time.Second), For: time.Second}
		if d.Seed%2 == 0 || !slices.Contains(keepOneHistory, a.Kind) {
			d.Faults = append(d.Faults, wipe)
		}
	}
}
