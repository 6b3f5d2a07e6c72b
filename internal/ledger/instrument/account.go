package instrument

import (
	"errors"
	"fmt"
	"slices"

	"example.com/levee/api"
)

// Question is what an answer asks of each of its instruments.
type Question struct {
	// The window is From < time <= To. Now is the present, by a clock that has been checked.
	From, To, Now api.Time
	// Borders, unless it is nil, has the readings summed up. The steps lie between each and the next, within the window.
	Borders []api.Time `json:",omitempty"`
}

// ErrTooMany means that a part has more rows than it was allowed.
var ErrTooMany = errors.New("too many rows")

// Rows returns how many an instrument's part has if it has reported as it owes.
func (q Question) Rows(in *api.Instrument) int {
	if q.Borders == nil {
		return Slots(in, q.From, min(q.To, q.Now))
	}
	first, last := q.steps(in)
	return max(0, last-first+1)
}

// stepOf returns the number of the step that holds a time. It is out of their range if none does.
func (q Question) stepOf(t api.Time) int {
	after, _ := slices.BinarySearch(q.Borders, t)
	return after - 1
}

// Reach returns the part of the window in which an instrument can have a reading.
func (q Question) Reach(in *api.Instrument) (from, to api.Time) {
	s := scheduleOf(in)
	half := api.Time(s.interval / 2 * 1000)
	return max(q.From, in.From-half-1), min(q.To, q.Now+api.Time(api.MaxPostLead.Milliseconds()), s.timeOf(s.last)+half)
}

// steps returns the first and the last within the instrument's Reach.
func (q Question) steps(in *api.Instrument) (first, last int) {
	from, to := q.Reach(in)
	return max(0, q.stepOf(from+1)), min(q.stepOf(to), len(q.Borders)-2)
}

// Unanswered returns the part of an instrument about which nothing is known.
func Unanswered(in *api.Instrument, q Question, reason string) api.InstrumentPart {
	return api.InstrumentPart{Instrument: *in, Label: api.Unavailable, Reason: reason, Watermark: watermarkOf(in, q.Now),
		Readings: []api.InstrumentReading{}, Gaps: []api.InstrumentGap{}, Conflicts: []api.Time{}}
}

// Account returns an instrument's part of an answer, with so many readings at most. Unless doubt says why not,
// the table must have had every post that was confirmed when the question arrived.
func (t Table) Account(in *api.Instrument, q Question, doubt string, most int) (api.InstrumentPart, error) {
	switch {
	case q.From >= q.Now:
		return Unanswered(in, q, "the window has yet to begin"), nil
	case !Overlaps(in, q.From, q.To):
		return Unanswered(in, q, "the instrument is not in service in this window"), nil
	}
	s := scheduleOf(in)
	a := account{InstrumentPart: Unanswered(in, q, doubt), question: q, schedule: s, doubted: doubt != "", previous: -1}
	a.next, a.lastDue = s.lastBy(q.From)+1, s.lastBy(min(q.To, a.Watermark))
	a.before = a.next - 1
	a.beginSteps()
	// A reading just outside the window can fill a slot that is in it, or the one before it.
	t.Scan(KeyOf(in), secondOf(q.From)-2*s.interval, secondOf(q.To)+s.interval, func(r Reading) bool {
		a.take(r)
		return len(a.Readings) <= most
	})
	if len(a.Readings) > most {
		return api.InstrumentPart{}, ErrTooMany
	}
	a.passTo(a.lastDue + 1)
	a.conclude()
	return a.InstrumentPart, nil
}

// Status returns how an instrument stands. If the table may lack posts, only a reading beyond a limit says anything.
func (t Table) Status(in *api.Instrument, now api.Time, doubted bool) api.InstrumentStatus {
	newest := t.Newest(KeyOf(in))
	status := api.InstrumentStatus{Instrument: *in, State: StateOf(in, newest, now)}
	if doubted && status.State != api.InstrumentBeyond {
		status.State = api.InstrumentUnknown
	}
	if len(newest) > 0 {
		r := Worst(in, newest)
		status.Latest = &api.InstrumentReading{Time: r.Time(), Value: r.Value}
	}
	return status
}

// account is a part that is being made from readings in order.
type account struct {
	api.InstrumentPart
	question Question
	schedule schedule
	doubted  bool

	// next is the first slot that has been neither filled nor found missing, and lastDue the last that is owed.
	next, lastDue int64
	// before is the last slot before the window, or -1. heard is set if that or a later one has a value by the window's end.
	before int64
	heard  bool
	// reported is set if next has had a report without a value.
	reported bool
	// previous is the second of the last value.
	previous int64
	// firstStep is the number of the first of the Steps, and totals has one for each.
	firstStep int
	totals    []total
}

type total struct {
	min, sum, max float64
	conflict      bool
}

func (a *account) beginSteps() {
	q := a.question
	if q.Borders == nil {
		return
	}
	first, last := q.steps(&a.Instrument)
	for n := first; n <= last; n++ {
		a.Steps = append(a.Steps, api.InstrumentStep{From: q.Borders[n], To: q.Borders[n+1]})
	}
	a.firstStep, a.totals = first, make([]total, len(a.Steps))
}

func (a *account) take(r Reading) {
	slot := a.schedule.filledBy(r.Second)
	a.heard = a.heard || r.Measured() && slot >= a.before && r.Time() <= a.question.To
	a.passTo(slot)
	switch {
	case slot != a.next:
	case r.Measured():
		a.next, a.reported = slot+1, false
	default:
		a.reported = true
	}
	if q := a.question; !r.Measured() || r.Time() <= q.From || r.Time() > q.To || slot < 0 || slot > a.schedule.last {
		return
	}
	conflict := r.Second == a.previous
	if n := len(a.Conflicts); conflict && (n == 0 || a.Conflicts[n-1] != r.Time()) {
		a.Conflicts = append(a.Conflicts, r.Time())
	}
	if a.previous = r.Second; a.question.Borders == nil {
		a.Readings = append(a.Readings, api.InstrumentReading{Time: r.Time(), Value: r.Value})
	} else if i := a.question.stepOf(r.Time()) - a.firstStep; i < len(a.Steps) { // a later one was taken by a faster clock
		a.Steps[i].Count++
		a.totals[i].add(r.Value, a.Steps[i].Count == 1, conflict)
	}
}

func (t *total) add(value float64, first, conflict bool) {
	if first {
		t.min, t.max = value, value
	}
	t.min, t.sum, t.max = min(t.min, value), t.sum+value, max(t.max, value)
	t.conflict = t.conflict || conflict
}

// passTo finds the slots before a given one missing, as far as they are owed.
func (a *account) passTo(slot int64) {
	slot = min(slot, a.lastDue+1)
	if a.reported && a.next < slot {
		a.miss(a.next, a.next, api.NoValue)
		a.next, a.reported = a.next+1, false
	}
	if a.next < slot {
		a.miss(a.next, slot-1, api.NotPosted)
		a.next = slot
	}
}

func (a *account) miss(first, last int64, cause api.Cause) {
	if a.doubted {
		return
	}
	s, count := a.schedule, int(last-first+1)
	a.Missing += count
	if a.question.Borders != nil {
		for first <= last {
			step := &a.Steps[a.question.stepOf(s.timeOf(first))-a.firstStep]
			end := min(last, s.lastBy(step.To))
			step.Missing += int(end - first + 1)
			first = end + 1
		}
		return
	}
	if n := len(a.Gaps) - 1; n >= 0 && a.Gaps[n].Cause == cause && a.Gaps[n].To == s.timeOf(first-1) {
		a.Gaps[n].To, a.Gaps[n].Missing = s.timeOf(last), a.Gaps[n].Missing+count
		return
	}
	a.Gaps = append(a.Gaps, api.InstrumentGap{From: s.timeOf(first), To: s.timeOf(last), Missing: count, Cause: cause})
}

// labelOf is the only place where an instrument's readings are found complete.
func labelOf(doubted, conflict bool, missing int) api.Label {
	switch {
	case doubted:
		return api.Unavailable
	case conflict:
		return api.Suspect
	case missing > 0:
		return api.GapsExplained
	}
	return api.Complete
}

// isIdle reports whether the window reaches into the delay, owes nothing yet, and has no sign that the instrument still reports.
// It then lacks nothing, but neither would that of an instrument which died long ago.
func (a *account) isIdle() bool {
	return a.Due == 0 && !a.heard && a.before >= 0 && a.question.To > watermarkOf(&a.Instrument, a.question.Now)
}

func (a *account) conclude() {
	// The watermark goes on over the slots that have been filled before they were due.
	a.Watermark = max(a.Watermark, min(a.question.To, a.question.Now, a.schedule.timeOf(a.next)-1))
	a.Due = Slots(&a.Instrument, a.question.From, min(a.question.To, a.Watermark))
	if !a.doubted && a.isIdle() {
		a.doubted, a.Reason = true, fmt.Sprintf("no reading is due in this window yet, and none has come for %v or since", a.schedule.timeOf(a.before))
	}
	switch a.Label = labelOf(a.doubted, len(a.Conflicts) > 0, a.Missing); a.Label {
	case api.Suspect:
		a.Reason = fmt.Sprintf("different values have been posted for one time, first for %v", a.Conflicts[0])
	case api.GapsExplained:
		a.Reason = fmt.Sprintf("%d of %d scheduled readings are missing", a.Missing, a.Due)
	}
	for i := range a.Steps {
		step, t := &a.Steps[i], &a.totals[i]
		// A step that lies wholly after the watermark owes nothing yet, which is not to say that it has everything.
		step.Label = labelOf(a.doubted || step.From >= a.Watermark, t.conflict, step.Missing)
		if step.Count > 0 {
			step.Min, step.Mean, step.Max = &t.min, new(t.sum/float64(step.Count)), &t.max
		}
	}
}
