package watch

import (
	"fmt"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/proto/message"
)

// The judge works apart from all else, so a process whose judge never returned would still look well.

// stalledAfter is how many heartbeats a subregion may wait for the judge. A pause of the process counts as one.
const stalledAfter = 60

// WatchJudge must be called once a heartbeat.
func (w *Watcher) WatchJudge() {
	keeper, process := w.layout.Keeper(), message.ControlAddr(w.index).String()
	cause := process + " judging"
	switch {
	case slices.ContainsFunc(w.danger.waiting, func(p present) bool { return p.turns.last-p.turns.first >= stalledAfter }):
		w.office.Raise(keeper, alarm.Finding{Kind: api.ControlDown, Cause: cause, Process: process,
			Reason: fmt.Sprintf("Control %d is running, but has judged no readings for danger for over a minute. Restart it.", w.index)})
	case w.process.Ready():
		w.office.End(keeper, api.ControlDown, cause)
	}
}
