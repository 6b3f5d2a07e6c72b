package alarm

import (
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// Trouble can be new without being graver: a second flood, a boil in another place, or other sensors that drown.
// Only the process that has the readings can tell, so its Raise says so, by beginning a round.

// sameNews is how far apart two replicas can begin one round, and still mean the same by it.
const sameNews = time.Minute

// ask returns the call for attention that a Raise makes, if it makes one.
func (ev *Event) ask() Ask {
	return Ask{At: ev.At, Cause: ev.Cause, Round: ev.Round, Extent: ev.Extent}
}

// tells reports whether one who is shown this ask need not be shown another.
func (a Ask) tells(other Ask) bool {
	return a.Cause == other.Cause && !other.exceeds(a.Extent) &&
		(other.Round == 0 || a.Round == other.Round && a.At.Sub(other.At).Abs() <= sameNews)
}

// hasTold reports whether an acknowledgement of the episode as it is would pass for one of a Raise.
func (e *Episode) hasTold(ev *Event) bool {
	return slices.ContainsFunc(e.Asks, func(a Ask) bool { return a.tells(ev.ask()) })
}

// NextRound returns the Round with which a Raise asks for attention again, whatever its extent.
func (e *Episode) NextRound() int {
	last := 0
	for _, a := range e.Asks {
		last = max(last, a.Round)
	}
	return last + 1
}

// AskedAt returns when the episode last asked for attention.
func (e *Episode) AskedAt() roster.Time { return e.lastAsk().At }

// ShownAt returns the time of the latest finding that an operator had before them, or that one would have now if the episode is still asking.
func (e *Episode) ShownAt() (shown roster.Time) {
	var raised roster.Time
	for i := range e.Events {
		switch ev := &e.Events[i]; ev.Step {
		case Raise:
			raised = ev.At
		case Acknowledge, Clear:
			shown = raised
		}
	}
	if !e.Answered() {
		return raised
	}
	return shown
}

// Answered reports whether operators have acknowledged or cleared all that the episode has asked.
func (e *Episode) Answered() bool {
	_, covered := e.acknowledgements()
	return covered
}

// live has the latest finding of each rule whose danger is present, as far as some events tell.
// A rule that has lapsed still stands, but only because too little is known to end it.
type live map[string]*Event

func (l live) follow(ev *Event) {
	switch {
	case ev.Step == Raise && ev.Measure != nil && !ev.Measure.Unmet:
		l[ev.Cause] = ev
	case ev.Step == End || ev.Step == Lapse:
		delete(l, ev.Cause)
	}
}

// shows reports whether an event raises a danger of at least a level, and of the same measure and direction as a peak. A nil peak is like any.
func (ev *Event) shows(level int, like *api.Peak) bool {
	if ev.Step != Raise || ev.Level < level {
		return false
	}
	m := ev.Measure
	return like == nil || m == nil || m.Peak == nil || m.Peak.Kind == like.Kind && m.Peak.Low == like.Low
}

// IsLike reports whether an event raises a danger of the same measure and direction as a peak.
func (ev *Event) IsLike(like *api.Peak) bool { return ev.shows(0, like) }

// Lapsed reports whether a rule has lapsed or ended since it was last met.
func (e *Episode) Lapsed(rule string) bool {
	present := live{}
	for i := range e.Events {
		present.follow(&e.Events[i])
	}
	return present[rule] == nil
}
