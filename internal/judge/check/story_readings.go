package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/truth"
)

// RollCall is what queries for every reading of a Story returned after its end.
type RollCall struct {
	Taken    int `json:"taken"`
	Returned int `json:"returned"`
	// Stragglers is those of them that had to be asked for again. The last came so long after the end.
	Stragglers int  `json:"stragglers"`
	LastCame   Took `json:"last_came_ms"`
	// Drowned is those that dead sensors took with them, and Captured those that captured ones kept. They had no
	// receipt, and their answers say that they are or may be missing.
	Drowned  int `json:"drowned"`
	Captured int `json:"captured"`
	// Missing is all the rest, and Examples has the first few of them.
	Missing  int      `json:"missing"`
	Examples []string `json:"examples,omitempty"`
	// Wrong is the rows that an honest sensor did not produce, or that came twice.
	Wrong       int `json:"wrong"`
	DeadSensors int `json:"dead_sensors"`
}

// roll has every reading of a story, by sensor and in order of time.
type roll struct {
	sensors map[int][]entry
	// asked has the queries of the roll call. answers counts those that they got, and wrong the false rows.
	asked   map[string]bool
	answers int32
	wrong   int
	// lastCame is when an answer last had a reading that none had before.
	lastCame   api.Time
	stragglers int
}

type entry struct {
	time, acknowledged api.Time
	// surfaced is how long it took to, if it is timed.
	surfaced  time.Duration
	value     float32
	subregion int32
	// returnedBy is the number of the last answer that had it, or 0.
	returnedBy    int32
	timed, linked bool
	// admitted says that its last answer had it as a gap, or did not vouch for its subregion.
	// omitted says that some answer did neither, and lacked it.
	admitted, omitted bool
}

func (r *roll) search(sensor int, t api.Time) (int, bool) {
	return slices.BinarySearchFunc(r.sensors[sensor], t, func(e entry, t api.Time) int { return cmp.Compare(e.time, t) })
}

// entry returns that of a reading of the story, or nil.
func (c *chronicle) entry(sensor int, t api.Time) *entry {
	if c.holds(t) {
		if i, found := c.roll.search(sensor, t); found {
			return &c.roll.sensors[sensor][i]
		}
	}
	return nil
}

func (c *chronicle) record(e *truth.Event) {
	switch {
	case !c.holds(e.Time):
	case e.Event == truth.Produced:
		if i, found := c.roll.search(e.Sensor, e.Time); !found {
			c.roll.sensors[e.Sensor] = slices.Insert(c.roll.sensors[e.Sensor], i, entry{time: e.Time, value: float32(e.Value), subregion: int32(e.Subregion)})
		}
	case e.Event == truth.Acknowledged:
		if known := c.entry(e.Sensor, e.Time); known != nil {
			earliest(&known.acknowledged, e.At)
		}
	}
}

// called ticks off the rows of one query of the roll call. One that failed returns nothing.
func (c *chronicle) called(x *loadgen.Exchange) {
	key := x.Query.Values().Encode()
	again := c.roll.asked[key]
	if c.roll.asked[key] = true; x.Answer == nil {
		return
	}
	c.roll.answers++
	for _, row := range x.Answer.Readings {
		if e := c.entry(row.Sensor, row.Time); e != nil && e.returnedBy != c.roll.answers && e.value == float32(row.Value) && int(e.subregion) == row.Subregion {
			if e.returnedBy == 0 && again {
				c.roll.lastCame, c.roll.stragglers = x.Received.Stamp(), c.roll.stragglers+1
			}
			e.returnedBy = c.roll.answers
		} else if c.history.sensor(row.Sensor).captured == 0 {
			c.roll.wrong++
		}
	}
	s := int32(x.Query.Subregions[0])
	gaps := map[int][]api.Gap{}
	for _, g := range x.Answer.Gaps {
		gaps[g.Sensor] = append(gaps[g.Sensor], g)
	}
	for sensor, entries := range c.roll.sensors {
		if c.told.Plan.Kind(roster.SensorID(sensor)).String() != x.Query.Kind {
			continue
		}
		for i, _ := c.roll.search(sensor, x.Query.From+1); i < len(entries) && entries[i].time <= x.Query.To; i++ {
			if e := &entries[i]; e.subregion == s && e.returnedBy != c.roll.answers {
				e.admitted = x.Answer.Label == api.Unavailable || slices.ContainsFunc(gaps[sensor], func(g api.Gap) bool { return g.From <= e.time && e.time <= g.To })
				e.omitted = e.omitted || !e.admitted
			}
		}
	}
}

func (c *chronicle) rollCall() *RollCall {
	h := c.history
	if len(c.roll.asked) < len(loadgen.NewRoll(len(h.subregions), 0, c.told.Scenario.Lasts).Round()) {
		return nil
	}
	call := &RollCall{Wrong: c.roll.wrong, Stragglers: c.roll.stragglers, LastCame: Took(between(c.during.to, max(c.during.to, c.roll.lastCame)))}
	for _, id := range slices.Sorted(maps.Keys(c.roll.sensors)) {
		dead := slices.ContainsFunc(h.open[message.NameOf(message.Sensor, id)], func(f *fault) bool { return f.what == truth.Dead })
		call.DeadSensors += count(dead)
		for _, e := range c.roll.sensors[id] {
			switch call.Taken++; {
			case e.returnedBy != 0 && !e.omitted:
				call.Returned++
			case e.acknowledged == 0 && e.admitted && !e.omitted && dead:
				call.Drowned++
			case e.acknowledged == 0 && e.admitted && !e.omitted && h.sensor(id).captured != 0:
				call.Captured++
			default:
				if call.Missing++; call.Missing <= examplesPerRule {
					call.Examples = append(call.Examples, fmt.Sprintf("sensor %d's %v at %v in subregion %d (receipt: %t)", id, e.value, e.time, e.subregion, e.acknowledged != 0))
				}
			}
		}
	}
	return call
}

// sumReadings fills in the backlog and the times to surface.
func (c *chronicle) sumReadings(s *Story) {
	var change [storySteps + 1]int
	minutes := map[api.Time][]time.Duration{}
	for _, entries := range c.roll.sensors {
		for _, e := range entries {
			if due, until := e.time+millis(c.told.Plan.Lag), cmp.Or(e.acknowledged, forever); due < until {
				change[c.stepAt(due)]++
				change[c.stepAt(until)]--
			}
			if step, n := &s.Steps[c.stepAt(e.time)], (e.time-c.during.from)/minute; e.timed && e.linked {
				step.Linked.Add(e.surfaced)
				minutes[n] = append(minutes[n], e.surfaced)
			} else if e.timed {
				step.Unlinked.Add(e.surfaced)
			}
		}
	}
	waiting := 0
	for i := range s.Steps {
		waiting += change[i]
		s.Steps[i].Waiting = waiting
	}
	for _, n := range slices.Sorted(maps.Keys(minutes)) {
		slices.Sort(minutes[n])
		if p99 := Took(Quantile(minutes[n], 0.99)); p99 > s.WorstMinute {
			s.WorstMinute, s.WorstMinuteAt = p99, Took(time.Duration(n)*time.Minute)
		}
	}
}
