package alarm

import (
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// A trouble that a process sees has an open episode, with two exceptions. An operator has cleared it, nobody
// has seen it end since, and the process has seen it all along or can recognize it. Or a replica that sees otherwise
// has ended it: that holds only while the replica watches.

// cleared returns the last Raise of a trouble, if an operator has cleared that and no End has followed.
func (l *Log) cleared(key trouble) *Event {
	episodes := l.OfKind(key.kind)
	raise, known := l.clears[key]
	if !known && len(episodes) > 0 && key.kind != api.Misbehaviour { // a clear puts an end to an accusation
		raise = l.findCleared(episodes, key)
		l.clears[key] = raise
	}
	return raise
}

func (l *Log) findCleared(episodes []Episode, key trouble) *Event {
	for i := len(episodes) - 1; i >= 0; i-- {
		e, lasting := &episodes[i], false
		for j := len(e.Events) - 1; j >= 0; j-- {
			switch ev := e.Events[j]; {
			case ev.Step == Clear && ev.At == e.Closed:
				lasting = lasting || ev.UntilEnd || recognizable(key.kind)
			case ev.Cause != key.cause:
			case ev.Step == Raise && lasting:
				return ev
			case ev.Step == Raise, ev.Step == End:
				return nil
			}
		}
	}
	return nil
}

// Overruled returns when another replica ended a trouble that this process has raised and still sees, or roster.Never.
func (l *Log) Overruled(kind api.AlarmKind, cause string) roster.Time {
	if said := l.said[trouble{kind, cause}]; said != nil && said.overruled != 0 {
		return said.overruled
	}
	return roster.Never
}

// longestRetort bounds how long Insist waits.
const longestRetort = 10 * time.Minute

// Insist must be called while a replica is out, since that would not raise again what it has ended. The next Raise of such a trouble
// is then recorded. The replica may only be cut off from this one, and end it again, so each further time waits twice as long.
func (l *Log) Insist(now roster.Time) {
	for key, said := range l.said {
		// A dispute about whether a replica is down is raised under a cause of its own instead.
		if (key.kind != api.ControlDown || key.cause != said.Process) && said.overruled != 0 && now.Sub(said.overruled).Abs() >= said.retort {
			said.insists = true
		}
	}
}

// Unended returns the date that an End of a trouble must not come before: that of its open episode, or of its Raise if it was cleared. It is 0 with neither.
func (l *Log) Unended(kind api.AlarmKind, cause string) roster.Time {
	if open := l.Standing(kind, cause); open != nil {
		return open.Opened
	}
	if raise := l.cleared(trouble{kind, cause}); raise != nil {
		return raise.At
	}
	return 0
}

// recognizable reports whether a process that newly finds a trouble can tell if it is the one that was cleared. A silence can, by its sensors.
// Any other may have been repaired and come back while no process watched, so it asks again.
func recognizable(kind api.AlarmKind) bool { return kind == api.Silence }

// Forget takes the news that the troubles whose causes have a prefix may have ended unseen. The process then finds them anew.
func (l *Log) Forget(kind api.AlarmKind, prefix string) {
	maps.DeleteFunc(l.said, func(key trouble, _ *reportedFinding) bool {
		return key.kind == kind && strings.HasPrefix(key.cause, prefix)
	})
}

// ForgetCause is Forget for just one cause.
func (l *Log) ForgetCause(kind api.AlarmKind, cause string) { delete(l.said, trouble{kind, cause}) }

// ForgetCleared is Forget for the troubles that had been cleared by some time.
func (l *Log) ForgetCleared(by roster.Time) {
	maps.DeleteFunc(l.said, func(key trouble, _ *reportedFinding) bool {
		raise := l.cleared(key)
		return raise != nil && slices.ContainsFunc(l.OfKind(key.kind), func(e Episode) bool { return e.Closed <= by && slices.Contains(e.Events, raise) })
	})
}
