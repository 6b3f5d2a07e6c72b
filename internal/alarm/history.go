package alarm

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// sameStage is how long after a change the next ones still count with it. A process looks at each subregion once a second.
const sameStage = 1500 * time.Millisecond

// History returns the stages of a danger alarm, by when the danger was.
func (in Incident) History() (stages []api.Stage) {
	if shownAs(in[0].Kind) != api.Danger {
		return nil
	}
	type step struct {
		*Event
		episode int
	}
	var steps []step
	// standing has the level of each cause in each episode.
	standing := make([]map[string]int, len(in))
	for i := range in {
		for _, ev := range in[i].asItHappened() {
			steps = append(steps, step{ev, i})
		}
		standing[i] = map[string]int{}
	}
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.At, b.At) })
	var peak *api.Peak
	for len(steps) > 0 {
		began, changed := steps[0].At, false
		for ; len(steps) > 0 && steps[0].At <= began.Add(sameStage); steps = steps[1:] {
			switch ev, causes := steps[0], standing[steps[0].episode]; {
			case ev.Step == Raise:
				changed, causes[ev.Cause] = changed || causes[ev.Cause] != ev.Level, ev.Level
			case ev.Step == End:
				delete(causes, ev.Cause)
				changed = true
			case ev.At == in[ev.episode].Closed && (ev.Step == Clear || ev.Step == handOver):
				clear(causes)
				changed = true
			}
			if steps[0].peak().Beats(peak) {
				peak, changed = steps[0].peak(), true
			}
		}
		if !changed {
			continue
		}
		stage := in.stageOf(standing, peak)
		if n := len(stages); n == 0 || stage != (api.Stage{Level: stages[n-1].Level, Subregions: stages[n-1].Subregions, Peak: stages[n-1].Peak}) {
			stage.At = began.Stamp()
			stages = append(stages, stage)
		}
	}
	return stages
}

func (in Incident) stageOf(standing []map[string]int, peak *api.Peak) (stage api.Stage) {
	var subregions api.Subregions
	gravest := 0
	for i, causes := range standing {
		for _, level := range causes {
			subregions, gravest = append(subregions, in[i].Subregion), max(gravest, level)
		}
	}
	if peak != nil {
		stage.Peak = peak.Value
	}
	stage.Level, stage.Subregions = levels[gravest], api.Subregions(sortedSet(subregions)).String()
	return stage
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
			events = append(events, &ev, &Event{At: end.Add(sameStage) + 1, Step: End, Finding: Finding{Cause: ev.Cause}})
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
