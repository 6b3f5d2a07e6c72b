package campaign

import (
	"slices"
	"time"

	"example.com/levee/internal/world/attack"
	"example.com/levee/internal/world/damage"
	"example.com/levee/internal/world/field"
	"example.com/levee/internal/world/scenario"
)

// Some bugs need several faults in the right order, which chance alone seldom
// draws. Each sequence here fixes such an order, and draws the details.
var sequences = []func(*dice){
	(*dice).twoHistories,
	(*dice).wrongClocks,
	(*dice).damagedStore,
	(*dice).retiredSensorsReturn,
	(*dice).silentWalkers,
	(*dice).outageOutlastsRetention,
	(*dice).crossedCuts,
}

func storage(n int) scenario.Target { return scenario.Target{Role: scenario.Storage, Index: n} }

// replicas returns the control processes of the focus, in a random order.
func (d *dice) replicas() (all []scenario.Target) {
	for _, r := range d.Perm(d.plan.Replicas) {
		all = append(all, scenario.Target{Role: scenario.Control, Index: d.plan.ShardOf(d.focus)*d.plan.Replicas + r})
	}
	return all
}

// add keeps a fault within the storm.
func (d *dice) add(f scenario.Fault) {
	f.At = min(f.At, stormUntil-time.Second)
	f.For = min(f.For, stormUntil-f.At)
	d.Faults = append(d.Faults, f)
}

// twoHistories has the focus sign two logs, and be wiped while some of its
// peers know only one. The disks that hold the other are then replaced.
func (d *dice) twoHistories() {
	a := scenario.Attacker{Subregions: field.ListOf(d.focus), At: d.between(stormFrom, time.Minute)}
	a.Kind, a.Share, a.For = attack.RewriteLog, 1, d.between(30*time.Second, 2*time.Minute)
	d.Attackers = append(d.Attackers, a)
	if d.Layout.Length < longPaths {
		d.Values.Pressure.Mean = 70
	}
	wipeAt := a.At + a.For + d.between(0, time.Minute)
	if !d.oneIn(4) {
		from := min(a.At+d.between(a.For/2, 2*a.For), a.At+a.For)
		d.add(scenario.Fault{What: scenario.Cut, Who: storage(d.focus), From: scenario.ControlLinks, At: from, For: wipeAt - from + time.Millisecond})
	}
	d.replaceDisk(storage(d.focus), wipeAt)
	d.replacesDisks = true
}

// wrongClocks steps a replica's clock several times, and meanwhile restarts it,
// leaves it alone to answer, or has another process agree with it.
func (d *dice) wrongClocks() {
	replicas, at := d.replicas(), d.between(stormFrom, 2*time.Minute)
	skew := scenario.Fault{What: scenario.SkewClock, Who: replicas[0], At: at}
	for range 1 + d.IntN(3) {
		skew.Offset, skew.For = d.offset(), d.between(time.Second, 100*time.Second)
		d.add(skew)
		during := skew.At + d.between(0, skew.For)
		switch other := skew; d.IntN(5) {
		case 0:
			d.add(scenario.Fault{What: scenario.Restart, Who: skew.Who, At: during})
		case 1:
			d.add(scenario.Fault{What: scenario.Wipe, Who: skew.Who, At: during, For: time.Second})
		case 2:
			d.add(scenario.Fault{What: scenario.Kill, Who: replicas[len(replicas)-1], At: during, For: skew.For})
		case 3:
			other.Who = pick(d, storage(d.focus), replicas[len(replicas)-1])
			d.add(other)
		}
		skew.At += d.between(skew.For/2, 2*skew.For)
	}
}

// damagedStore harms a store that has been through a restart, so that it has
// every class of file, and then leaves that replica alone to answer.
func (d *dice) damagedStore() {
	replicas := d.replicas()
	who, at := pick(d, replicas[0], storage(d.focus)), d.between(stormFrom, 2*time.Minute)
	d.add(scenario.Fault{What: scenario.Restart, Who: who, At: at})
	for range pick(d, 1, 1, 2) {
		at += d.scaled(100*time.Millisecond, time.Minute)
		d.add(scenario.Fault{
			What: scenario.Corrupt, Who: who, At: at, For: 50 * time.Millisecond,
			File: pick(d, "MANIFEST-*", "*.log", "*.sst", ""), Harm: pick(d, damage.Kinds...),
		})
	}
	if who.Role == scenario.Control {
		d.tornManifest(storage(d.focus), at)
	}
	if len(replicas) > 1 {
		d.add(scenario.Fault{What: pick(d, scenario.Kill, scenario.Wipe), Who: replicas[1], At: at + d.scaled(100*time.Millisecond, time.Minute), For: time.Minute})
	}
}

// tornManifest does the one harm that Pebble opens without a word. It forgets the table
// that the last start made, so the store has old writes and new ones, and none between.
func (d *dice) tornManifest(who scenario.Target, at time.Duration) {
	d.add(scenario.Fault{What: scenario.Restart, Who: who, At: at})
	d.add(scenario.Fault{What: scenario.Corrupt, Who: who, At: at + 2*time.Second, For: 50 * time.Millisecond, File: "MANIFEST-*", Harm: damage.Tear})
}

// retiredSensorsReturn has an operator write off sensors that are only
// stranded. They come back with their readings, and may never be enrolled again.
func (d *dice) retiredSensorsReturn() {
	strand := scenario.Fault{
		What: scenario.Strand, Who: scenario.Target{Role: scenario.Subregion, Index: d.focus}, Share: pick(d, 0.05, 0.3),
		At: d.between(stormFrom, 90*time.Second), For: d.between(time.Minute, 3*time.Minute),
	}
	retire := strand
	retire.What, retire.OrderOnly, retire.At = scenario.Retire, true, strand.At+d.between(0, strand.For)
	retire.For = pick(d, 0, 0, d.between(time.Second, 2*time.Minute))
	d.add(strand)
	d.add(retire)
	if d.oneIn(2) {
		d.add(scenario.Fault{What: pick(d, scenario.Kill, scenario.Wipe), Who: d.replicas()[0], At: retire.At + d.scaled(time.Millisecond, time.Minute), For: time.Minute})
	}
}

// silentWalkers strands a few sensors for long enough to cross several subregions.
func (d *dice) silentWalkers() {
	d.Mobility.Roam, d.Mobility.MaxSpeed = d.Layout.Length*pick(d, 1.3, 2.2), 2.5
	for range 3 {
		who := scenario.Target{Role: scenario.Sensor, Index: int(pick(d, d.plan.Members(d.subregion())...))}
		d.add(scenario.Fault{What: scenario.Strand, Who: who, At: d.between(stormFrom, time.Minute), For: stormUntil})
	}
}

// outageOutlastsRetention brings a process back with nothing but expired data.
func (d *dice) outageOutlastsRetention() {
	d.Protocol.Retention = shortRetention
	f := scenario.Fault{
		What: pick(d, scenario.Kill, scenario.Pause, scenario.Cut, scenario.Rollback), Who: pick(d, storage(d.focus), d.replicas()[0]),
		At: d.between(stormFrom, time.Minute), For: d.between(shortRetention, stormUntil),
	}
	if f.What == scenario.Rollback {
		f.At, f.Age, f.For = f.At+f.For, f.For, time.Second
		f.At = min(f.At, stormUntil-time.Second)
		f.Age = min(f.Age, f.At)
	}
	d.add(f)
}

// crossedCuts cuts the holders of one log at once, each in one direction.
func (d *dice) crossedCuts() {
	for _, n := range slices.Concat([]int{d.focus}, d.plan.Holders(d.focus)) {
		d.add(scenario.Fault{
			What: scenario.Cut, Who: storage(n), At: d.focusAt + d.scaled(time.Millisecond, 20*time.Second), For: d.between(time.Second, time.Minute),
			From:      pick(d, scenario.ControlLinks, scenario.BackupLinks, scenario.RadioLink),
			Direction: pick(d, scenario.Inbound, scenario.Outbound),
		})
	}
}

// replaceDisk wipes a process. A storage node is often cut from some peers
// until just after its start, which decides whose copy it meets first.
func (d *dice) replaceDisk(who scenario.Target, at time.Duration) {
	wipe := scenario.Fault{What: scenario.Wipe, Who: who, At: at, For: d.scaled(10*time.Millisecond, 3*time.Second)}
	d.Faults = append(d.Faults, wipe)
	if who.Role == scenario.Storage && !d.oneIn(3) {
		from := pick(d, scenario.BackupLinks, scenario.BackupLinks, scenario.ControlLinks)
		d.Faults = append(d.Faults, scenario.Fault{What: scenario.Cut, Who: who, From: from, At: at + wipe.For/2, For: wipe.For/2 + 3*time.Second})
	}
}
