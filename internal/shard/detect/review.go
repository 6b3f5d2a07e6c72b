package detect

import (
	"slices"

	"example.com/levee/internal/proto/roster"
)

// A review weighs the evidence, about once a second. In a flooded shard that takes 25 ms, for which every query
// would wait. So it goes in steps, and reports may come between them. See journal/small-answers-again.md.

// Work is counted in looks at a trace, which take about 0.1 µs. So a step takes a few milliseconds.
const (
	stepWork                             = 32 << 10
	updateWork, trialWork, subregionWork = 8, 16, 1024

	// trialsAReview bounds the searches of one review, to a millisecond or two.
	trialsAReview = 1024
)

type reviewStage int

const (
	noReview reviewStage = iota
	settlingTraces
	searchingTrials
	judgingSubregions
)

// review is the one that is under way.
type review struct {
	// at is when it began. It judges as of then.
	at    roster.Time
	stage reviewStage
	// next is the trace, or the owned subregion, that its stage has reached.
	next int
}

// Findings makes a whole review at once.
func (d *Detector) Findings(now roster.Time, well func(subregion int) bool) (all []Finding) {
	for d.BeginReview(now, well); d.Reviewing(); {
		all = append(all, d.Step(now, well)...)
	}
	return all
}

// Reviewing reports whether a review has steps left.
func (d *Detector) Reviewing() bool { return d.review.stage != noReview }

// BeginReview should be called about once a second, once the last has ended. Well says
// whether a subregion's storage node has been answering without trouble since the last began.
func (d *Detector) BeginReview(now roster.Time, well func(subregion int) bool) {
	if d.began == 0 {
		d.began, d.asked = now, now
	}
	for i := range d.subregions {
		s := &d.subregions[i]
		isWell := well(s.index)
		if s.arrears.observe(now, isWell); now == d.began || !isWell {
			s.troubled = now
		}
		// A clock that was fast must not blind the tests until its time has come.
		s.dismissed = min(s.dismissed, now)
		s.deadEndUntil = min(s.deadEndUntil, now.Add(deadEndFor))
		s.shedUntil = min(s.shedUntil, now.Add(skew+shedFor))
		s.comparator.rewind(now)
	}
	d.savings.save(max(0, now.Sub(d.asked)))
	d.review = review{at: now, stage: settlingTraces}
}

// Step goes on with the review, and returns the alarms to open, update or close. It asks
// again whether the nodes are well, so no loss is judged without the trouble that has come since the review began.
func (d *Detector) Step(now roster.Time, well func(subregion int) bool) (findings []Finding) {
	for i := range d.subregions {
		if s := &d.subregions[i]; !well(s.index) {
			s.troubled = now
		}
	}
	for r, work := &d.review, 0; d.Reviewing() && work < stepWork; {
		switch r.stage {
		case settlingTraces:
			if work += d.settleTraces(stepWork - work); r.next == len(d.traces) {
				r.stage, r.next = searchingTrials, 0
			}
		case searchingTrials:
			work += trialWork * d.searchTrials(r.at)
			r.stage = judgingSubregions
		default:
			if f, changed := d.judgeSubregion(r.at, d.subregion(d.owned.First+r.next)); changed {
				findings = append(findings, f)
			}
			work += subregionWork
			if r.next++; r.next == d.owned.Len() {
				d.asked, r.stage = r.at, noReview
			}
		}
	}
	return findings
}

// settleTraces brings the trials of the review's next traces up to date, and forgets old traces. It returns the work done.
func (d *Detector) settleTraces(mostWork int) (work int) {
	kept, next := d.review.next, d.review.next
	for ; next < len(d.traces) && work < mostWork; next++ {
		r := d.traces[next]
		d.countLateCouriers(r)
		if work++; r.changed && r.home != nil && len(r.handoffs) > 0 {
			d.updateTrial(r)
			work += updateWork
		}
		if d.review.at.Sub(r.at) < traceFor {
			d.traces[kept], kept = r, kept+1
		} else {
			delete(d.traceOf, r.traceID)
		}
	}
	d.traces, d.review.next = slices.Delete(d.traces, kept, next), kept
	return work
}

// searchTrials gives the subregions their turns, and returns how many trials it has searched.
func (d *Detector) searchTrials(now roster.Time) (trials int) {
	for n := 0; trials < trialsAReview && n < d.owned.Len(); n++ {
		d.turn = (d.turn + 1) % d.owned.Len()
		s := d.subregion(d.owned.First + d.turn)
		// While the comparison keeps the alarm open, the relay test could add nothing.
		if now.Sub(s.verdicts[byComparison].Latest) > quietFor/2 {
			trials += d.test(now, s, byRelays, &s.drops, (*alarmFigures).dropped)
		}
		trials += d.test(now, s, bySpoils, &s.spoils, (*alarmFigures).spoiled)
	}
	return trials
}

// judgeSubregion returns the change to its alarm, if any.
func (d *Detector) judgeSubregion(now roster.Time, s *subregion) (_ Finding, changed bool) {
	d.compare(s)
	d.compareUnexcused(now, s)
	d.checkRefusals(now, s)
	if now.Sub(s.spoiledAt) > quietFor {
		s.spoils = trialWindow{}
	}
	f, changed := d.finding(now, s)
	if changed || d.saveDue(now, s.index) {
		d.save(s)
	}
	return f, changed
}
