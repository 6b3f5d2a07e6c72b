package campaign

import (
	"math/rand/v2"
	"time"

	"example.com/levee/internal/world/chance"
	"example.com/levee/internal/world/scenario"
)

// changes has an operator rekey nodes and revoke sensors, in one seed of three. They
// are drawn from a stream of their own, so that a seed's other faults do not depend on them.
func (d dice) changes() (faults []scenario.Fault) {
	d.Rand = rand.New(rand.NewPCG(d.Seed, uint64(chance.From(d.Seed, "changes"))))
	if !d.oneIn(3) {
		return nil
	}
	for range pick(&d, 1, 1, 2, 4) {
		at := min(d.moment(), stormUntil-time.Second)
		lasting := func(f scenario.Fault) scenario.Fault {
			f.For = min(d.scaled(10*time.Millisecond, 90*time.Second), stormUntil-f.At)
			return f
		}
		switch d.IntN(5) {
		case 0:
			victim := scenario.Target{Role: scenario.Sensor, Index: int(pick(&d, d.plan.Members(d.subregion())...))}
			faults = append(faults, scenario.Fault{What: scenario.Revoke, Who: victim, At: at})
		case 1:
			who := scenario.Target{Role: scenario.Control, Index: d.IntN(d.plan.Controls())}
			faults = append(faults, lasting(scenario.Fault{What: scenario.Rekey, Who: who, At: at}))
		default:
			n := pick(&d, d.exposed...)
			rekey := lasting(scenario.Fault{What: scenario.Rekey, Who: storage(n), At: at})
			faults = append(faults, rekey)
			if d.oneIn(2) { // the new keys go to a new machine
				faults = append(faults, scenario.Fault{What: scenario.Wipe, Who: storage(n), At: at + rekey.For, For: time.Second})
			}
			if d.oneIn(2) { // a backup does not hear of it from the control center
				backup := storage(pick(&d, d.plan.Backups(n)...))
				faults = append(faults, lasting(scenario.Fault{What: scenario.Cut, Who: backup, From: scenario.ControlLinks, At: at - time.Millisecond}))
			}
		}
	}
	return faults
}

// moves has an operator move processes to other machines, in one seed of four. Each starts
// there with a copy of its store from a while before or, if its machine was lost, with none.
func (d dice) moves() (faults []scenario.Fault) {
	d.Rand = rand.New(rand.NewPCG(d.Seed, uint64(chance.From(d.Seed, "moves"))))
	if !d.oneIn(4) {
		return nil
	}
	for range pick(&d, 1, 1, 2, 3) {
		who := storage(pick(&d, d.exposed...))
		if d.oneIn(3) {
			who = scenario.Target{Role: scenario.Control, Index: d.IntN(d.plan.Controls())}
		}
		move := scenario.Fault{What: scenario.Move, Who: who, At: min(d.moment(), stormUntil-2*time.Second)}
		arrival := scenario.Fault{What: scenario.Wipe, Who: who, At: min(move.At+d.scaled(10*time.Millisecond, time.Minute), stormUntil-time.Second), For: time.Second}
		if !d.oneIn(3) {
			arrival.What, arrival.Age = scenario.Rollback, min(arrival.At, arrival.At-move.At+d.scaled(100*time.Millisecond, time.Minute))
		}
		faults = append(faults, move, arrival)
	}
	return faults
}
