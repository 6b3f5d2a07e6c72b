package office

import (
	"maps"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
)

// Entry is an alarm's event in a subregion, or an operator's action. It is a stored format, and must not be changed.
type Entry struct {
	Subregion int
	Event     *alarm.Event `cbor:",omitempty"`
	Action    *api.Action  `cbor:",omitempty"`
}

// entries has those of the owned subregions and of the revisions, in the order in which they came.
type entries struct {
	all          []Entry
	latestAction api.Time
	// revised has the actions of so many revisions. Those only ever grow.
	revised   map[api.Action]bool
	revisions int
}

func (e *entries) addAction(a *api.Action) {
	e.all, e.latestAction = append(e.all, Entry{Action: a}), max(e.latestAction, a.At)
}

// Entries returns them all, and the actions that are pending. Until the process restarts, it only appends to them.
func (o *Office) Entries() (all []Entry, pending []api.Action) {
	if e, actions := &o.entries, o.book.State().Actions; len(actions) != e.revisions {
		for _, a := range actions {
			if !e.revised[a] {
				e.revised[a] = true
				e.addAction(&a)
			}
		}
		e.revisions = len(actions)
	}
	return o.entries.all, o.listPending()
}

// TakeAlarmNews returns the owned subregions whose alarms have had an event since the last call.
func (o *Office) TakeAlarmNews() []int {
	defer clear(o.alarmNews)
	return slices.Sorted(maps.Keys(o.alarmNews))
}

// LatestAction returns the last date in the operator log, or 0.
func (o *Office) LatestAction() api.Time {
	o.Entries()
	return o.entries.latestAction
}
