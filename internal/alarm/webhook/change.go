package webhook

import (
	"slices"

	"example.com/levee/api"
)

// change is one event that a receiver lacks.
type change struct {
	event string
	// words say it to people.
	words string
	// heard is the alarm as the receiver knows it once it has this event and those before it.
	heard api.Alarm
	// restates is set if the receiver may have had the same from another disk or era, and must not drop it as a repeat.
	restates bool
}

// asks reports whether the event wants an acknowledgement.
func (c *change) asks() bool {
	return c.event == api.Opened || c.event == api.Spread || c.event == api.Grew || c.event == api.Proven
}

// changes returns the events that take a receiver from a word to an alarm's present state, in order. Each has that state for
// its body. There is more than one only because receivers act on an event's name: they page on one, and stop on another.
func (w *word) changes(a *api.Alarm, present audience) (all []change) {
	heard := *a
	heard.History, heard.Acknowledgements = nil, nil
	// What has events of its own is not heard with any other.
	was := w.heard()
	heard.Proven, heard.Acknowledged, heard.Closed = nil, nil, nil
	if w.Of != "" {
		heard.Proven = was.Proven
	}
	if first, found := w.firstChange(a, present); found {
		first.heard = heard
		if first.event == api.Closed {
			first.heard.Proven, first.heard.Acknowledged, first.heard.Closed = a.Proven, a.Acknowledged, a.Closed
			return []change{first}
		}
		if first.event == api.Eased && a.Acknowledged != nil {
			first.heard.Acknowledged = was.Acknowledged
		}
		all, heard = append(all, first), first.heard
	} else {
		heard.Acknowledged, heard.Closed = was.Acknowledged, was.Closed
	}
	for _, cheat := range without(a.Proven, heard.Proven) {
		heard.Proven = append(slices.Clip(heard.Proven), cheat)
		all = append(all, change{event: api.Proven, words: "has proof against " + cheat, heard: heard})
	}
	if a.Acknowledged != nil && (heard.Acknowledged == nil || heard.Acknowledged.At != a.Acknowledged.At) {
		heard.Acknowledged = a.Acknowledged
		all = append(all, change{event: api.Acknowledged, words: "is acknowledged", heard: heard})
	}
	if a.Closed != nil && heard.Closed == nil {
		heard.Closed = a.Closed
		all = append(all, change{event: api.Closed, words: "is closed", heard: heard})
	}
	if len(all) == 0 && w.Tried != "" { // the attempt may have told of a state that is no longer so
		all = append(all, restatement(a))
		all[0].heard = heard
	}
	return all
}

// firstChange returns the event that says whether, where and how badly the trouble stands, if the receiver lacks that.
func (w *word) firstChange(a *api.Alarm, present audience) (_ change, found bool) {
	was, open := w.heard(), a.Closed == nil
	switch {
	case w.lostBefore(a, present), w.Of != "" && w.To != present.to && open:
		return restatement(a), true
	case w.Of == "" && open:
		return change{event: api.Opened, words: "opened"}, true
	case w.Of == "" && was.Closed == nil:
		return change{event: api.Opened, words: "opened, and has closed since"}, true
	case w.Of == "": // this process never saw it open, but another may have announced it
		return change{event: api.Closed, words: "is closed"}, true
	case !open:
		return change{}, false
	case was.Closed != nil || w.Merged:
		return change{event: api.Opened, words: "is open again"}, true
	}
	unanswered := a.Acknowledged == nil
	switch {
	case unanswered && gained(was, a):
		return change{event: api.Spread, words: "has spread"}, true
	case unanswered && (a.Raised > was.Raised && len(without(a.Proven, was.Proven)) == 0 || gravityOf(a) > w.Gravest && gravityOf(a) > gravityOf(was)):
		return change{event: api.Grew, words: "asks again"}, true
	case unanswered && was.Acknowledged != nil && len(without(a.Proven, was.Proven)) == 0:
		return change{event: api.Opened, words: "wants an acknowledgement again"}, true
	case gained(a, was) && len(without(was.Affected, a.Affected)) == 0, was.Level == api.LevelAction && a.Level == api.LevelWarning:
		return change{event: api.Eased, words: "has eased"}, true
	}
	return change{}, false
}

func restatement(a *api.Alarm) change {
	if a.Closed != nil {
		return change{event: api.Closed, words: "is still closed", restates: true}
	}
	return change{event: api.Opened, words: "is still open", restates: true}
}

// gained reports whether an alarm has a place that it had not.
func gained(was, a *api.Alarm) bool {
	return len(without(a.Affected, was.Affected))+len(without(a.Subregions, was.Subregions))+len(without(a.Processes, was.Processes)) > 0
}

// withdrawn returns the end of an alarm that was announced and is no longer in the records.
func withdrawn(heard api.Alarm) *api.Alarm {
	if heard.Closed == nil {
		heard.Closed, heard.Reason = new(heard.Raised), "Later records show no alarm of this id."
	}
	heard.Proven, heard.Acknowledgements = append([]string{}, heard.Proven...), []api.Action{}
	return &heard
}

// without returns what b lacks of a.
func without[T comparable](a, b []T) []T {
	return slices.DeleteFunc(slices.Clone(a), func(x T) bool { return slices.Contains(b, x) })
}
