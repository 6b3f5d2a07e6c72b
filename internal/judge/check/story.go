package check

import (
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/scenario"
)

// A Story has so many Steps. Its text has Chapters lines, and memory is weighed at the end of each.
const (
	storySteps = 100
	Chapters   = 20
)

// Story is how a scenario with a length went, as a whole. Its times count from the scenario's start.
type Story struct {
	Lasts  Took         `json:"lasts_ms"`
	Events []StoryEvent `json:"events"`
	Steps  []Step       `json:"steps"`
	// RollCall is nil if the run ended before it was taken.
	RollCall *RollCall `json:"roll_call"`
	// WorstMinute is the highest p99 of the time to surface, of the readings of any one minute whose node had its link.
	WorstMinute   Took    `json:"worst_minute_p99_ms"`
	WorstMinuteAt Took    `json:"worst_minute_at_ms"`
	Floods        []Flood `json:"floods"`
	Asks          []Ask   `json:"asks"`
	// Memory has the megabytes of each role's largest process, by chapter. Whoever runs the processes fills it in.
	Memory map[string][]float64 `json:"memory_mb"`
}

// StoryEvent is something that the scenario does.
type StoryEvent struct {
	At     Took   `json:"at_ms"`
	Until  Took   `json:"until_ms"`
	Begins string `json:"begins"`
	Ends   string `json:"ends,omitempty"`
}

// Step is a hundredth of a Story.
type Step struct {
	At Took `json:"at_ms"`
	// NodesOut is the storage nodes that were down or cut off in its middle, and Flooded the subregions that the water had reached.
	NodesOut int `json:"nodes_out"`
	Flooded  int `json:"flooded"`
	// Waiting is the readings that were older than the lag at its end, and had no receipt.
	Waiting int               `json:"waiting"`
	Parts   map[api.Label]int `json:"parts"`
	Wait    Spread            `json:"query_wait"`
	// Linked and Unlinked are the time to surface where the node had its link, and where not.
	Linked   Spread `json:"time_to_surface"`
	Unlinked Spread `json:"time_to_surface_node_down"`
}

// Told is the scenario of a story, and its network.
type Told struct {
	Scenario *scenario.Scenario
	Plan     *roster.Plan
}

// chronicle gathers a Story. Unlike the history, it keeps a little of every reading to the end.
type chronicle struct {
	history *history
	told    *Told
	during  interval
	// steps has what is known of each as it happens: its parts and waits.
	steps  []Step
	roll   roll
	floods []Flood
	asks   asks
}

// newChronicle returns nil unless the run is a story, and all its truth is at hand.
func newChronicle(h *history) *chronicle {
	t := h.options.Story
	if t == nil || h.options.Scope != nil {
		return nil
	}
	began := t.Scenario.Present(t.Plan).Stamp()
	c := &chronicle{history: h, told: t, during: interval{began, began + millis(t.Scenario.Lasts)}, steps: make([]Step, storySteps),
		roll: roll{sensors: map[int][]entry{}, asked: map[string]bool{}}, floods: floodsOf(t), asks: asks{history: h, last: map[string]*lastAsk{}, out: map[int]api.Time{}}}
	for i := range c.steps {
		c.steps[i] = Step{At: Took(t.Scenario.Lasts / storySteps * time.Duration(i)), Parts: map[api.Label]int{}}
	}
	return c
}

// holds reports whether a moment is in the story. As in a query's window, its start is not.
func (c *chronicle) holds(t api.Time) bool { return c != nil && c.during.from < t && t <= c.during.to }

// stepAt returns the number of a moment's step, or storySteps if it is after the last.
func (c *chronicle) stepAt(t api.Time) int {
	return int(storySteps * (min(t-1, c.during.to) - c.during.from) / (c.during.to - c.during.from))
}

func (c *chronicle) since(t api.Time) Took { return Took(between(c.during.from, t)) }

func (c *chronicle) sum() *Story {
	sc := c.told.Scenario
	s := &Story{Lasts: Took(sc.Lasts), Steps: make([]Step, storySteps), RollCall: c.rollCall(), Asks: append([]Ask{}, c.asks.all...)}
	for _, e := range sc.Happenings() {
		s.Events = append(s.Events, StoryEvent{Took(e.At), Took(e.Until), e.Begins, e.Ends})
	}
	for i := range s.Steps {
		step, middle := &s.Steps[i], c.steps[i].At+s.Lasts/storySteps/2
		step.At, step.Parts = c.steps[i].At, map[api.Label]int{}
		step.merge(&c.steps[i])
		at := c.during.from + millis(time.Duration(middle))
		for n := range c.history.subregions {
			step.NodesOut += count(c.history.subregions[n].nodeFault(interval{at, at}, (*fault).down))
		}
		for _, f := range c.floods {
			step.Flooded += count(f.From <= middle && middle < f.Until)
		}
	}
	for _, f := range c.floods {
		if f.owed(c.since(c.history.latest)) {
			s.Floods = append(s.Floods, f)
		}
	}
	c.sumReadings(s)
	s.Steps = s.Steps[:max(0, min(storySteps, c.stepAt(c.history.latest)+1))]
	return s
}

// merge makes one step of this and the next.
func (s *Step) merge(next *Step) {
	s.NodesOut, s.Flooded, s.Waiting = max(s.NodesOut, next.NodesOut), max(s.Flooded, next.Flooded), next.Waiting
	addCounts(s.Parts, next.Parts)
	s.Wait.Merge(&next.Wait)
	s.Linked.Merge(&next.Linked)
	s.Unlinked.Merge(&next.Unlinked)
}
