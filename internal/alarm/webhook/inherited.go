package webhook

import (
	"fmt"
	"slices"
	"time"

	"example.com/levee/api"
)

// A process that has lost its disk may have been the last to speak of an alarm, and have been wrong. The receiver drops
// the true story as a repeat. So once that has been told, the process says how each alarm from before stands, under new ids.

// inheritedFor is how long after it has closed an alarm is told again. A disk with no deliveries knows of none older.
const inheritedFor = time.Hour

// inherited returns those items for a story of which nothing else is to be sent. Nothing is posted sooner than hold after it happens.
func (ws words) inherited(story []api.Notice, began api.Time, hold time.Duration, to string) (run []item) {
	if began == 0 {
		return nil
	}
	o := outlineOf(story)
	for _, n := range o.last {
		a := &n.Alarm
		if began.UTC().Sub(a.Opened.UTC()) < hold || a.Closed != nil && began.UTC().Sub(a.Closed.UTC()) > inheritedFor {
			continue
		}
		// The lost disk may have announced any part by itself, also one that the story never has apart, or that turns up later.
		told := ws[a.ID].Began == began
		if i := slices.IndexFunc(a.Includes, func(id string) bool { return !told || !ws[id].Merged }); i >= 0 {
			run = append(run, restated(n, api.Merged, "has taken in "+a.Includes[i]))
		}
		if told {
			continue
		}
		if a.Closed == nil {
			run = append(run, restated(n, api.Opened, "is still open"))
		} else {
			run = append(run, restated(n, api.Closed, "is still closed"))
		}
	}
	for i := range run {
		run[i].began = began
	}
	ws.name(run, ws.freshSalt(fmt.Sprint(to, began), o.alarms...))
	return run
}
