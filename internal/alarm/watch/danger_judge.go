package watch

import (
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/observed"
	"example.com/levee/internal/proto/roster"
)

// dangerJudge holds readings against the danger rules, without the process's lock. It has no way to take that lock or to reach what
// it guards. It sees only the ledger's reads, which have a lock of their own, and the copies that it was briefed with.
// What it finds goes in those copies, until the monitor files it.
//
// Invariant: only JudgeDanger and the work which that sets aside use the judge, and those never overlap.
type dangerJudge struct {
	timing
	ledger          judgedLedger
	owned, followed roster.Span

	// rules has only the editions.
	rules rulebook
	// briefs has one for each followed subregion.
	briefs []brief
	// flooded counts those that had an open danger at the last briefing.
	flooded int

	// tallies are for the present and the recent past. A look further back has its own.
	tallies *danger.Tallies
	census  *census
	// expected keeps the ledger's ExpectedIn since expectedAt, for as long as the census keeps a count.
	expected   map[outageAt][roster.Kinds]int
	expectedAt roster.Time
}

// judgedLedger is those of the ledger's methods that may overlap a change of it.
type judgedLedger interface {
	Covers(s int) bool
	AppendHeard(all []observed.Reading, s int, kind roster.Kind, from, to roster.Time) []observed.Reading
	AppendStamps(all []observed.Stamp, s int, first, last roster.Period) []observed.Stamp
	WithoutBeyond(readings []observed.Reading, t roster.Time) []observed.Reading
	SilentSlots(s int, kind roster.Kind, from, to roster.Time) int
	SilentBeside(s, other int, kind roster.Kind, from, to roster.Time) int
	ExpectedIn(o ledger.Outage, s int, p roster.Period) [roster.Kinds]int
}

// brief is what the judge knows of one subregion, besides its readings.
type brief struct {
	// log is a copy of the subregion's, made when that had so many events. The findings have been added to it since.
	log      *alarm.Log
	events   int
	findings []*alarm.Event
	// standing is what the log has, or nil if that has yet to be worked out.
	standing []stand

	// undisturbedSince is Watcher.undisturbedSince, and dead is from the subregion's silence.
	undisturbedSince roster.Time
	dead             []api.Sensor

	// The rest is the judge's own, and outlasts a briefing.
	// calmSince is when each standing cause began to look ceased, since it was last raised.
	calmSince map[string]calm
	// calmCells has the open cells that look calm.
	calmCells map[dangerRow]calmCells
	// margins are those of the rules with long windows.
	margins []margin
	// turnSought is when hasTurned last worked out a rate, and the mean reading then.
	turnSought struct {
		at   roster.Time
		mean float64
	}
}

func newDangerJudge(plan *roster.Plan, l *ledger.Ledger, owned, followed roster.Span) *dangerJudge {
	j := &dangerJudge{timing: timing{plan}, ledger: l, owned: owned, followed: followed, briefs: make([]brief, followed.Len()),
		census: newCensus(plan, l), expected: map[outageAt][roster.Kinds]int{}}
	j.tallies = danger.NewTallies(plan, j.source())
	for i := range j.briefs {
		j.briefs[i].calmSince = map[string]calm{}
	}
	return j
}

// briefJudge gives the judge the process's state as it is. The judge must have no findings.
func (w *Watcher) briefJudge() {
	j := w.danger.judge
	w.danger.rules.follow()
	j.rules = rulebook{editions: w.danger.rules.editions}
	j.flooded = 0
	for _, sub := range w.layout.Subregions {
		b := j.briefOf(sub.Index)
		if events := len(sub.Alarms.Events()); b.log == nil || b.events != events {
			b.log, b.events, b.standing = sub.Alarms.Copy(), events, nil
		}
		if j.openDanger(sub.Index) != nil {
			j.flooded++
		}
	}
	for _, s := range w.danger.toBeJudged() {
		for near := range w.plan.Widen(roster.Span{First: s, Last: s}, 1+w.plan.Reach).All {
			if j.followed.Contains(near) {
				sub, b := w.layout.Subregion(near), j.briefOf(near)
				b.undisturbedSince, b.dead = w.undisturbedSince(sub), append(b.dead[:0], w.states.of(sub).silence.dead...)
			}
		}
	}
}

func (j *dangerJudge) briefOf(s int) *brief { return &j.briefs[s-j.followed.First] }

func (j *dangerJudge) logOf(s int) *alarm.Log { return j.briefOf(s).log }

// record keeps an event for the monitor to file. Until then the judge goes on as if it had been.
func (j *dangerJudge) record(s int, ev *alarm.Event) {
	b, ordered := j.briefOf(s), *ev
	b.log.Order(&ordered)
	b.log.Add(ordered)
	b.findings, b.standing = append(b.findings, ev), nil
}

// takeFindings returns a subregion's, and how many events its log had before them.
func (j *dangerJudge) takeFindings(s int) (findings []*alarm.Event, after int) {
	b := j.briefOf(s)
	if findings = b.findings; findings != nil {
		b.log, b.findings = nil, nil
		b.margins = nil // if they are not filed, the long windows must be judged again too
	}
	return findings, b.events
}

// begin readies some tallies for one look at a subregion. It needs exactly the readings of the rules' windows that end after some time.
func (j *dangerJudge) begin(l evaluation, tallies *danger.Tallies, after roster.Time, rules []*danger.Rule) evaluation {
	var longest time.Duration
	for _, r := range rules {
		longest = max(longest, recentFor(r))
	}
	tallies.Begin(l.now, after.Add(-longest))
	if l.now.Sub(j.expectedAt).Abs() >= recountAfter {
		clear(j.expected)
		j.expectedAt = l.now
	}
	l.seen = &evidence{Tallies: tallies, judge: j, subregion: l.subregion}
	return l
}

// judgedSource is the danger.Source of a judge.
type judgedSource struct {
	judgedLedger
	judge *dangerJudge
}

func (j *dangerJudge) source() judgedSource { return judgedSource{j.ledger, j} }

// outageAt is all that ExpectedIn goes by. The dead of one time are among those of any later one, so their number tells them apart.
type outageAt struct {
	subregion, dead int
	period          roster.Period
	began           roster.Time
}

// OutageIn implements danger.Source.
func (source judgedSource) OutageIn(s int, kind roster.Kind, from, newest roster.Time) danger.Outage {
	j := source.judge
	outage, strays := ledger.Outage{Dead: j.deadIn(s, newest)}, false
	if j.followed.Contains(s) {
		outage.Began, strays = downSince(j.logOf(s), newest), from >= j.briefOf(s).undisturbedSince
	}
	at := outageAt{s, len(outage.Dead), j.plan.PeriodAt(newest), outage.Began}
	expected, counted := j.expected[at]
	if !counted {
		expected = j.ledger.ExpectedIn(outage, s, at.period)
		j.expected[at] = expected
	}
	return danger.Outage{Sensors: expected[kind], Dead: outage.Dead, Strays: strays}
}

// deadIn returns the sensors that are known to have taken no reading since some time, wherever those of a subregion can have walked.
func (j *dangerJudge) deadIn(s int, since roster.Time) (dead map[roster.SensorID]bool) {
	for near := range j.plan.Around(s).All {
		if !j.owned.Contains(near) {
			continue
		}
		for _, sensor := range j.briefOf(near).dead {
			if sensor.LastHeard != nil && roster.TimeOf(sensor.LastHeard.UTC()) >= since {
				continue
			}
			if dead == nil {
				dead = map[roster.SensorID]bool{}
			}
			dead[roster.SensorID(sensor.Sensor)] = true
		}
	}
	return dead
}
