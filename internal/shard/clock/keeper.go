package clock

import (
	"fmt"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
)

// Tolerance is how far the wall clock may be from the others. Two readings
// of it that are further apart than this are a jump: it was set, or the
// process was held up, and only the others can tell which.
const Tolerance = 2 * time.Second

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

// Describe says how wrong a clock is that is so far ahead.
func (v Verdict) Describe(by time.Duration) string {
	return fmt.Sprintf("it is about %v %v", by.Abs().Round(time.Second), v)
}

// Keeper turns readings of the wall clock into a time that can be acted on.
type Keeper struct {
	// Monotonic keeps Now from following a wall clock that races. It may be nil.
	Monotonic func() steady.Time

	// now never goes back, and never leaps but to a time that others vouch for.
	// So it can be late, as after a start or a pause. It is early only after the wall clock has run
	// fast, or has been wrong together with storage's. While the wall clock is InStep, now follows it.
	now roster.Time
	// wall is the latest reading of the wall clock. doubted is what now was at the start, or
	// at the last jump.
	wall, doubted roster.Time
	// setBack is how far the very last reading was before wall, after a step back that was too small to be a jump.
	setBack time.Duration
	// firstDoubted is the first of the latest doubts that followed each other with no verdict, and no rest, between.
	firstDoubted roster.Time
	// reported is a time that the sensors have reached. It is kept up only while other clocks are behind now.
	reported roster.Time
	verdict  Verdict
	// passed is the time that was known to have passed at the start, and seconded the last reading that was Seconded.
	passed, seconded roster.Time
	// reached is the newest slot that most of the roster had reported, when that was last looked up.
	reached roster.Time
	// carried is the latest time that HearCarried has taken since the last jump.
	carried roster.Time
	// proven is the latest time that both a sensor and the wall clock have reached.
	proven roster.Time
	// jumped is set from a jump until the clock is next found InStep, and checked from then until it jumps or is found Wrong.
	jumped, checked bool

	// storage has each node's opinion since the last jump, and votes counts them. Of those that say Fast, fallen fell behind by themselves.
	storage []opinion
	votes   [verdicts]int
	fallen  int
	// voters is how many of those nodes are asked.
	voters int
	// firstVote is when the first of them answered. After a start all may be slow to call, and the first is then no quorum.
	firstVote roster.Time
	peers     []peer
	// lastLeap is when the last server whose clock leapt ahead was asked, and askedAgain when a leap last voided the older opinions.
	lastLeap, askedAgain roster.Time
	// mayHaveStopped is set from such a leap until reports come on time again.
	mayHaveStopped bool
	// Leaps that proved true use up no ration. wasSlow is set until the clock is put right, and rationedFrom is when that was.
	wasSlow      bool
	rationedFrom roster.Time

	sensors poll
	heard   heard
	arrears arrears
	creep   creep
	race    race
	witness witness
}

// NewKeeper starts from a time that is known to have passed. Storage nodes are
// numbered below nodes, and voters of them are asked.
func NewKeeper(wall, passed roster.Time, nodes, voters int) *Keeper {
	k := &Keeper{now: min(wall, passed), wall: wall, passed: passed, storage: make([]opinion, nodes), voters: voters}
	k.doubt()
	return k
}

// Reached takes what Sensors.Reported returns at the start. A clock that starts far ahead of all that is known to have passed
// has as good as jumped, so storage's word waits for a report as it does then. Now could not take back a leap with servers that all started fast.
func (k *Keeper) Reached(reported roster.Time) {
	if k.reached = reported; k.wall.Sub(k.now) > overdueAfter {
		k.arrears.contestedUntil = k.wall.Add(firstReportWithin)
	}
}

// Now returns the time by which to measure waits.
func (k *Keeper) Now() roster.Time { return k.now }

// Date returns the time to hold against the dates of readings. It is Now, unless that is ahead of the
// servers' clocks: then it is theirs, or the sensors' if that is later. So it may go back.
func (k *Keeper) Date() roster.Time { return max(min(k.now, k.Vouched()), k.reported) }

// Vouched returns the time by the wall clock if that is InStep, or else by the others.
func (k *Keeper) Vouched() roster.Time {
	if k.verdict == InStep {
		return k.wall
	}
	lead, known := k.othersLead()
	switch {
	case !known:
		return k.now
	case k.mostNodes() == Unchecked && k.verdict == Unchecked:
		return max(k.wall.Add(lead), k.heard.latest, k.carried)
	case k.mostNodes() == Unchecked && k.sensors.verdict != Fast:
		return max(k.wall.Add(lead), k.heard.latest) // so few cannot put the date before what is being reported
	}
	return k.wall.Add(lead)
}

// mostOverrun is how far ahead Now may be, for longer waits to make up for it.
const mostOverrun = 10 * time.Second

// Overrun reports whether Now is far ahead of a wall clock that the servers and the sensors vouch for.
func (k *Keeper) Overrun() bool {
	return k.verdict == InStep && k.Witnessed() && k.now.Sub(k.wall) > mostOverrun
}

// Verdict returns what is known of the wall clock.
func (k *Keeper) Verdict() Verdict { return k.verdict }

// Checking reports whether a verdict is still to be expected at any moment.
// After a start, the report that storage's word waits for may be in the logs, so those must not wait for it.
func (k *Keeper) Checking() bool {
	return k.awaited() && k.now.Sub(k.doubted) < quorumWait && (k.jumped || k.mostNodes() != InStep)
}

// Listening reports whether, since a leap, the first live report is still to be expected at any moment.
func (k *Keeper) Listening() bool {
	return k.awaited() && k.arrears.contests(k.wall) && k.arrears.leads == nil
}

// awaited reports whether work may wait for a verdict. A clock that keeps jumping never has one.
func (k *Keeper) awaited() bool {
	return k.verdict == Unchecked && k.now.Sub(k.firstDoubted) < longestWait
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
	if k.behindReports() {
		lead = max(lead, k.reached.Sub(k.wall))
	}
	return -lead
}

// WallAt returns what the wall clock will read when Now has reached t.
func (k *Keeper) WallAt(t roster.Time) roster.Time { return k.wall.Add(t.Sub(k.now)) }

// Read takes a reading of the wall clock, and reports whether it has jumped.
// Readings may come a little out of order.
func (k *Keeper) Read(wall roster.Time) (jumped bool) {
	passed := wall.Sub(k.wall)
	k.setBack = max(0, -passed)
	really := passed - k.race.gain(max(0, passed), k.Monotonic)
	switch {
	case passed.Abs() > Tolerance:
		k.setBack = 0
		k.wall, k.jumped, k.arrears = wall, true, afterJump(wall, wall.Sub(k.now))
		k.now++ // what is sent from here on can be told from what was sent before
		k.doubt()
		return true
	case passed <= 0:
	case k.verdict == InStep && k.now > k.wall:
		// The wall clock had crept ahead and was put right. Let it catch up.
		k.wall, k.now = wall, max(wall, k.now.Add((passed+1)/2))
	case k.verdict == Fast && k.now.Sub(k.Vouched()) > Tolerance:
		// It is creeping ahead. What Now gained with it would have to be lost again, by making waits longer.
		k.wall, k.now = wall, k.now.Add(min(really, (passed+1)/2))
	case k.verdict != InStep:
		k.wall, k.now = wall, k.now.Add(really)
	default:
		k.wall, k.now = wall, k.now.Add(passed)
	}
	return false
}

func (k *Keeper) doubt() {
	clear(k.storage)
	if k.verdict != Unchecked || k.firstDoubted == 0 || k.now.Sub(k.doubted) >= longestWait {
		k.firstDoubted = k.now
	}
	k.doubted, k.verdict, k.votes = k.now, Unchecked, [verdicts]int{Unchecked: k.voters}
	k.race.unvouched, k.race.lately, k.race.racedAt, k.carried = 0, 0, 0, 0
	k.fallen, k.peers, k.lastLeap, k.checked, k.mayHaveStopped = 0, nil, 0, false, false
	k.sensors, k.heard, k.creep = poll{began: k.wall}, heard{began: k.wall}, creep{}
}

// Hear takes the time of an authentic report that has just come straight from its sensor.
func (k *Keeper) Hear(id roster.SensorID, taken roster.Time) { k.hear(id, taken, true) }

// HearDelayed is Hear for a report that may have waited for any time, as in a backlog or to be sent again.
// It can show the clock to be slow, but not to be right. Hear may follow for the same report.
func (k *Keeper) HearDelayed(id roster.SensorID, taken roster.Time) { k.hear(id, taken, false) }

func (k *Keeper) hear(id roster.SensorID, taken roster.Time, direct bool) {
	lead, early := taken.Sub(k.wall), k.heard.early()
	if direct || lead > Tolerance {
		k.sensors.vote(id, lead)
	}
	k.proven = max(k.proven, min(taken, k.wall))
	k.heard.note(id, taken, k.wall, direct)
	k.witness.weigh(&k.heard, k.wall)
	if k.arrears.confirms(lead, direct) || k.heard.early() != early {
		k.decide()
	}
	if k.verdict == Unchecked && k.mostNodes() == InStep {
		// Storage and the sensor have both reached that time, and what comes with the report must not be dated before it.
		k.now = max(k.now, min(taken, k.wall))
	}
}

// HearCarried takes the time of an authentic digest that has come along the levee. It may have been on its way for long, so it gives no verdict.
// But a process that reaches no storage may never get one, and its Now has lost all of a stop or a pause.
// Review then moves that on as far as both the sensor and the wall clock have come.
func (k *Keeper) HearCarried(taken roster.Time) { k.carried = max(k.carried, min(taken, k.wall)) }

// HearLive follows Hear for a report that no backlog has held up between its storage node and this process.
func (k *Keeper) HearLive(id roster.SensorID, taken roster.Time) {
	k.arrears.hearLive(id, k.wall, taken.Sub(k.wall), true)
}

// HearResent is HearLive for a report that is not its reading's first sending.
func (k *Keeper) HearResent(id roster.SensorID, taken roster.Time) {
	k.arrears.hearLive(id, k.wall, taken.Sub(k.wall), false)
}

// Sensors is what the keeper needs to know of the sensors.
type Sensors interface {
	// Roster counts those that owe reports.
	Roster() int
	// Reported returns the time of the newest slot that most of them have reported.
	Reported() roster.Time
}

// Review must be called about once a second. While the wall clock is wrong, it moves Now on to a
// time that the other servers have reached, and also the sensors or a peer that is in step.
func (k *Keeper) Review(plan *roster.Plan, s Sensors) {
	if k.wall.Sub(k.sensors.began) >= plan.Period+timelyWithin {
		began := k.sensors.began
		if k.sensors.verdict == Fast {
			k.arrears.starved = 0 // a shortage takes no verdict back
		}
		k.heard.forget(began)
		k.sensors.close(k.wall, s.Roster())
		k.witness.endRound(began, k.sensors.verdict)
		if lead, fast := k.arrears.close(s.Roster()); fast && k.sensors.verdict == Unchecked {
			k.sensors.verdict, k.sensors.lead = Fast, lead
		}
		k.creep.nextRound()
	}
	if k.sensors.verdict == Fast && k.arrears.clears(s.Roster()) {
		k.sensors.verdict = Unchecked
	}
	k.reviewHeard(plan)
	lead, known := k.storageLead()
	if k.creep.follow(k.wall, lead, known); k.creep.outdates(&k.sensors) {
		k.sensors.verdict = Unchecked
	}
	if k.sensors.verdict != InStep || k.sensors.began == k.wall { // it sorts the roster
		k.reached = s.Reported()
	}
	if k.decide(); k.verdict == Unchecked && !k.awaited() {
		k.now = max(k.now, k.carried)
	}
	if k.reported = 0; k.now.Sub(k.Vouched()) > Tolerance {
		// Sensors report in turn, so most have reported within half a period.
		k.reported = s.Reported().Add(plan.Period / 2)
	}
	if lead, known := k.othersLead(); k.verdict.Wrong() && known && k.wall.Add(lead).Sub(k.now) > Tolerance {
		reached := max(s.Reported(), k.heard.reached(k.wall), plan.Start).Add(plan.Period)
		if peers, known := k.peersLead(); known {
			reached = max(reached, k.wall.Add(peers))
		} else if heard, known := k.heard.lead(); known && k.mostNodes() == Unchecked {
			reached = k.wall.Add(heard) // in an outage, most of the roster reaches nothing
		}
		k.now = max(k.now, min(k.wall.Add(lead), reached))
	}
}

// reviewHeard counts the reports that came on time, unless storage has settled the matter. The less a server
// says that the clock is off, the closer they must be to their dates to say otherwise.
func (k *Keeper) reviewHeard(plan *roster.Plan) {
	if k.heard.onTime, k.heard.overtaken = 0, false; k.Seconded() && !k.mayHaveStopped {
		return
	}
	k.heard.forget(k.wall.Add(-plan.Period - timelyWithin))
	within, early := timelyWithin, Tolerance
	if k.votes[Slow]+k.votes[Fast] > 0 {
		within = promptWithin
	}
	for o := range k.opinions {
		if o.verdict == Fast && o.lead >= -overdueAfter {
			within = timelyWithin
		} else if o.verdict == Slow && o.lead <= overdueAfter {
			early = earlyWithin
		}
	}
	k.heard.review(within, early)
	k.heard.reviewTurns(k.wall, plan.Period)
	k.mayHaveStopped = k.mayHaveStopped && k.heard.onTime == 0
}
