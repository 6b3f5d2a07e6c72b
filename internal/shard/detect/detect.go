package detect

import (
	"slices"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

const (
	// skew is how far ahead of the clock a reading may be dated.
	skew = 3 * time.Second

	// recentTrials is enough for relays that drop all they can.
	recentTrials = 512

	// spoilChance is the share of an honest sensor's blocks that may fail their
	// check with no spoiler about. None should; but a lower figure would alarm
	// before there are blocks enough to tell the spoiler from its neighbours.
	spoilChance = 0.1
	// spoilBar is the bar of such a block. No honest block is spoiled, so it costs no allowance.
	spoilBar = 14
	// freshRecord is the most periods by which a digest just heard can be older than the report that carries it.
	freshRecord = 8
)

// Detector watches the logs of one control shard. It is not safe for concurrent use.
type Detector struct {
	plan            *roster.Plan
	schedule        transceiver.Schedule
	owned, followed roster.Span
	disk            disk.Disk
	// income is one subregion's allowance. savings is the relay test's budget, which all the
	// subregions share.
	income     allowance
	savings    budget
	subregions []subregion
	sensors    roster.Table[*sensor]
	// traceOf and accounts hold the same accounts; the slice gives them an order.
	traceOf map[traceID]*reportTrace
	traces  []*reportTrace
	// began and asked are the times of the first review and of the last to have ended, and turn is
	// the subregion to search first.
	began, asked roster.Time
	turn         int
	review       review
}

// The tests, in the order in which an alarm gives their reasons.
const (
	byRefusal = iota
	byComparison
	byRelays
	bySpoils
	tests
)

type subregion struct {
	index int
	// logged is the time of the newest reading in its storage node's log, and
	// troubled is when that node was last not known to be well.
	logged, troubled roster.Time
	clock            logClock
	arrears          arrears
	// deadEndUntil is how long a relay's losses may be due to a dead end ahead of it.
	deadEndUntil roster.Time
	// shedUntil is how long its relays may be refusing repeats: see shedding.go.
	shedUntil roster.Time

	census     census
	comparator comparator
	unexcused  unexcused

	drops, spoils trialWindow
	// dismissed is the time up to which evidence has been used or discarded.
	dismissed roster.Time
	// spoiledAt is the time of the last spoiled block.
	spoiledAt roster.Time
	refusals  refusals

	verdicts [tests]verdict
	// toldAt is when the alarm was last updated.
	toldAt roster.Time
	// closed is set once the alarm is known to be closed. It starts unset, since another
	// process may have left the alarm open.
	closed bool

	// unsaved is the time of the oldest trial that differs from the disk's.
	unsaved roster.Time
}

// Open returns a detector for the owned subregions, with the evidence that it left on the disk. It
// may raise a given number of false alarms a day: see FalseAlarmsADay.
func Open(plan *roster.Plan, owned roster.Span, store disk.Disk, falseAlarms float64) (*Detector, error) {
	d := &Detector{
		plan: plan, schedule: transceiver.ScheduleOf(plan), owned: owned, followed: plan.Widen(owned, 2), disk: store,
		income:  allowance(falseAlarms / (24 * time.Hour).Seconds() / float64(max(fullNetwork, plan.Subregions()))),
		traceOf: map[traceID]*reportTrace{},
	}
	d.subregions = make([]subregion, d.followed.Len())
	for s := range d.followed.All {
		*d.subregion(s) = subregion{index: s, troubled: roster.Never, unsaved: roster.Never}
	}
	return d, d.load()
}

func (d *Detector) subregion(s int) *subregion { return &d.subregions[s-d.followed.First] }

// Report takes an authentic report from storage node logger's log, with the
// witness records in it that their origins vouch for and those that they do not.
// Resends and adopted copies count too.
func (d *Detector) Report(now roster.Time, logger int, r *report.Report, witnessed, spoiled []report.Claim) {
	taken := d.plan.TimeOf(r.Slot)
	if !d.followed.Contains(logger) || !d.followed.Contains(r.Subregion) {
		return
	}
	log, home, s := d.subregion(logger), d.subregion(r.Subregion), d.sensors.Get(r.Sensor)
	if s == nil {
		s = new(sensor)
		*d.sensors.At(r.Sensor) = s
	}
	if taken > now.Add(skew) {
		s.early = max(s.early, r.Period+1)
		return
	}
	log.logged = max(log.logged, taken)
	log.clock.note(taken)
	if r.Trail.Shedding {
		d.takeShedding(home, taken)
	}
	if r.HasReading {
		d.takeReading(now, log, home, s, r)
	} else {
		d.takeCourierReport(now, log, r, witnessed)
	}
	if now.Sub(taken) < traceFor {
		for _, claims := range [...][]report.Claim{witnessed, r.Earlier} {
			for _, c := range claims {
				d.claim(now, c)
			}
		}
		// One report a period speaks for a sensor, however many it sends.
		if len(r.Trail.Notes) > 0 && r.Period >= s.noted {
			s.noted = r.Period + 1
			for _, n := range r.Trail.Notes {
				d.note(now, taken, &r.Header, n)
			}
		}
		// A record that has waited out an outage says nothing of who is about now.
		stale := func(c report.Claim) bool { return c.Period < r.Period-freshRecord }
		if slices.ContainsFunc(spoiled, stale) {
			spoiled = slices.DeleteFunc(slices.Clone(spoiled), stale)
		}
		if len(spoiled) > 0 && d.owned.Contains(home.index) {
			home.spoiledAt = max(home.spoiledAt, taken)
		}
		if taken.Sub(home.spoiledAt) < quietFor && len(witnessed)+len(spoiled) > 0 && r.Period >= s.carried {
			s.carried = r.Period + 1
			home.spoils.add(d.blockTrial(taken, r.Sensor, witnessed, spoiled))
			home.spoils.stale = home.spoils.stale || len(spoiled) > 0
		}
	}
}

func (d *Detector) takeReading(now roster.Time, log, home *subregion, s *sensor, r *report.Report) {
	news := r.Period >= s.heard
	if news {
		d.hear(s, home, &r.Header)
	}
	content := plain
	if r.Alarming(d.plan) {
		content = alarming
	} else if r.TellsOfAlarm(d.plan) {
		content = witnessing
	}
	came := d.timingOfReading(log, &r.Header)
	var account *reportTrace
	if content == alarming {
		account = d.traceArrival(now, r, came)
	}
	if first := s.owed(r.Period); first != nil {
		lost := first.lost && came != inTime
		if account != nil {
			lost = account.lost(0)
		}
		d.learn(first, content, positionOf(&r.Header), lost)
		if row := home.census.row(first.at); row != nil && news && first.lost && content != alarming && log == home {
			row.rescued[first.from.strip()]++
		}
	}
	switch {
	case log == home:
		if content == alarming {
			home.refusals.accept(d.plan.TimeOf(r.Slot), !s.stored(r.Period))
		}
		s.inPrimary |= 1 << (s.heard - 1 - r.Period)
	case d.owned.Contains(home.index) && now.Sub(d.plan.TimeOf(r.Slot)) < traceFor && slices.Contains(d.plan.Backups(log.index), home.index):
		// A primary may be after the carriers of alarming digests too, so
		// those say nothing about the link.
		if content == alarming && !s.stored(r.Period) && news {
			home.refusals.lacking = min(home.refusals.lacking+1, 2*tooManyLacking)
		}
		if content != witnessing {
			home.refusals.watch(overheardReport{r.Slot, log, max(log.logged, home.logged)}, content == alarming)
		}
	}
}

// blockTrial tries a block's carrier, and each sensor whose record is in it.
func (d *Detector) blockTrial(taken roster.Time, carrier roster.SensorID, witnessed, spoiled []report.Claim) *trial {
	const maxParts = 32
	by := transceiver.OfSensor(carrier)
	t := &trial{At: taken, Origin: by, Bar: spoilBar, Block: true, Parts: make([]part, 1, min(maxParts, 1+len(witnessed)+len(spoiled)))}
	t.Parts[0] = part{Who: by, LastHolder: by, Accuser: by, Chance: spoilChance, Failed: len(spoiled) > 0}
	for i, c := range slices.Concat(spoiled, witnessed) {
		if len(t.Parts) < maxParts && d.plan.Exists(c.Sensor) {
			who := transceiver.OfSensor(c.Sensor)
			t.Parts = append(t.Parts, part{Who: who, LastHolder: who, Accuser: by, Chance: spoilChance, Failed: i < len(spoiled)})
		}
	}
	return t
}

// test searches a trial window that has new failures, and returns the work done.
// It searches the whole trial window once in each update, and in between only the
// recent trials, and those only while there is no verdict. A search is costly
// where there are culprits, so none is made while the last one's keep failing.
func (d *Detector) test(now roster.Time, s *subregion, test int, k *trialWindow, explain func(*alarmFigures) verdict) int {
	v := &s.verdicts[test]
	whole := now.Sub(k.searched) >= updateEvery
	if !k.stale || v.given() && !whole {
		return 0
	}
	trials := k.trials[max(0, len(k.trials)-recentTrials):]
	k.stale = false
	if whole {
		trials, k.searched = k.trials, now
	}
	if v.given() && k.found.culprits != nil {
		if y := k.tally(now, k.found); y.current && now.Sub(y.latest) < quietFor/2 {
			v.renew(explain(&y))
			return len(trials)
		}
	}
	if h, found := judge(trials, d.plan.Sensors[s.index]); found {
		if y := k.tally(now, h); y.current || !v.given() {
			v.renew(explain(&y))
			k.found = h
		}
	}
	return len(trials)
}

// Dismiss drops an owned subregion's evidence up to the time at which an
// operator cleared its alarm. The next alarm needs a case of its own.
func (d *Detector) Dismiss(index int, cleared roster.Time) {
	if s := d.subregion(index); cleared > s.dismissed {
		s.dismiss(cleared)
		d.save(s)
	}
}

func (s *subregion) dismiss(until roster.Time) {
	s.dismissed = until
	s.comparator.dismiss(until)
	s.unexcused.bets.dismiss(until)
	for _, k := range []*trialWindow{&s.drops, &s.spoils} {
		k.trials = slices.Clone(k.since(until + 1))
	}
	for i := range s.verdicts {
		if s.verdicts[i].Since <= until {
			s.verdicts[i] = verdict{}
		}
	}
}
