package alarm

import (
	"cmp"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// Doubt is the times of the readings that an alarm covers.
type Doubt = availability.Doubt

// Episode is one subregion's trouble of one kind, from opening to closing. An alarm has one or more.
type Episode struct {
	Kind      api.AlarmKind
	Subregion int
	// Home names its alarm. Aliases are the other homes that replicas gave it before they had each other's records.
	Home    Home
	Aliases []Home
	// Numbers are in the ids of an episode that an earlier release opened, which has no Home. The first is its own.
	Numbers []int
	// Events is what happened, in order. All else follows from it. The events are shared, and must not be changed.
	Events []*Event
	// Closed is roster.Never while the episode is open.
	Opened, Closed roster.Time
	// During is when a late danger was.
	During Span
	// Standing is the findings that keep the episode open, the latest last.
	Standing []Finding
	// Rows are its cells, and Asks the times at which any has asked for attention.
	Rows             []Row
	Asks             []Ask
	Doubts           []Doubt
	Suspects, Proven []message.Name
	Weights          map[message.Name]float64
	Reason           string
	sum              summary
}

// Open reports whether the episode still stands.
func (e *Episode) Open() bool { return e.Closed == roster.Never }

// Cleared reports whether an operator has closed it.
func (e *Episode) Cleared() bool {
	return slices.ContainsFunc(e.Events, func(ev *Event) bool { return ev.Step == Clear && ev.At == e.Closed })
}

// AsOf returns the episodes as they stood at a time, without those that opened later.
func AsOf(episodes []Episode, t roster.Time) (then []Episode) {
	for _, e := range episodes {
		if e.Opened > t {
			continue
		}
		past := e.unopened()
		past.advance(e.Events, t)
		then = append(then, past)
	}
	return then
}

// unopened returns the episode as it was before its first event.
func (e *Episode) unopened() Episode {
	return Episode{Kind: e.Kind, Subregion: e.Subregion, Home: e.Home, Numbers: e.Numbers, Opened: e.Opened, Closed: roster.Never}
}

// advance applies those of all its events that it lacks, up to a time.
func (e *Episode) advance(all []*Event, t roster.Time) {
	for len(e.Events) < len(all) && all[len(e.Events)].At <= t {
		e.apply(all[len(e.Events)])
	}
}

func (e *Episode) apply(ev *Event) {
	e.Events = append(e.Events, ev)
	switch ev.Step {
	case Raise:
		e.raise(ev)
	case End:
		e.end(ev)
	case Amend:
		e.amendCells(ev)
	case Acknowledge, Clear:
		e.answer(ev)
	case handOver:
		e.Doubts = slices.DeleteFunc(e.Doubts, func(d Doubt) bool { return e.standing(d.Cause) >= 0 })
		e.Standing = nil
	}
	e.sum.add(ev)
	e.closeRows()
	if len(e.Standing) == 0 && e.Open() {
		e.Closed, e.Standing = ev.At, nil
		if len(e.Proven) == 0 {
			e.Reason = e.worst().Reason
		}
	}
}

// answer takes an acknowledgement or a clear. To clear what nobody had acknowledged acknowledges it.
func (e *Episode) answer(ev *Event) {
	if ev.Step == Acknowledge || !e.Answered() {
		e.sum.actions = append(e.sum.actions, ev.Action)
	}
	e.acknowledgeCells(ev)
	switch {
	case e.Kind == LateDanger && e.Answered():
		e.Standing = nil
	case e.Kind != LateDanger && ev.Step == Clear && (!ev.OnlyShown || e.Answered()):
		e.Standing, e.Doubts = nil, nil
	}
}

// detach lets a copy of an episode take events without changing the original.
func (e *Episode) detach() {
	e.Standing, e.Doubts, e.Rows = slices.Clone(e.Standing), slices.Clone(e.Doubts), slices.Clone(e.Rows)
	e.Events, e.Asks, e.sum.actions = slices.Clip(e.Events), slices.Clip(e.Asks), slices.Clip(e.sum.actions)
	e.Suspects, e.Proven, e.Aliases = slices.Clip(e.Suspects), slices.Clip(e.Proven), slices.Clip(e.Aliases)
}

// worst returns the gravest finding that was ever raised. That is what a closed episode was
// about, whatever stages its recovery went through. Of equals, the latest knows best.
func (e *Episode) worst() (worst Finding) {
	for _, f := range e.findings(true) {
		if byGravity(f, worst) >= 0 {
			worst = f
		}
	}
	return worst
}

// standing returns the index of a cause in Standing, or -1.
func (e *Episode) standing(cause string) int {
	return slices.IndexFunc(e.Standing, func(f Finding) bool { return f.Cause == cause })
}

// lastSaid returns the latest finding of a cause.
func (e *Episode) lastSaid(cause string) Finding {
	if ev := e.LastRaise(cause); ev != nil {
		return ev.Finding
	}
	return Finding{}
}

func (e *Episode) raise(ev *Event) {
	e.noteHome(ev.Home)
	asks := e.raiseCells(ev)
	if e.Kind == LateDanger {
		if e.During = e.During.Join(ev.During); asks {
			e.Closed = roster.Never
		} else if !e.Open() {
			return
		}
	}
	if i := e.standing(ev.Cause); i >= 0 {
		e.Standing = slices.Delete(e.Standing, i, i+1)
	}
	e.Standing = append(e.Standing, ev.Finding)
	e.Proven = union(e.Proven, ev.Proven)
	// A later finding about the same thing knows better whom to suspect.
	if len(e.Standing) == 1 {
		e.Suspects, e.Weights = nil, nil
	}
	if ev.Weights != nil {
		e.Weights = ev.Weights
	}
	e.Suspects = union(union(e.Suspects, ev.Suspects), e.Proven)
	if len(ev.Proven) > 0 || len(e.Proven) == 0 {
		e.Reason = ev.Reason
	}
	if ev.Kind == api.Misbehaviour {
		e.doubt(Doubt{Cause: ev.Cause, Since: ev.Since, Until: cmp.Or(ev.Until, roster.Never), Reason: ev.Reason})
	}
}

func (e *Episode) doubt(doubt Doubt) {
	for i := range e.Doubts {
		if d := &e.Doubts[i]; d.Cause == doubt.Cause && d.Since <= doubt.Until && doubt.Since <= d.Until {
			d.Since, d.Until, d.Reason = min(d.Since, doubt.Since), max(d.Until, doubt.Until), doubt.Reason
			return
		}
	}
	e.Doubts = append(e.Doubts, doubt)
}

func (e *Episode) end(ev *Event) {
	e.Standing = slices.DeleteFunc(e.Standing, func(f Finding) bool { return f.Cause == ev.Cause })
	if len(e.Standing) > 0 && len(e.Proven) == 0 {
		e.Reason = e.Standing[len(e.Standing)-1].Reason
	}
	for i := range e.Doubts {
		if d := &e.Doubts[i]; d.Cause == ev.Cause && d.Until == roster.Never {
			d.Until = ev.At
		}
	}
}

// findings returns those that stand, or all that were ever raised.
func (e *Episode) findings(ever bool) (findings []Finding) {
	if !ever {
		return e.Standing
	}
	for i := range e.Events {
		if e.Events[i].Step == Raise {
			findings = append(findings, e.Events[i].Finding)
		}
	}
	return findings
}

// places returns the subregion and the processes that the episode is about,
// now or at any time.
func (e *Episode) places(ever bool) (subregions []int, processes []string) {
	w := e.whereabouts(ever)
	if w.subregion {
		subregions = []int{e.Subregion}
	}
	return subregions, w.processes
}

func (e *Episode) whereabouts(ever bool) (w whereabouts) {
	if ever {
		return e.sum.ever
	}
	for i := range e.Standing {
		w.add(&e.Standing[i])
	}
	return w
}

// union appends to a what it lacks of b.
func union[T comparable](a, b []T) []T {
	for _, x := range b {
		if !slices.Contains(a, x) {
			a = append(a, x)
		}
	}
	return a
}

// addWeights returns the weights with the episode's among them. Each node keeps its highest.
func (e *Episode) addWeights(weights map[string]float64) map[string]float64 {
	if weights == nil && len(e.Weights)+len(e.Proven) > 0 {
		weights = map[string]float64{}
	}
	for who, weight := range e.Weights {
		weights[string(who)] = max(weights[string(who)], weight)
	}
	for _, who := range e.Proven {
		weights[string(who)] = 1
	}
	return weights
}
