// Package clock keeps time for a control process whose wall clock may be wrong,
// by any amount and in either direction. It holds that clock against two
// others: the storage nodes', which come with every reply to a probe, and the
// sensors', which date their reports.
package clock

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/roster"
)

const (
	// Tolerance is how far the wall clock may be from the others. Two readings
	// of it that are further apart than this are a jump: it was set, or the
	// process was held up, and only the others can tell which.
	Tolerance = 2 * time.Second
	// quorumWait is how long after a jump it takes most of the storage nodes to
	// give a verdict. From then on, those that have answered will do.
	quorumWait = 2 * time.Second
)

// Verdict is what the other clocks say of the wall clock.
type Verdict uint8

// The zero Verdict is not InStep.
const (
	Unchecked Verdict = iota
	InStep
	Slow
	Fast
	verdicts
)

// Wrong reports whether the clock is known to be out of step.
func (v Verdict) Wrong() bool { return v == Slow || v == Fast }

func (v Verdict) String() string { return [...]string{"unchecked", "in-step", "slow", "fast"}[v] }

// Keeper turns readings of the wall clock into a time that can be acted on.
type Keeper struct {
	// now never goes back, and never leaps but to a time that others vouch for.
	// So it can be late, as after a start or a pause. It is early only after the wall clock has run
	// fast, or has been wrong together with storage's. While the wall clock is InStep, now follows it.
	now roster.Time
	// wall is the latest reading of the wall clock. doubted is what now was at the start, or
	// at the last jump.
	wall, doubted roster.Time
	// reported is a time that the sensors have reached. It is kept up only while other clocks are behind now.
	reported roster.Time
	verdict  Verdict
	// jumped is set from a jump until the clock is next found InStep.
	jumped bool

	// storage has each node's opinion since the last jump, and votes counts them.
	storage []opinion
	votes   [verdicts]int
	// voters is how many of those nodes are asked.
	voters int
	// firstVote is when the first of them answered. After a start all may be slow to call, and the first is then no quorum.
	firstVote roster.Time
	sensors   poll
	arrears   arrears
	creep     creep
}

type opinion struct {
	verdict Verdict
	// lead is how far the node's clock is ahead of the wall clock, at least.
	lead time.Duration
}

// NewKeeper starts from a time that is known to have passed. Storage nodes are
// numbered below nodes, and voters of them are asked.
func NewKeeper(wall, passed roster.Time, nodes, voters int) *Keeper {
	k := &Keeper{now: min(wall, passed), wall: wall, storage: make([]opinion, nodes), voters: voters}
	k.doubt()
	return k
}

// Now returns the time by which to measure waits.
func (k *Keeper) Now() roster.Time { return k.now }

// Date returns the time to hold against the dates of readings. It is Now, unless that is ahead of the
// servers' clocks: then it is theirs, or the sensors' if that is later. So it may go back.
func (k *Keeper) Date() roster.Time { return max(min(k.now, k.vouched()), k.reported) }

// vouched returns the time by the wall clock if that is InStep, or else by the others.
func (k *Keeper) vouched() roster.Time {
	if k.verdict == InStep {
		return k.wall
	}
	if lead, known := k.othersLead(); known {
		return k.wall.Add(lead)
	}
	return k.now
}

// Verdict returns what is known of the wall clock.
func (k *Keeper) Verdict() Verdict { return k.verdict }

// Checking reports whether a verdict is still to be expected at any moment.
func (k *Keeper) Checking() bool { return k.verdict == Unchecked && k.now.Sub(k.doubted) < quorumWait }

// Listening reports whether, since a leap, the first live report is still to be expected at any moment.
func (k *Keeper) Listening() bool {
	return k.verdict == Unchecked && k.arrears.contests(k.wall) && k.arrears.leads == nil
}

// Jumped reports whether the wall clock has jumped, and not been found InStep since.
func (k *Keeper) Jumped() bool { return k.jumped }

// Seconded reports whether the wall clock is InStep by a majority of all the storage nodes,
// and not just of those that have answered.
func (k *Keeper) Seconded() bool { return k.verdict == InStep && 2*k.votes[InStep] > k.voters }

// Offset returns about how far the wall clock is ahead, when it is Wrong.
func (k *Keeper) Offset() time.Duration {
	if k.sensors.verdict == Slow {
		return -k.sensors.lead
	}
	lead, _ := k.othersLead()
	return -lead
}

// WallAt returns what the wall clock will read when Now has reached t.
func (k *Keeper) WallAt(t roster.Time) roster.Time { return k.wall.Add(t.Sub(k.now)) }

// Read takes a reading of the wall clock, and reports whether it has jumped.
// Readings may come a little out of order.
func (k *Keeper) Read(wall roster.Time) (jumped bool) {
	passed := wall.Sub(k.wall)
	switch {
	case passed.Abs() > Tolerance:
		k.wall, k.jumped, k.arrears = wall, true, afterJump(wall, wall.Sub(k.now))
		k.now++ // what is sent from here on can be told from what was sent before
		k.doubt()
		return true
	case passed <= 0:
	case k.verdict == InStep && k.now > k.wall:
		// The wall clock had crept ahead and was put right. Let it catch up.
		k.wall, k.now = wall, max(wall, k.now.Add((passed+1)/2))
	default:
		k.wall, k.now = wall, k.now.Add(passed)
	}
	return false
}

func (k *Keeper) doubt() {
	clear(k.storage)
	k.doubted, k.verdict, k.votes = k.now, Unchecked, [verdicts]int{Unchecked: k.voters}
	k.sensors, k.creep = poll{began: k.wall}, creep{}
}

// Compare takes a storage node's clock, as it read in reply to a probe that
// was sent at a time given by Now.
func (k *Keeper) Compare(node int, sent, theirs roster.Time) {
	trip := k.now.Sub(sent)
	if sent < k.doubted {
		return
	}
	doubt := trip
	if trip <= Tolerance && k.creep.marked() {
		doubt = 0 // by the next reply it will be further off
	}
	o := opinion{InStep, theirs.Sub(k.wall)}
	switch {
	case o.lead > Tolerance:
		o.verdict = Slow
	case o.lead < -Tolerance-doubt:
		o.verdict = Fast
	case trip > Tolerance:
		return // so slow a reply can show the clock to be wrong, but not to be right
	}
	if k.votes[Unchecked] == k.voters {
		k.firstVote = k.now
	}
	k.votes[k.storage[node].verdict]--
	k.votes[o.verdict]++
	k.storage[node] = o
	k.decide()
}

// Hear takes the time of an authentic report that has just arrived.
func (k *Keeper) Hear(id roster.SensorID, taken roster.Time) {
	k.sensors.vote(id, taken.Sub(k.wall))
	if k.arrears.confirms(taken.Sub(k.wall)) {
		k.decide()
	}
	if k.verdict == Unchecked && 2*k.votes[InStep] > k.voters {
		// Storage and the sensor have both reached that time, and what comes with the report must not be dated before it.
		k.now = max(k.now, min(taken, k.wall))
	}
}

// HearLive follows Hear for a report that no backlog has held up between its storage node and this process.
func (k *Keeper) HearLive(id roster.SensorID, taken roster.Time) {
	k.arrears.hearLive(id, k.wall, taken.Sub(k.wall))
}

// Sensors is what the keeper needs to know of the sensors.
type Sensors interface {
	// Roster counts those that owe reports.
	Roster() int
	// Reported returns the time of the newest slot that most of them have reported.
	Reported() roster.Time
}

// Review must be called about once a second. While the wall clock is wrong, it moves Now on to a
// time that both the storage nodes and the sensors have reached.
func (k *Keeper) Review(plan *roster.Plan, s Sensors) {
	if k.wall.Sub(k.sensors.began) >= plan.Period+timelyWithin {
		k.sensors.close(k.wall, s.Roster())
		if lead, fast := k.arrears.close(s.Roster()); fast && k.sensors.verdict == Unchecked {
			k.sensors.verdict, k.sensors.lead = Fast, lead
		}
		k.creep.nextRound()
	}
	if k.sensors.verdict == Fast && k.arrears.clears(s.Roster()) {
		k.sensors.verdict = Unchecked
	}
	if k.verdict != InStep {
		early, timely := k.sensors.count(timelyWithin)
		k.sensors.mostlyTimely = timely > timelyPerEarly*len(early)
	}
	lead, known := k.storageLead()
	if k.creep.follow(k.wall, lead, known); k.creep.outdates(&k.sensors) {
		k.sensors.verdict = Unchecked
	}
	k.decide()
	if k.reported = 0; k.now.Sub(k.vouched()) > Tolerance {
		// Sensors report in turn, so most have reported within half a period.
		k.reported = s.Reported().Add(plan.Period / 2)
	}
	if lead, known := k.othersLead(); k.verdict.Wrong() && known && k.wall.Add(lead).Sub(k.now) > Tolerance {
		k.now = max(k.now, min(k.wall.Add(lead), max(s.Reported(), plan.Start).Add(plan.Period)))
	}
}

// decide lets the sensors overrule the storage nodes, which may share one wrong
// source of time. But sensors may be silent, and take a period to speak,
// so storage is the usual judge.
func (k *Keeper) decide() {
	quorum, waited := k.voters, k.now.Sub(k.doubted) >= quorumWait
	if waited {
		quorum -= k.votes[Unchecked]
	}
	switch {
	case k.sensors.verdict != Unchecked:
		k.verdict = k.sensors.verdict
	case 2*k.votes[Slow] > quorum:
		k.verdict = Slow
	case 2*k.votes[Fast] > quorum:
		k.verdict = Fast
	case k.arrears.contests(k.wall):
		k.verdict = Unchecked
	case 2*k.votes[InStep] > k.voters, k.votes[InStep] > 0 && k.votes[InStep] == quorum && !k.jumped && k.now.Sub(k.firstVote) >= quorumWait/2:
		k.verdict = InStep
	case waited && k.votes[InStep] > 0 && k.sensors.mostlyTimely:
		// So few nodes may have been set wrong with this one, so the sensors heard so far must agree.
		k.verdict = InStep
	}
	if k.verdict == InStep {
		k.now, k.jumped = max(k.now, k.wall), false
	}
}

// othersLead returns the storage nodes' lead, unless only the sensors have found the wall clock fast.
func (k *Keeper) othersLead() (lead time.Duration, known bool) {
	if lead, known = k.storageLead(); k.sensors.verdict == Fast && lead >= -Tolerance {
		return k.sensors.lead, true
	}
	return lead, known
}

// storageLead returns a lead that most of the nodes that answered have reached.
func (k *Keeper) storageLead() (_ time.Duration, known bool) {
	var leads []time.Duration
	for _, o := range k.storage {
		if o.verdict != Unchecked {
			leads = append(leads, o.lead)
		}
	}
	if len(leads) == 0 {
		return 0, false
	}
	slices.Sort(leads)
	return leads[(len(leads)-1)/2], true
}
