package alarm

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/proto/roster"
)

// Each rule that a subregion meets is a cause of its own, so only the end of
// that rule can lower the alarm, whatever another replica has failed to see.

// Measure is what a danger's Raise says beyond its Finding. It is a stored format.
type Measure struct {
	Peak *api.Peak `cbor:",omitempty"`
	Rise float64   `cbor:",omitempty"`
	Hold Hold      `cbor:",omitempty"`
	// Rate is that of the Finding's worst place. Earlier releases recorded a Rise instead, with no time or margin.
	Rate *api.LocalRate `cbor:",omitempty"`
	// Stirring is the subregions, this one among them, that showed signs of the same flood.
	Stirring roster.Span
	// Rules is the highest revision.Rules.Edition that an earlier release had read, or 0 for the scenario's.
	Rules uint64 `cbor:",omitempty"`
	// Rule is the one that it was judged by. Earlier releases may have recorded none.
	Rule *api.Threshold `cbor:",omitempty"`
	// Unmet says that the rule was not met just then. The Raise only renews the words of one that has yet to end.
	Unmet bool `cbor:",omitempty"`
	// Speaks says that the alarm gives this Raise's words while it is the latest ask. Earlier releases' notices keep their words.
	Speaks bool `cbor:",omitempty"`
	// GoesOn says that a late danger has lasted until after its alarm last asked, so that its reminder is no part of one backlog.
	GoesOn bool `cbor:",omitempty"`
	// Unplaced says that some readings were carried out of an outage without their places, so the KM may be too wide.
	Unplaced bool `cbor:",omitempty"`
}

// Hold is how silence keeps a rule from ending. It is a stored format.
type Hold uint8

// The holds, in the order in which they follow when sensors drown and the water then falls.
const (
	NotHeld Hold = iota
	// HeldUnseen means that most slots are silent.
	HeldUnseen
	// HeldThoughCalm means that the readings which are heard would end the rule.
	HeldThoughCalm
)

// levels gives each api.Level its Extent.Level.
var levels = []api.Level{"", api.LevelWarning, api.LevelAction}

// DangerExtent returns the extent of a danger. It grows with a high peak.
func DangerExtent(level api.Level, peak *api.Peak) Extent {
	e := Extent{Level: slices.Index(levels, level)}
	if peak != nil && !peak.Low {
		e.Size = max(0, int(peak.Value))
	}
	return e
}

// graverDanger reports whether a Raise calls for attention by its extent alone. Its Asks say whether it has
// grown, but earlier releases left that to the peak, and their events must replay as they did.
func (e *Episode) graverDanger(ev *Event) bool {
	return ev.Level > e.DangerLevel() || len(e.Standing) == 0 || ev.Name == "" && markedlyHigher(ev.Size, e.lastAskLike(ev.peak()).Size)
}

// lastAskLike returns the latest ask about the measure and direction of a peak, or else the latest of all.
func (e *Episode) lastAskLike(like *api.Peak) Ask {
	for i := len(e.Events) - 1; i >= 0; i-- {
		if ev := e.Events[i]; ev.Shows(0, like) && slices.ContainsFunc(e.Asks, func(a Ask) bool { return a.At == ev.At && a.Cause == ev.Cause }) {
			return ev.ask()
		}
	}
	return e.lastAsk()
}

// peak returns that of a danger's Raise, or nil.
func (ev *Event) peak() *api.Peak {
	if ev.Measure == nil {
		return nil
	}
	return ev.Measure.Peak
}

// Shows reports whether an event raises a danger of at least a level, and of the same measure and direction as a peak. A nil peak is like any.
func (ev *Event) Shows(level int, like *api.Peak) bool {
	peak := ev.peak()
	return ev.Step == Raise && ev.Level >= level && (like == nil || peak == nil || peak.Kind == like.Kind && peak.Low == like.Low)
}

func markedlyHigher(size, before int) bool { return size >= before+max(3, before/2) }

func byGravity(a, b Finding) int {
	return cmp.Or(cmp.Compare(a.Level, b.Level), cmp.Compare(a.Size, b.Size))
}

// Peak returns the gravest that the episode has recorded, or nil.
func (e *Episode) Peak() *api.Peak { return e.summary().peak }

// Peak returns the gravest of any of the episodes, or nil.
func (in Incident) Peak() (peak *api.Peak) {
	for i := range in {
		if p := in[i].Peak(); p.Beats(peak) {
			peak = p
		}
	}
	return peak
}

// Amendment returns the event that gives the episode a graver peak.
func (e *Episode) Amendment(now roster.Time, m *Measure) *Event {
	return &Event{At: now, Step: Amend, Finding: Finding{Kind: e.Kind}, Of: e.Opened, During: e.During, Measure: m}
}

// LastRaise returns the latest Raise of a cause, or nil.
func (e *Episode) LastRaise(cause string) *Event {
	for i := len(e.Events) - 1; i >= 0; i-- {
		if ev := e.Events[i]; ev.Step == Raise && ev.Cause == cause {
			return ev
		}
	}
	return nil
}

// touched returns the subregions that the episode touches. A sudden flood meets a rule in one
// subregion here and one there, and those are one alarm from the start if all between them were
// stirring.
func (e *Episode) touched() roster.Span {
	if len(e.Events) > 0 && e.Events[0].Measure != nil {
		return e.Events[0].Measure.Stirring
	}
	return roster.Span{First: e.Subregion, Last: e.Subregion}
}

// describeDanger fills in what a danger alarm says of the water, but for its history.
func (in Incident) describeDanger(a *api.Alarm, w wording) {
	var findings, speaking []Finding
	for i := range in {
		own := in[i].findings(a.Closed != nil)
		findings = append(findings, own...)
		if in[i].DangerLevel() > 0 {
			own = []Finding{in[i].Newest()}
		}
		speaking = append(speaking, own...)
	}
	a.Peak = in.Peak()
	for _, f := range findings {
		a.Rules = append(a.Rules, cmp.Or(f.Name, f.Cause))
	}
	slices.Reverse(speaking) // of equals, the latest speaks
	gravest := slices.MaxFunc(speaking, byGravity)
	a.Rules, a.Level, a.Reason = sortedSet(a.Rules), levels[gravest.Level], gravest.Reason
	if a.Peak != nil {
		a.Reason += " The peak is " + a.Peak.String() + "."
		in.describeRates(a)
	}
	if in.describeLate(a); w == inFull {
		a.Reason += in.latestAsk(gravest)
	}
	if a.Why = in.why(); a.Why != "" && a.Why != danger.FirstWhy {
		a.Reason += " " + a.Why
	}
}

// latestAsk returns the words of the latest ask, if that still stands and the finding which speaks for the alarm is of another
// place or level. That may be an old one, which only silence holds open.
func (in Incident) latestAsk(speaking Finding) string {
	e := in.askedLast()
	ask := e.lastAsk()
	if e.Kind != api.Danger || ask.reminds() || e.standing(ask.Cause) < 0 || e.Newest() == speaking && ask.Level == speaking.Level {
		return ""
	}
	for _, ev := range slices.Backward(e.Events) {
		if ev.At < ask.At {
			break
		} else if ev.At == ask.At && ev.Step == Raise && ev.Cause == ask.Cause && ev.Measure != nil && ev.Measure.Speaks {
			return fmt.Sprintf(" The latest ask is for km %v. %s", &ev.KM, ev.Reason)
		}
	}
	return ""
}

func (in Incident) askedLast() Episode {
	return slices.MaxFunc(in, func(a, b Episode) int { return cmp.Compare(a.AskedAt(), b.AskedAt()) })
}

// why returns the reason for a danger's latest ask, or nothing if an earlier release made that.
func (in Incident) why() string {
	e := in.askedLast()
	switch why := e.why(); {
	case why == "":
		return ""
	case e.Kind == LateDanger && slices.ContainsFunc(in, func(o Episode) bool { return o.Kind != LateDanger }):
		return fmt.Sprintf("%s That was in subregion %d, by readings that arrived late.", why, e.Subregion)
	case strings.Contains(why, "graver") && slices.ContainsFunc(in, func(o Episode) bool { return o.Subregion != e.Subregion }):
		return fmt.Sprintf("%s That is in subregion %d.", why, e.Subregion) // the alarm as a whole may have been as grave before
	default:
		return why
	}
}

func (e *Episode) why() string {
	switch last := e.lastAsk(); {
	case len(last.Shows) > 0 && (len(e.Asks) > 1 || !last.Shows[0].Reminder):
		return last.Shows[max(0, slices.IndexFunc(last.Shows, func(a danger.Ask) bool { return !a.Reminder }))].Why
	case !slices.ContainsFunc(e.Events, func(ev *Event) bool { return ev.At == last.At && ev.Name != "" }):
		return ""
	case len(e.Asks) > 1:
		return "It is graver than it was."
	}
	return danger.FirstWhy
}

// History returns the stages of a danger alarm, by when the danger was. Changes within Gather of each other are one stage.
func (in Incident) History() (stages []api.Stage) {
	if shownAs(in[0].Kind) != api.Danger {
		return nil
	}
	type step struct {
		*Event
		episode int
	}
	var steps []step
	replayed := make([]Episode, len(in))
	for i := range in {
		events := in[i].asItHappened()
		for j := range events {
			steps = append(steps, step{events[j], i})
		}
		replayed[i].Kind, replayed[i].Subregion = api.Danger, in[i].Subregion
	}
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.At, b.At) })
	var peak *api.Peak
	for len(steps) > 0 {
		began, changed := steps[0].At, false
		for ; len(steps) > 0 && steps[0].At <= began.Add(Gather); steps = steps[1:] {
			e := &replayed[steps[0].episode]
			was := e.DangerLevel()
			e.apply(steps[0].Event)
			changed = changed || e.DangerLevel() != was
			if m := steps[0].Measure; m != nil && m.Peak.Beats(peak) {
				peak, changed = m.Peak, true
			}
		}
		if !changed {
			continue
		}
		stage := stageOf(replayed, peak)
		if n := len(stages); n == 0 || stage != (api.Stage{Level: stages[n-1].Level, Subregions: stages[n-1].Subregions, Peak: stages[n-1].Peak}) {
			stage.At = began.Stamp()
			stages = append(stages, stage)
		}
	}
	return stages
}

func stageOf(episodes []Episode, peak *api.Peak) (stage api.Stage) {
	var subregions api.Subregions
	level := 0
	for i := range episodes {
		for _, f := range episodes[i].Standing {
			subregions, level = append(subregions, episodes[i].Subregion), max(level, f.Level)
		}
	}
	if peak != nil {
		stage.Peak = peak.Value
	}
	stage.Level, stage.Subregions = levels[level], api.Subregions(sortedSet(subregions)).String()
	return stage
}

// DangerLevel returns the level that stands: 0 for none, 1 for a warning, 2 for action.
func (e *Episode) DangerLevel() int {
	if e.Kind != api.Danger || len(e.Standing) == 0 {
		return 0
	}
	return slices.MaxFunc(e.Standing, byGravity).Level
}

// OpenLevel is DangerLevel for any open danger alarm. One that was found late stands until it is acknowledged.
func (e *Episode) OpenLevel() int {
	if shownAs(e.Kind) != api.Danger || !e.Open() || len(e.Standing) == 0 {
		return 0
	}
	return slices.MaxFunc(e.Standing, byGravity).Level
}

// Newest returns the newest finding of the level that stands. One rule at a time is renewed, so the others' words grow old.
func (e *Episode) Newest() (found Finding) {
	for _, f := range e.Standing {
		if f.Level >= found.Level {
			found = f
		}
	}
	return found
}

// Latest returns the log's newest episode of a kind, open or not, or nil.
func (l *Log) Latest(kind api.AlarmKind) *Episode {
	if all := l.OfKind(kind); len(all) > 0 {
		return &all[len(all)-1]
	}
	return nil
}
