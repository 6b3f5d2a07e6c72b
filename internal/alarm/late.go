package alarm

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/proto/roster"
)

// LateDanger is the kind of episode for a danger that was found after its time. Operators see
// it as a danger that is late. Its events belong together by when the danger was, not by when
// they were recorded, so a backlog makes one episode for each flood in whatever order it comes.
// It is open while it has asked for something that nobody has acknowledged.
const LateDanger api.AlarmKind = "late-danger"

const (
	// sameFlood is how far apart in time two late findings can be, and still be of one flood.
	sameFlood = time.Minute
	// RenewLatest is the longest that a rule stays met without a record of it.
	RenewLatest = 10 * time.Minute
)

// Span is the windows that a danger's event is about.
type Span = danger.Span

// Judged returns the end of the window that a danger's event rests on. Unlike At, it
// owes nothing to the dates of other events.
func (ev *Event) Judged() roster.Time { return cmp.Or(ev.During.To, ev.At) }

// shownAs returns the kind of alarm that a kind of episode makes.
func shownAs(kind api.AlarmKind) api.AlarmKind {
	if kind == LateDanger {
		return api.Danger
	}
	return kind
}

// Lasted returns when the trouble was, or may have been.
func (e *Episode) Lasted() Span {
	if e.Kind == LateDanger {
		return e.During.Widen(sameFlood)
	}
	return Span{From: e.Opened, To: e.Closed}
}

// concerns reports whether an event of its kind can be for this episode, if it is for no later one.
func (e *Episode) concerns(ev *Event) bool {
	switch {
	case e.Kind == LateDanger: // a later one may have grown to overlap the one that is meant
		return e.Lasted().Overlaps(ev.During) && (ev.Step == Raise || e.Opened <= ev.Of)
	case ev.Step == Raise:
		return e.Open()
	}
	return ev.Action == nil && ev.Step != Amend || e.Opened <= ev.Of
}

func (e *Episode) applyLate(ev *Event) {
	switch ev.Step {
	case Raise:
		e.During = e.During.Join(ev.During)
		graver := !slices.ContainsFunc(e.Asks, func(a Ask) bool { return ev.Level <= a.Level && !markedlyHigher(ev.Size, a.Size) })
		// The reminders that a backlog's danger would have sent are one ask.
		reminds := ev.ask().reminds() && (ev.Measure == nil || !ev.Measure.GoesOn)
		switch {
		case graver || ev.Round > 0 && !reminds && !e.hasTold(ev):
			e.Asks, e.Closed, e.Standing = append(e.Asks, ev.ask()), roster.Never, e.findings(true)
		case e.Open():
			e.Standing = append(e.Standing, ev.Finding)
		}
	case Acknowledge, Clear:
		if e.Answered() {
			e.Standing, e.Closed = nil, min(e.Closed, ev.At)
		}
	}
}

// describeLate says what was found late, if anything. The alarm as a whole is late only
// if that came before all that was raised on time, or is markedly higher.
func (in Incident) describeLate(a *api.Alarm) {
	var found Span
	var where api.Subregions
	onTime, foundSize, shownSize := Span{From: roster.Never}, 0, 0
	for i := range in {
		e := &in[i]
		if size := DangerExtent("", e.Peak()).Size; e.Kind == LateDanger {
			found, where, foundSize = found.Join(e.During), append(where, e.Subregion), max(foundSize, size)
		} else {
			onTime, shownSize = onTime.Join(e.summary().met), max(shownSize, size)
		}
	}
	if where == nil {
		return
	}
	when := fmt.Sprintf("from %s to %s", found.From.Stamp().UTC().Format(time.RFC3339), found.To.Stamp().UTC().Format(time.RFC3339))
	if len(where) == len(in) {
		a.Reason = fmt.Sprintf("Readings that arrived late show danger %s. %s", when, a.Reason)
	} else {
		a.Reason += fmt.Sprintf(" Readings that arrived late also show danger in subregions %v, %s.", api.Subregions(sortedSet(where)), when)
	}
	if a.Late = found.From < onTime.From || markedlyHigher(foundSize, shownSize); a.Late {
		found = found.Join(onTime)
	}
	a.During = &api.Interval{From: found.From.Stamp(), To: found.To.Stamp()}
}

// asItHappened returns the episode's events. Those of a late one are made
// up as they would have been recorded, had the readings come in time.
func (e *Episode) asItHappened() (events []*Event) {
	if e.Kind != LateDanger {
		return e.Events
	}
	for i := range e.Events {
		switch ev := *e.Events[i]; ev.Step {
		case Raise:
			ev.At, ev.Kind, ev.Cause = ev.During.From, api.Danger, fmt.Sprint(i)
			// It ends late enough to meet the next finding, which need not be of the next window.
			end := max(ev.During.To, min(ev.During.To.Add(sameFlood), e.levelUntil(ev.Level)))
			events = append(events, &ev, &Event{At: end.Add(Gather) + 1, Step: End, Finding: Finding{Cause: ev.Cause}})
		case Amend:
			ev.At = ev.During.From
			events = append(events, &ev)
		}
	}
	return events
}

// levelUntil returns the end of the last window in which a late episode had at least a level.
func (e *Episode) levelUntil(level int) (until roster.Time) {
	for i := range e.Events {
		if ev := e.Events[i]; ev.Step == Raise && ev.Level >= level {
			until = max(until, ev.During.To)
		}
	}
	return until
}
