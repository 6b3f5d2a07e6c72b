package office

import (
	"maps"
	"slices"

	"example.com/levee/api"
)

// entries has the actions of the owned subregions and of the revisions, in the order in which they came.
type entries struct {
	all          []*api.Action
	latestAction api.Time
	// revised has the actions of so many revisions. Those only ever grow.
	revised   map[api.Action]bool
	revisions int
}

func (e *entries) addAction(a *api.Action) {
	e.all, e.latestAction = append(e.all, a), max(e.latestAction, a.At)
}

// Entries returns the operator log's, which must not be changed, and those that are pending. Until the process restarts, it only appends to them.
func (o *Office) Entries() (all []*api.Action, pending []api.Action) {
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
