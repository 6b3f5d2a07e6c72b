package check

import (
	"cmp"
	"slices"
	"time"

	"example.com/levee/api"
)

// FirstAlarm is when a danger alarm first had a level, beside when the readings that were taken first met a rule of that level there.
type FirstAlarm struct {
	ID       string    `json:"id"`
	District string    `json:"district,omitempty"`
	Level    api.Level `json:"level"`
	Met      api.Time  `json:"met"`
	Raised   api.Time  `json:"raised"`
}

// longestWait is how far before an alarm the truth is searched. One that waited longer counts as having waited so long.
const longestWait = 3 * minute

// noteFirstAlarm takes a danger alarm each time that it is seen.
func (j *judge) noteFirstAlarm(a *api.Alarm) {
	key := [2]any{a.ID, a.Level}
	stage := slices.IndexFunc(a.History, func(s api.Stage) bool { return s.Level == a.Level })
	if j.dangers.judged[key] || stage < 0 || slices.ContainsFunc(a.History[:stage], func(s api.Stage) bool { return s.Level == api.LevelAction }) {
		return
	}
	j.dangers.judged[key] = true
	first := FirstAlarm{ID: a.ID, District: a.District, Level: a.Level, Raised: a.History[stage].At}
	if a.Late { // its history goes by when the danger was
		first.Raised = a.Raised
	}
	// Readings that are still on their way can count against a share, so an alarm can come before the truth has met its rule.
	first.Met = first.Raised
	for _, s := range a.Affected {
		if j.history.scope.Contains(s) {
			first.Met = j.firstMet(s, a.Level, interval{first.Raised - longestWait, first.Met})
		}
	}
	j.firstAlarms = append(j.firstAlarms, first)
}

// firstMet returns when a subregion's readings first met a rule of some level, or else the end of the interval.
func (j *judge) firstMet(s int, level api.Level, during interval) api.Time {
	h := j.history
	for at := during.from; at < during.to; at += second {
		for _, r := range j.dangers.rulesIn(s) {
			from := at - millis(time.Duration(r.Over))
			if from <= h.forgotten || level == api.LevelAction && r.Level != level {
				continue
			}
			if taken := h.taken(s, r, interval{from, at}); h.mustMeet(s, r, taken, taken, (*reading).honest) {
				return at
			}
		}
	}
	return during.to
}

// addFirstAlarms keeps the earliest times for an alarm that several checkers have seen.
func (r *Result) addFirstAlarms(more []FirstAlarm) {
	for _, f := range more {
		if i := slices.IndexFunc(r.FirstAlarms, func(o FirstAlarm) bool { return o.ID == f.ID && o.Level == f.Level }); i >= 0 {
			r.FirstAlarms[i].Met, r.FirstAlarms[i].Raised = min(r.FirstAlarms[i].Met, f.Met), min(r.FirstAlarms[i].Raised, f.Raised)
		} else {
			r.FirstAlarms = append(r.FirstAlarms, f)
		}
	}
	slices.SortFunc(r.FirstAlarms, func(a, b FirstAlarm) int { return cmp.Or(cmp.Compare(a.Raised, b.Raised), cmp.Compare(a.ID, b.ID)) })
}

// RuleToAlarm returns the times from each of those rules to its alarm.
func (r *Result) RuleToAlarm() (waits Spread) {
	for _, f := range r.FirstAlarms {
		waits.Add(between(f.Met, f.Raised))
	}
	return waits
}
