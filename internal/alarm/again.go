package alarm

import (
	"slices"
	"time"

	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/proto/roster"
)

// Trouble can be new without being graver: a second flood, a boil in another place, or other sensors that drown.
// Only the process that has the readings can tell, so its Raise says so, by beginning a round.

// sameNews is how far apart two replicas can begin one round, and still mean the same by it.
const sameNews = time.Minute

// ask returns the call for attention that a Raise makes, if it makes one.
func (ev *Event) ask() Ask {
	return Ask{At: ev.At, Cause: ev.Cause, Round: ev.Round, Extent: ev.Extent, Shows: ev.Asks}
}

// tells reports whether one who is shown this ask need not be shown another.
func (a Ask) tells(other Ask) bool {
	if other.Shows != nil {
		// A later round was begun by one who knew of this ask, and found that it was not enough.
		return a.At == other.At && a.Round == other.Round && a.Cause == other.Cause || other.Round <= a.Round && !slices.ContainsFunc(other.Shows, func(o danger.Ask) bool {
			return !slices.ContainsFunc(a.Shows, func(shown danger.Ask) bool { return shown.Answers(&o) })
		})
	}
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

// AskingEvents returns the Raises that made the episode's Asks.
func (e *Episode) AskingEvents() (asking []*Event) {
	for _, ev := range e.Events {
		if len(asking) < len(e.Asks) && ev.Step == Raise && ev.At == e.Asks[len(asking)].At {
			asking = append(asking, ev)
		}
	}
	return asking
}

// ShownAt returns the time of the latest finding that an operator had before them, or that one would have now if the episode is still asking.
func (e *Episode) ShownAt() (shown roster.Time) {
	var raised roster.Time
	for i := range e.Events {
		switch ev := e.Events[i]; ev.Step {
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
	_, unanswered := e.acknowledgements()
	return len(unanswered) == 0
}
