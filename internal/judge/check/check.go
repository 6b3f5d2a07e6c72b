package check

import (
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/truth"
)

// Options describe the run.
type Options struct {
	Network
	Subregions int
	// Period is how often a sensor reports. Zero means 30 s.
	Period time.Duration
	// Keep is how far back queries reach. Older truth is forgotten, which
	// bounds memory. Zero keeps everything.
	Keep time.Duration
	// Since leaves earlier readings and queries out of guards and figures.
	// Promises are checked from the start.
	Since roster.Time
	// Warmup, if set, puts Since so long after the first query.
	Warmup time.Duration
	// Skew is how far the clocks of the clients, the control center and the
	// simulator may differ.
	Skew time.Duration

	// AllCores shares the dearest work among the cores, and changes no result. Simulations leave it off,
	// since they run side by side. Recorded turns it on. journal/checking-a-flood.md has its gain.
	AllCores bool

	// Scope, if set, limits the check to these subregions.
	Scope *roster.Span
	// OwnLoad says that no other scope is checked against the same queries.
	OwnLoad bool
	// Covers, if set, tells which sensors' truth the Checker is given. What
	// answers say about the others is left to another Checker.
	Covers func(sensor int) bool
	// Merges, if set, tells whether the observations that name one control process take in another's own lists.
	Merges func(named, other int) bool
	// Owns, if set, tells whether a control process answers for a subregion.
	Owns func(control, subregion int) bool
}

// Checker takes a run's truth, exchanges and observations in order of time.
// Truth may come early but never late. It is not safe for concurrent use.
type Checker struct {
	history *history
	judge   *judge
	figures *figures
}

// New returns a Checker that knows nothing yet.
func New(o Options) *Checker {
	h := newHistory(o)
	c := &Checker{history: h, judge: newJudge(h), figures: newFigures(h)}
	if o.Past != nil {
		if err := h.enterPast(o.Past.Scenario, o.Past.Plan); err != nil {
			c.judge.breach(truthIsSound, 0, "%v", err)
		}
	}
	return c
}

// Record implements truth.Sink.
func (c *Checker) Record(e truth.Event) {
	if e.Event == truth.Attacked {
		c.figures.detection.attacked(&e)
	}
	if err := c.history.record(&e); err != nil {
		c.judge.breach(truthIsSound, e.When(), "%v", err)
	}
	c.figures.story.record(&e)
	c.history.forget(c.figures.forget)
}

// Exchange checks one answer, or counts one error. It keeps nothing of x.
func (c *Checker) Exchange(x *loadgen.Exchange) {
	measured := c.figures.exchange(x)
	if x.Answer == nil {
		return
	}
	for _, p := range c.judge.matched(x, nil) {
		c.judge.part(p)
		c.figures.detection.part(p, c.judge.wanted)
		c.figures.part(p, measured)
	}
}

// Hasty checks an answer that its server has not sent, but asked for again, because a gap in it is not yet overdue.
// Every other rule holds for it. No client has it, so it is in no figure.
func (c *Checker) Hasty(x *loadgen.Exchange) {
	for _, p := range c.judge.matched(x, nil) {
		p.unsent = true
		c.judge.part(p)
	}
}

// Observe checks a whole list of alarms and operator actions, closed alarms
// included, and counts challenges.
func (c *Checker) Observe(o loadgen.Observation) {
	for _, action := range o.Actions {
		c.Action(action)
	}
	c.history.noteRetentions(&o)
	c.judge.observe(&o)
	c.figures.observe(&o)
	if story := c.figures.story; story != nil {
		story.observe(&o)
	}
}

// Action tells of an operator's action ahead of the Observation that lists it,
// since answers reflect it at once.
func (c *Checker) Action(a api.Action) { c.history.act(a) }

// Taken is Action for a caller that knows which control process took it, and will also tell when it is Confirmed.
func (c *Checker) Taken(a api.Action, control int) {
	c.Action(a)
	c.history.confirm(a, forever)
	c.history.noteTaker(a, control)
}

// Confirmed tells when an action's operator heard that it was on two disks.
func (c *Checker) Confirmed(a api.Action, at api.Time) { c.history.confirm(a, at) }

// Tolerated reports whether the faults since a moment stay within what the
// promises allow, so that no reading of the subregion taken then may be lost.
func (c *Checker) Tolerated(subregion int, since api.Time) bool {
	return !c.history.beyondTolerance(subregion, interval{since, forever})
}

// RecordTolerated is Tolerated for an operator's action. Unlike a reading, that
// can be confirmed while the primary is out, and then rests on the backups.
func (c *Checker) RecordTolerated(subregion int, given api.Time) bool {
	return c.Tolerated(subregion, given) && !c.history.lostWithoutPrimary(subregion, given)
}

// CutOff reports whether every holder of a subregion was down, or cut off from the control center, from one moment to another.
func (c *Checker) CutOff(subregion int, from, to api.Time) bool {
	for n := range c.history.holders(subregion).All {
		if !c.history.subregions[n].nodeFault(interval{from, from}, func(f *fault) bool { return f.down() && !f.onRadio() && to <= f.to }) {
			return false
		}
	}
	return true
}

// ControlsMet reports whether, between two moments, the control processes have been free of faults for long enough to share their records.
func (c *Checker) ControlsMet(from, to api.Time) bool {
	calm := func(since api.Time) bool {
		return from <= since && since < to-spreadTime &&
			!slices.ContainsFunc(c.history.controls, func(f *fault) bool { return f.overlaps(interval{since + 1, since + spreadTime}) })
	}
	return calm(from) || slices.ContainsFunc(c.history.controls, func(f *fault) bool { return calm(f.to) })
}

// Untaken says that an added subregion's first period has come before any control process took the growth.
// The command would have failed then, but the simulator's dates are fixed.
func (c *Checker) Untaken(subregion int) { c.history.subregions[subregion].untaken = true }

// Intact reports whether a storage node has kept its disk, and not been captured, since a moment.
func (c *Checker) Intact(node int, since api.Time) bool {
	return !c.history.subregions[node].nodeFault(interval{since, forever}, (*fault).destroys)
}

// Result returns the verdict and the figures so far.
func (c *Checker) Result() *Result {
	r := c.figures.sum()
	r.Verdict.merge(&c.judge.verdict)
	r.addFirstAlarms(c.judge.firstAlarms)
	return r
}
