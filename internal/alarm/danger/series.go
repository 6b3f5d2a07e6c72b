package danger

import (
	"slices"
	"sort"
	"time"

	"example.com/levee/internal/ledger/observed"
	"example.com/levee/internal/proto/roster"
)

// series is the part of Tallies for one subregion and kind: the readings of a run of whole periods.
//
// Invariant: each running tally counts just the readings that are held in its window, which lies within the periods.
type series struct {
	*Tallies
	seriesKey
	// first is the first period. Each has the stamp that it had just before it was read.
	first   roster.Period
	stamped []observed.Stamp
	// readings are oldest first. Within a look they are only added to, so no slice of them changes.
	readings []Reading
	running  []*running

	// updatedIn is the last look that it was brought up to date in.
	updatedIn int
	// used spans what has been read since it was last tidied.
	used     Span
	tidiedAt roster.Time
}

// running is the tally of the readings in from < time <= to. It serves all rules with the limit and window of one.
type running struct {
	Tally
	rule     *Rule
	from, to roster.Time
	used     bool
}

// furthestJump is how far from the periods that are held a read may be, and still extend them.
// With a wrong clock, two times that may be the present can be years apart.
const furthestJump = 2 * time.Hour

// between returns those of some readings, which are oldest first, that were taken in from < time <= to.
func between(readings []Reading, from, to roster.Time) []Reading {
	first := takenBy(readings, from)
	return slices.Clip(readings[first:max(first, takenBy(readings, to))])
}

// takenBy counts those that were taken at or before a time.
func takenBy(readings []Reading, t roster.Time) int {
	return sort.Search(len(readings), func(i int) bool { return readings[i].Taken > t })
}

// end returns the period after the last.
func (s *series) end() roster.Period { return s.first + roster.Period(len(s.stamped)) }

// before returns the last time before a period.
func (s *series) before(p roster.Period) roster.Time { return s.plan.PeriodStart(p) - 1 }

// periodsOf returns the first period, and the one after the last, that can have readings in from < time <= to.
func (s *series) periodsOf(from, to roster.Time) (first, end roster.Period) {
	return max(0, s.plan.PeriodAt(from+1)), s.plan.PeriodAt(to) + 1
}

func (s *series) read(from, to roster.Time) []Reading {
	first, end := s.periodsOf(from, to)
	if first >= end {
		return nil
	}
	s.used = s.used.Join(Span{from, to})
	if first < s.first || end > s.end() {
		s.extend(first, end)
	}
	return between(s.readings, from, to)
}

// extend has the series hold some periods.
func (s *series) extend(first, end roster.Period) {
	if jump := roster.Period(furthestJump / s.plan.Period); len(s.stamped) == 0 || first-s.end() > jump || s.first-end > jump {
		s.first, s.stamped, s.readings, s.running = first, nil, nil, nil
	}
	if first < s.first {
		stamps := s.source.AppendStamps(nil, s.subregion, first, s.first-1)
		s.stamped, s.readings = append(stamps, s.stamped...), append(s.fetch(nil, first, s.first), s.readings...)
		s.first = first
	}
	if next := s.end(); end > next {
		s.stamped = s.source.AppendStamps(s.stamped, s.subregion, next, end-1)
		s.readings = s.fetch(s.readings, next, end)
	}
}

// fetch appends the source's readings of some periods, oldest first.
func (s *series) fetch(all []Reading, first, end roster.Period) []Reading {
	had := len(all)
	all = s.source.AppendHeard(all, s.subregion, s.kind, s.before(first), s.before(end))
	s.sortByTime(all[had:])
	return all
}

// sortByTime is a stable sort for readings that come in a few runs, each in order, as a period's rows, bands and carried digests do.
func (t *Tallies) sortByTime(all []Reading) {
	for sorted := runIn(all); sorted < len(all); sorted += len(t.run) {
		t.run = append(t.run[:0], all[sorted:][:runIn(all[sorted:])]...)
		// The run is merged in from its end, so only the readings that are later than its first move.
		for i, j := sorted-1, len(t.run)-1; j >= 0; {
			if i >= 0 && all[i].Taken > t.run[j].Taken {
				all[i+j+1], i = all[i], i-1
			} else {
				all[i+j+1], j = t.run[j], j-1
			}
		}
	}
}

// runIn counts the first readings that are in order.
func runIn(all []Reading) int {
	n := min(1, len(all))
	for n < len(all) && all[n-1].Taken <= all[n].Taken {
		n++
	}
	return n
}

// update reads again those of the look's periods that have changed. Once in a while, it does so for all.
func (s *series) update() {
	since := s.exactSince
	if s.now.Sub(s.tidiedAt).Abs() >= staleAtMost {
		s.tidy()
		since = 0
	}
	first := max(s.first, s.plan.PeriodAt(since))
	if first >= s.end() {
		return
	}
	s.stamps = s.source.AppendStamps(s.stamps[:0], s.subregion, first, s.end()-1)
	for i, stamp := range s.stamps {
		if p := first + roster.Period(i); stamp != s.stamped[p-s.first] {
			s.stamped[p-s.first] = stamp
			s.readAgain(p)
		}
	}
}

// readAgain replaces a period's readings, and counts the difference.
func (s *series) readAgain(p roster.Period) {
	s.fresh = s.fetch(s.fresh[:0], p, p+1)
	first, end, fresh := takenBy(s.readings, s.before(p)), takenBy(s.readings, s.before(p+1)), s.fresh
	for first < end && len(fresh) > 0 && s.readings[first] == fresh[0] {
		first, fresh = first+1, fresh[1:]
	}
	for first < end && len(fresh) > 0 && s.readings[end-1] == fresh[len(fresh)-1] {
		end, fresh = end-1, fresh[:len(fresh)-1]
	}
	s.count(s.readings[first:end], -1)
	s.count(fresh, +1)
	s.readings = slices.Replace(s.readings, first, end, fresh...)
}

// count has the tallies take in some readings that have come, or for a sign of -1 gone.
func (s *series) count(readings []Reading, sign int32) {
	if len(readings) == 0 {
		return
	}
	for _, r := range s.running {
		r.add(r.rule, between(readings, r.from, r.to), sign)
	}
}

// tally moves a rule's running tally to a window.
func (s *series) tally(rule *Rule, from, to roster.Time) *Tally {
	window := s.read(from, to)
	i := slices.IndexFunc(s.running, func(r *running) bool { return r.rule.beyond == rule.beyond && r.rule.Over == rule.Over })
	if i < 0 {
		i, s.running = len(s.running), append(s.running, &running{rule: rule})
	}
	r := s.running[i]
	if from >= r.to || to <= r.from {
		r.Tally = Tally{}
		r.add(rule, window, +1)
	} else if to != r.to { // two of these four are empty
		r.add(rule, between(s.readings, r.from, from), -1)
		r.add(rule, between(s.readings, to, r.to), -1)
		r.add(rule, between(s.readings, from, r.from), +1)
		r.add(rule, between(s.readings, r.to, to), +1)
	}
	r.from, r.to, r.readings, r.used = from, to, window, true
	return &r.Tally
}

// tidy lets go of whatever has not been used since the last time.
func (s *series) tidy() {
	s.running = slices.DeleteFunc(s.running, func(r *running) bool { return !r.used })
	for _, r := range s.running {
		r.used, r.readings = false, nil
	}
	first, end := s.periodsOf(s.used.From, s.used.To)
	first, end = max(first, s.first), min(end, s.end())
	if first >= end {
		s.stamped, s.readings, s.running = nil, nil, nil
	} else {
		s.readings = slices.Clone(between(s.readings, s.before(first), s.before(end)))
		s.first, s.stamped = first, slices.Clone(s.stamped[first-s.first:end-s.first])
	}
	s.used, s.tidiedAt = Span{}, s.now
}
