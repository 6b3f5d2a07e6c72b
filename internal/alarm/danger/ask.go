package danger

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// A danger asks for attention whenever a rule is met by the readings that no earlier ask covers. Covered readings
// count as calm. So a mistake here asks too often, and a further ask can only ever take others away.

// Ask is one call for an operator's attention, with all that it showed. It is a stored format.
type Ask struct {
	// At is the end of the window that it showed.
	At   roster.Time
	Rule api.Threshold
	// Strips has a bit for each strip in which it showed the danger.
	Strips uint64 `cbor:",omitempty"`
	// Marks has each sensor that was beyond the Limit, the furthest first.
	Limit roster.Value `cbor:",omitempty"`
	Marks []Mark       `cbor:",omitempty"`
	// Grown is the size that it asked about, if it asked about growth. Risen says that only one sensor's own readings showed that.
	Grown int  `cbor:",omitempty"`
	Risen bool `cbor:",omitempty"`
	// Unmet says that it asked about growth while the rule was not met. It covers no reading.
	Unmet bool `cbor:",omitempty"`
	// Reminder says that nothing was new, and the last ask had only grown old.
	Reminder bool `cbor:",omitempty"`
	// Why is a sentence for operators, and KM the place of what was new, if it has one.
	Why string      `cbor:",omitempty"`
	KM  api.KMRange `cbor:",omitzero"`
}

// Case is all that decides whether one subregion asks.
type Case struct {
	Plan      *roster.Plan
	Subregion int
	// OutOfService is how many fewer sensors of the rule's measure the subregion has than were planned.
	OutOfService int
	// Heard returns the readings of the rule's measure in from < time <= to, oldest first. They are the
	// subregion's own for a side of 0, and otherwise a neighbour's. Nobody changes them.
	Heard func(side int, from, to roster.Time) []Reading
	// Tallies, unless they are nil, have the same readings as Heard. They only save time.
	Tallies *Tallies
	// Beyond returns those across the borders that count towards this danger's growth. It may be nil.
	Beyond func(from, to roster.Time) []Reading
	// Rules are those in force in the subregion. A calm is one of them all.
	Rules []*Rule
	// Asks are those that have been made, in any order. Only those of Around matter.
	Asks []Ask
	// Stood has the times at which the danger has had an alarm, whether or not the rule was met.
	Stood []Span
	// Remind is how long an ask covers anything, and Restored when the network was last restored, or 0.
	Remind   time.Duration
	Restored roster.Time
	// AtLeast is as for Spells.
	AtLeast int
}

// Span is the ends of the first and the last of some windows. It is a stored format.
type Span struct{ From, To roster.Time }

// Widen returns the span with so much more at each end.
func (s Span) Widen(by time.Duration) Span { return Span{s.From.Add(-by), s.To.Add(by)} }

// Overlaps reports whether two spans have a time in common.
func (s Span) Overlaps(o Span) bool { return s.From <= o.To && o.From <= s.To }

// Join takes the zero Span for none.
func (s Span) Join(o Span) Span { return Span{min(cmp.Or(s.From, o.From), o.From), max(s.To, o.To)} }

// Has reports whether a time is in the span.
func (s Span) Has(t roster.Time) bool { return s.From <= t && t <= s.To }

// every yields the times in the span that are multiples of some length.
func (s Span) every(d time.Duration) iter.Seq[roster.Time] {
	return func(yield func(roster.Time) bool) {
		for t := roundUp(s.From, d); t <= s.To; t = t.Add(d) {
			if !yield(t) {
				return
			}
		}
	}
}

// Around returns the times of the asks that can bear on some windows.
func (s Span) Around(remind time.Duration) Span { return s.Widen(overdue(remind)) }

// overdue returns how long after an ask a reminder is still known for one. A backlog's may be found well after it fell due.
func overdue(remind time.Duration) time.Duration { return 2*remind + 30*time.Minute }

// Uncovered returns the asks that a rule must make for the windows that end in from < time <= to. It reads no clock,
// and does not know whether a reading is late. Given its own asks as well, it returns none. unsure is as for Spells.
func (r *Rule) Uncovered(c Case, from, to roster.Time) (asks []Ask, unsure bool) {
	t := r.try(c, Span{from, to})
	for side := -1; side <= 1; side++ {
		t.uncounted(side, to-1, to) // which tells the memory what has changed
	}
	t.past.forgetChanged()
	// Most windows have too few readings beyond the limit to be worth a look.
	heard := t.uncounted(0, from.Add(-r.Window()), to)
	beyond := make([]roster.Time, 0, len(heard))
	for i := range heard {
		if r.isBeyond(&heard[i]) {
			beyond = append(beyond, heard[i].Taken)
		}
	}
	upTo := func(t roster.Time) int32 {
		n, _ := slices.BinarySearch(beyond, t+1)
		return int32(n)
	}
	step := roster.Time(r.Step())
	for end := from; end < to; {
		before := end
		end = min(to, end-end%step+step)
		var ask *Ask
		mayMeet, doubt := r.Rise != nil || r.reachable(upTo(end)-upTo(end.Add(-r.Window()))), false
		if mayMeet && end > t.coveredUntil {
			ask, doubt = t.met(end)
		}
		if unsure = unsure || doubt; ask == nil && (mayMeet || t.stood(end)) && (end == to || before/roster.Time(growthEvery) != end/roster.Time(growthEvery)) {
			ask = t.grown(end)
		}
		if ask != nil {
			ask.At, ask.Rule, ask.Limit = end, r.Threshold, r.limit()
			ask.Marks = ask.marksOf(t.heights(end))
			asks, t.asks, t.continued, t.earlier = append(asks, *ask), append(t.asks, *ask), nil, nil
		}
	}
	return asks, unsure
}

// trial is one rule's pass over some windows.
type trial struct {
	*Rule
	Case
	ends Span
	// memory is how long a reading keeps its strips lively, and counts towards growth.
	memory time.Duration
	// asks are those of the rule's class that may cover any of the windows.
	asks []Ask
	// earlier has all that are known, the newest first, once flared has needed them.
	earlier []Ask
	// lenient is set while a reminder is told from news.
	lenient bool
	grid    grid
	runs    *strips
	past    *memory
	// These keep what showedRule, heights, highestAt and profileAt have found.
	showed    map[roster.Time]bool
	heightsAt map[roster.Time][]Reading
	highest   map[roster.Time][]int
	profiles  map[roster.Time]*profile
	// stride has been tried for the windows up to strodeUntil, and has found that none up to coveredUntil asks.
	strodeUntil, coveredUntil roster.Time
	// continued has each ask's strips that are still in its spell, at the step that ends at continuedAt.
	continued   []uint64
	continuedAt roster.Time
}

func (r *Rule) try(c Case, ends Span) *trial {
	t := &trial{Rule: r, Case: c, ends: ends, memory: memoryOf(c.Plan, r.Threshold), grid: gridOf(c.Plan),
		showed: map[roster.Time]bool{}, heightsAt: map[roster.Time][]Reading{}, highest: map[roster.Time][]int{}, profiles: map[roster.Time]*profile{}}
	if t.past = newMemory(); c.Tallies != nil {
		t.past = c.Tallies.seriesOf(c.Subregion, r.Measures).memory
	}
	for _, a := range c.Asks {
		if SameClass(a.Rule, r.Threshold) && ends.Widen(c.Remind).Has(a.At) {
			t.asks = append(t.asks, a)
		}
	}
	return t
}

// SameClass reports whether two rules are about one measure and one direction: above, below or rising.
func SameClass(a, b api.Threshold) bool {
	return a.Kind == b.Kind && (a.Above == nil) == (b.Above == nil) && (a.Below == nil) == (b.Below == nil)
}

// Same reports whether two rules have the same contents. It is asked of every record of an open alarm, many times a second.
func Same(a, b api.Threshold) bool {
	equal := func(x, y *float64) bool { return x == y || x != nil && y != nil && *x == *y }
	limits := equal(a.Above, b.Above) && equal(a.Below, b.Below) && equal(a.Rise, b.Rise)
	a.Above, a.Below, a.Rise = b.Above, b.Below, b.Rise
	return limits && a == b
}

func asGrave(a, b api.Threshold) bool { return a.Level == b.Level || a.Level == api.LevelAction }

// inForce yields the asks that can cover the window with some end, each with its strips that have been in one spell ever since.
func (t *trial) inForce(end roster.Time) iter.Seq2[*Ask, uint64] {
	if step := stepOf(end); t.continued == nil || t.continuedAt != step {
		t.continued, t.continuedAt = make([]uint64, len(t.asks)), step
		for i := range t.asks {
			t.continued[i] = t.spells().continued(&t.asks[i], step)
		}
	}
	// The windows that have only a lost network's last readings are no news.
	resumed := end > t.Restored && slices.ContainsFunc(t.asks, func(a Ask) bool { return a.At < t.Restored }) &&
		len(t.uncounted(0, max(t.Restored, end.Add(-t.memory)), end)) > 0
	return func(yield func(*Ask, uint64) bool) {
		for i := range t.asks {
			a := &t.asks[i]
			if end.Sub(a.At).Abs() < t.Remind && (!resumed || a.At >= t.Restored) && !yield(a, t.continued[i]) {
				return
			}
		}
	}
}

// tallyFor counts a rule's window with some end, on one side. It is good until the next call for that side.
func (c *Case) tallyFor(r *Rule, side int, end roster.Time) *Tally {
	if c.Tallies == nil {
		return r.tally(c.Heard(side, end.Add(-r.Window()), end))
	}
	return c.Tallies.Tally(c.Subregion+side, r, end)
}

func (c *Case) besideFor(r *Rule, end roster.Time) Beside {
	return func(side int) *Tally { return c.tallyFor(r, side, end) }
}

// uncounted is Heard for a caller that needs neither Among nor Stray.
func (t *trial) uncounted(side int, from, to roster.Time) []Reading {
	if t.Tallies == nil {
		return t.Heard(side, from, to)
	}
	return t.Tallies.Readings(t.Subregion+side, t.Measures, from, to)
}

// metAt is counts for the whole window with some end, whatever has been asked.
func (t *trial) metAt(end roster.Time, atLeast int) bool {
	met, _ := t.countsBy(t.tallyFor(t.Rule, 0, end), end, atLeast, t.beside(end))
	return met
}

func (t *trial) stood(end roster.Time) bool {
	return slices.ContainsFunc(t.Stood, func(s Span) bool { return s.Has(end) })
}

func (t *trial) window(end roster.Time) []Reading { return t.Heard(0, end.Add(-t.Window()), end) }

func (t *trial) beside(end roster.Time) Beside { return t.besideFor(t.Rule, end) }

// met returns an ask if the readings that are not covered meet the rule, in the window with some end.
func (t *trial) met(end roster.Time) (_ *Ask, unsure bool) {
	if !t.metAt(end, 0) {
		return nil, false
	}
	rest, covered := t.rest(end)
	if met, unsure := t.counts(rest, end, t.AtLeast, t.beside(end)); !met {
		t.stride(rest, end)
		return nil, unsure
	}
	ask := &Ask{}
	t.show(ask, rest, end)
	t.explain(ask, rest, end)
	ask.Strips |= covered // so that a danger has one reminder
	return ask, false
}

// strideAtMost is less than it takes for a cover to be lost and regained. A calm, a break
// or a reminder ends it for good, and a flare for minutes, unless that is one of chance.
const strideAtMost = 30 * time.Second

// stride passes over the next windows, if too few readings are uncovered, in this one and the last of them together, for any to meet the rule.
func (t *trial) stride(rest []Reading, end roster.Time) {
	ahead := min(t.ends.To, end.Add(min(t.Window(), strideAtMost)))
	if t.Rise != nil || end < t.strodeUntil || ahead.Sub(end) <= t.Step() {
		return
	}
	later, _ := t.rest(ahead)
	both := t.tally(rest)
	both.add(t.Rule, later, +1)
	if t.strodeUntil = ahead; !t.reachable(t.mostBeyond(both)) {
		t.coveredUntil = ahead
	}
}

// Answers reports whether one who is shown this ask need not be shown another, which a second replica made about the same time.
func (a *Ask) Answers(other *Ask) bool {
	no := func() bool { return false }
	return SameClass(a.Rule, other.Rule) && asGrave(a.Rule, other.Rule) && a.At.Sub(other.At).Abs() <= time.Duration(other.Rule.Over) &&
		other.Strips&^a.Strips == 0 && (other.Unmet || !a.Unmet) &&
		!slices.ContainsFunc(other.Marks, func(m Mark) bool {
			return grown(other.size(m.Value), int(other.Limit)) && other.growthOver(a, other.Marks, slices.Index(other.Marks, m), risenRest, no, no) != none
		})
}
