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

// Episode is one subregion's alarm of one kind, from opening to closing. An incident has one
// or more.
type Episode struct {
	Kind      api.AlarmKind
	Subregion int
	// Number tells it from the subregion's other episodes of this kind. Aliases are those that processes gave it which took it for a new one.
	Number  int
	Aliases []int `cbor:",omitempty"`
	// Events is what happened, in order. All else follows from it. The events are shared, and must not be changed.
	Events []*Event
	// Closed is roster.Never while the episode is open.
	Opened, Closed roster.Time
	// During is when a late danger was.
	During Span
	// Standing is the findings that keep the episode open, the latest last. Each carries the
	// lowest extent that its cause has had since it last asked for attention. A danger carries
	// its latest extent instead.
	Standing         []Finding
	Asks             []Ask
	Doubts           []Doubt
	Suspects, Proven []message.Name
	Weights          map[message.Name]float64
	Reason           string
	sum              summary
}

// ID names the episode, and the alarm that it begins.
func (e *Episode) ID() string { return e.idOf(e.Number) }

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
	return Episode{Kind: e.Kind, Subregion: e.Subregion, Number: e.Number, Aliases: e.Aliases, Opened: e.Opened, Closed: roster.Never}
}

// advance applies those of all its events that it lacks, up to a time.
func (e *Episode) advance(all []*Event, t roster.Time) {
	for len(e.Events) < len(all) && all[len(e.Events)].At <= t {
		e.apply(all[len(e.Events)])
	}
}

func (e *Episode) apply(ev *Event) {
	e.Events = append(e.Events, ev)
	defer func() { e.sum = e.summary() }() // once it is known whether the event asks
	if e.Kind == LateDanger {
		e.applyLate(ev)
		return
	}
	switch ev.Step {
	case Raise:
		e.raise(ev)
	case End:
		e.end(ev)
	case Clear:
		if !ev.OnlyShown || e.Answered() {
			e.Standing, e.Doubts = nil, nil
		}
	}
	if len(e.Standing) == 0 && e.Open() {
		e.Closed, e.Standing = ev.At, nil
		if len(e.Proven) == 0 {
			e.Reason = e.worst().Reason
		}
	}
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

// outgrownBy reports whether a finding would ask for attention again. It is not for a danger.
func (e *Episode) outgrownBy(f Finding) bool {
	switch {
	case len(e.Asks) == 0:
		return true
	case f.Sequel:
		return false
	case f.Kind == api.NodeDown && f.Cause == "": // a relapse is the same outage
		return f.Level > e.lastAsk().Level
	}
	i := e.standing(f.Cause)
	return i < 0 || f.exceeds(e.Standing[i].Extent)
}

// lastSaid returns the latest finding of a cause.
func (e *Episode) lastSaid(cause string) Finding {
	if ev := e.LastRaise(cause); ev != nil {
		return ev.Finding
	}
	return Finding{}
}

// asksAt reports whether a further Raise would call for attention.
func (e *Episode) asksAt(ev *Event) bool {
	if ev.Round > 0 && !e.hasTold(ev) {
		return true
	} else if ev.Kind == api.Danger {
		return e.graverDanger(ev)
	}
	return e.outgrownBy(ev.Finding)
}

func (e *Episode) raise(ev *Event) {
	finding, asks := ev.Finding, e.asksAt(ev)
	if i := e.standing(ev.Cause); i >= 0 {
		if !asks && ev.Kind != api.Danger {
			finding.Extent = ev.least(e.Standing[i].Extent)
		}
		e.Standing = slices.Delete(e.Standing, i, i+1)
	}
	e.Standing = append(e.Standing, finding)
	if asks {
		e.Asks = append(e.Asks, ev.ask())
	}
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
		e.Reason = ev.Reason + e.lastCluster()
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

// Answer returns the event by which an operator acknowledges or clears the episode as it was shown.
func (e *Episode) Answer(now roster.Time, step Step, a api.Action) *Event {
	return &Event{At: max(now, e.Events[len(e.Events)-1].At), Step: step, Finding: Finding{Kind: e.Kind}, Of: e.Opened, During: e.During, Shown: e.shown(), Action: &a,
		OnlyShown: step == Clear, UntilEnd: step == Clear, AndReminders: true}
}

// listedAgain is how many of the latest asks an action lists though they have been answered, in case that answer is withdrawn.
// listedWhole is how many of those that wait it lists with their contents, by which it answers another replica's too.
const listedAgain, listedWhole = 8, 32

// shown returns the asks that an action lists. A danger of days has hundreds, so it has the contents only of the latest that wait.
func (e *Episode) shown() (shown []Ask) {
	_, waiting := e.acknowledgements()
	for _, a := range e.Asks[max(0, len(e.Asks)-listedAgain):] {
		if !slices.ContainsFunc(waiting, func(w Ask) bool { return w.At == a.At && w.Cause == a.Cause }) {
			a.Shows = nil
			shown = append(shown, a)
		}
	}
	older := max(0, len(waiting)-listedWhole)
	for _, a := range waiting[:older] {
		if !a.reminds() {
			a.Shows = nil
			shown = append(shown, a)
		}
	}
	return append(shown, waiting[older:]...)
}

// ToAnswer returns as little of the episode as gives the same Answer, and says when it last had news. That does not grow with its age.
func (e *Episode) ToAnswer() Episode {
	brief := e.unopened()
	brief.During, brief.Asks = e.During, e.shown()
	for _, ev := range slices.Backward(e.Events) {
		if ev.Step == Raise {
			brief.Events = []*Event{{At: ev.At, Step: Raise}, {At: e.Events[len(e.Events)-1].At, Step: Amend}}
			break
		}
	}
	return brief
}

// acknowledgements returns the operators' actions that acknowledged the episode, and the asks that none of them covers.
func (e *Episode) acknowledgements() (actions []*api.Action, unanswered []Ask) {
	s := e.summary()
	return s.actions, s.unanswered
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
		return e.summary().ever
	}
	for i := range e.Standing {
		w.add(&e.Standing[i])
	}
	return w
}

// lastAsk returns the latest ask. Every episode has at least its first.
func (e *Episode) lastAsk() Ask { return e.Asks[len(e.Asks)-1] }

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
