package check

import (
	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/proto/roster"
)

// Streams is what streams' clients can measure without the truth.
type Streams struct {
	// Held counts the streams that had a label. Breaks counts the times that one
	// began again with a whole answer, and Errors those that it went without.
	Held   int            `json:"held"`
	Breaks int            `json:"breaks"`
	Errors map[string]int `json:"errors"`
	// Left counts why streams left their servers, and Tries why they then failed to begin at another.
	Left   map[string]int    `json:"left,omitempty"`
	Tries  map[string]int    `json:"failed_tries,omitempty"`
	Labels map[api.Label]int `json:"labels"`
	// Push is the time from taking a reading until a change first brought it or its
	// band. Spacing is that between a stream's labels, and Age that since `asked`.
	Push    Spread `json:"push"`
	Spacing Spread `json:"label_spacing"`
	Age     Spread `json:"label_age"`

	// labelled is when each stream last had a label.
	labelled map[string]roster.Time
}

// NewStreams returns Streams that has measured nothing.
func NewStreams() Streams {
	return Streams{Errors: map[string]int{}, Left: map[string]int{}, Tries: map[string]int{}, Labels: map[api.Label]int{}, labelled: map[string]roster.Time{}}
}

// Add measures one event, unless it is a viewer's: a crowd may rightly be turned away.
func (s *Streams) Add(e *loadgen.Streamed) {
	if e.Query.Asker == loadgen.Viewers {
		return
	}
	last, held := s.labelled[e.Name]
	switch event := e.Event; {
	case e.Closed:
	case e.Error != "":
		note(s.Errors, e.Error)
	case event.Answer != nil:
		s.Breaks += count(held)
		for i, why := range event.Broke {
			if i == 0 && held {
				note(s.Left, why)
			} else {
				note(s.Tries, why)
			}
		}
	case event.Change != nil:
		s.addChange(event.Change, e.Received.Stamp())
	default:
		s.Held += count(!held)
		s.labelled[e.Name] = e.Received
		s.Labels[event.Label.Label]++
		s.Age.Add(between(event.Label.Asked, e.Received.Stamp()))
		if held {
			s.Spacing.Add(e.Received.Sub(last))
		}
	}
}

func (s *Streams) addChange(c *api.Change, received api.Time) {
	type slot struct {
		sensor int
		taken  api.Time
	}
	wasPending := make(map[slot]bool, len(c.Gone.Pending))
	for _, p := range c.Gone.Pending {
		wasPending[slot{p.Sensor, p.Time}] = true
	}
	add := func(sensor int, taken api.Time) {
		if !wasPending[slot{sensor, taken}] {
			s.Push.Add(between(taken, received))
		}
	}
	for _, r := range c.Readings {
		add(r.Sensor, r.Time)
	}
	for _, p := range c.Pending {
		add(p.Sensor, p.Time)
	}
}

func (s *Streams) merge(o *Streams) {
	s.Held, s.Breaks = s.Held+o.Held, s.Breaks+o.Breaks
	addCounts(s.Errors, o.Errors)
	addCounts(s.Left, o.Left)
	addCounts(s.Tries, o.Tries)
	addCounts(s.Labels, o.Labels)
	s.Push.Merge(&o.Push)
	s.Spacing.Merge(&o.Spacing)
	s.Age.Merge(&o.Age)
}

// String gives the figures a line each, or nothing if no stream was tried.
func (s *Streams) String() string {
	failures := 0
	for _, n := range s.Errors {
		failures += n
	}
	if s.Held+failures == 0 {
		return ""
	}
	return Line("streams", "%d held, %d breaks, %d times without a label", s.Held, s.Breaks, failures) +
		Line("  push", "%v", &s.Push) +
		Line("  labels", "apart p99 %v, worst %v; age p99 %v", Took(s.Spacing.Quantile(0.99)), Took(s.Spacing.Quantile(1)), Took(s.Age.Quantile(0.99)))
}

// streamed measures an event that the checker is given.
func (m *figures) streamed(e *loadgen.Streamed) {
	at := e.Received.Stamp()
	if e.Query.Class == loadgen.Watch {
		// A stream that says nothing for minutes is still being watched, and its readings are late.
		m.streaming.note(at, e.Name == m.lastStream)
		m.lastStream = e.Name
	}
	if at >= m.since && m.history.owns(&e.Query) {
		m.result.Streams.Add(e)
	}
}
