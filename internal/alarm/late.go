package alarm

import (
	"cmp"
	"fmt"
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
		if ev.Step == Raise && ev.Class != "" && !e.Open() && (e.WouldAsk(&ev.Finding) || ev.Reminder > e.AskedAt()) {
			return false // its alarm has closed
		}
		return e.Lasted().Overlaps(ev.During) && (ev.Step == Raise || e.Opened <= ev.Of)
	case ev.Step == Raise:
		return e.Open()
	}
	return ev.Action == nil && ev.Step != Amend || e.Opened <= ev.Of
}

// GoesOn reports whether a late danger of some time continues one that has not asked since a reminder fell due.
// So a flood whose readings are always late reminds, and the reminders that a backlog would have sent are one ask.
func (l *Log) GoesOn(during Span, due roster.Time) (goesOn bool) {
	for _, e := range l.OfKind(LateDanger) {
		if e.Lasted().Overlaps(during) {
			if e.AskedAt() >= due {
				return false
			}
			goesOn = true
		}
	}
	return goesOn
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
			onTime, shownSize = onTime.Join(e.sum.met), max(shownSize, size)
		}
	}
	if where == nil {
		return
	}
	when := fmt.Sprintf("from %s to %s", found.From.Stamp().UTC().Format(time.RFC3339), found.To.Stamp().UTC().Format(time.RFC3339))
	if len(where) == len(in) {
		a.Reason += fmt.Sprintf(" It was found late, and lasted until %s UTC.", found.To.Stamp().UTC().Format(time.DateTime))
		a.Detail = fmt.Sprintf("Readings that arrived late show danger %s. %s", when, a.Detail)
	} else {
		a.Detail += fmt.Sprintf(" Readings that arrived late also show danger in subregions %v, %s.", api.Subregions(sortedSet(where)), when)
	}
	if a.Late = found.From < onTime.From || markedlyHigher(foundSize, shownSize); a.Late {
		found = found.Join(onTime)
	}
	a.During = &api.Interval{From: found.From.Stamp(), To: found.To.Stamp()}
}
