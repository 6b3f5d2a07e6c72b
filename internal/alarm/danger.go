package alarm

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/cell"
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
	// Stirring is the subregions that showed signs of the same flood. Only earlier releases recorded it.
	Stirring roster.Span `cbor:",omitzero"`
	// Rules is the highest revision.Rules.Edition that an earlier release had read, or 0 for the scenario's.
	Rules uint64 `cbor:",omitempty"`
	// Rule is the one that it was judged by. Earlier releases may have recorded none.
	Rule *api.Threshold `cbor:",omitempty"`
	// Unmet says that the rule was not met just then. The Raise only renews the words of one that has yet to end.
	Unmet bool `cbor:",omitempty"`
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
func (e *Episode) Peak() *api.Peak { return e.sum.peak }

// Peak returns the gravest of any of the episodes, or nil.
func (in Incident) Peak() (peak *api.Peak) {
	for i := range in {
		if p := in[i].Peak(); p.Beats(peak) {
			peak = p
		}
	}
	return peak
}

// Amendment returns the event that gives the episode a graver peak, or the steps of a finding's cells, or both.
func (e *Episode) Amendment(now roster.Time, f Finding, m *Measure) *Event {
	f.Kind = e.Kind
	return &Event{At: now, Step: Amend, Finding: f, Of: e.Opened, During: e.During, Measure: m}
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

// describeDanger fills in what a danger alarm says of the water, but for its history.
func (in Incident) describeDanger(a *api.Alarm) {
	var speaking Finding
	var speaker *Episode
	for i := range in {
		e := &in[i]
		own := e.findings(a.Closed != nil)
		for _, f := range own {
			a.Rules = union(a.Rules, []string{cmp.Or(f.Name, f.Cause)})
		}
		if e.DangerLevel() > 0 {
			own = []Finding{e.Newest()}
		}
		for _, f := range own {
			if byGravity(f, speaking) >= 0 { // of equals, the latest speaks
				speaking, speaker = f, e
			}
		}
	}
	a.Rules, a.Level, a.Peak, a.Detail = sortedSet(a.Rules), levels[speaking.Level], in.Peak(), speaking.Reason
	if a.Peak != nil {
		in.describeRates(a)
	}
	a.Reason = dangerText(a, speaker.LastRaise(speaking.Cause))
	in.describeLate(a)
	if a.Why = FirstWhy; len(in) > 1 || len(in[0].Asks) > 1 {
		a.Why = in.askedLast().why()
	}
}

// FirstWhy is the Why of a danger that has asked only once.
const FirstWhy = "A rule is met."

// dangerText says how bad a danger is, given the Raise that speaks for it.
func dangerText(a *api.Alarm, last *Event) (text string) {
	m := cmp.Or(last.Measure, new(Measure))
	switch r := m.Rule; {
	case r == nil:
		text = "A rule is met"
	case r.Rise != nil:
		text = fmt.Sprintf("Mean %s rising by %v %s a minute or more", r.Kind, *r.Rise, api.Units[r.Kind])
	default:
		text = strings.ToUpper(r.Kind[:1]) + r.Kind[1:] + " " + r.Limit()
	}
	if a.Peak != nil {
		text += ", with a peak of " + a.Peak.String()
	}
	text += "."
	if km, standsOut := worstCells(a); standsOut {
		text += fmt.Sprintf(" It is far worse at km %v than around.", &km)
	}
	if r := a.Rate; r != nil && r.Direction == api.Rising {
		text += fmt.Sprintf(" It is rising by %.0f %s a minute at km %v.", r.PerMinute, api.Units[a.Peak.Kind], &r.KM)
	}
	if m.Hold != NotHeld && a.Closed == nil {
		text += " Silent sensors hold it open."
	}
	return text
}

// worstCells returns the first length at an alarm's highest step, and whether all such are a small part of it.
func worstCells(a *api.Alarm) (km api.KMRange, standsOut bool) {
	const smallPart = 4
	var worst, all float64
	for _, run := range a.Cells {
		if run.Level == "" || run.Unplaced {
			continue
		}
		if all += run.KM.To - run.KM.From; run.Step == a.Step {
			if worst += run.KM.To - run.KM.From; km == (api.KMRange{}) || km.To == run.KM.From {
				km = km.Join(run.KM)
			}
		}
	}
	return km, worst > 0 && smallPart*worst <= all
}

// why returns a sentence about the latest ask of a danger or a silence.
func (e *Episode) why() string {
	ask := e.lastAsk()
	var km api.KMRange
	for place := range ask.Cells.Open() {
		if place != cell.Whole || !ask.Cells[1:].Any() {
			km = km.Join(e.lengthOf(place, ask.Cells))
		}
	}
	where := fmt.Sprintf("at km %v", &km)
	if km == (api.KMRange{}) || !ask.Cells[1:].Any() {
		where = fmt.Sprintf("in subregion %d, at no one place", e.Subregion)
	}
	if e.Kind == LateDanger {
		where += ", by readings that arrived late"
	}
	switch {
	case ask.Why == cell.Reminder:
		return "This is a reminder: it still stands."
	case ask.Why == cell.Rose:
		return "It has grown " + where + "."
	case ask.Why == cell.Opened && ask.Cells[1:].Any() && e.row(rowKey{"", ask.Level}) != nil:
		return "It asks once more since the upgrade, " + where + "."
	case ask.Why == cell.Opened && len(e.Asks) > 1 && ask.Level == len(levels)-1:
		return "A graver rule is met " + where + "."
	}
	return "It is new " + where + "."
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
