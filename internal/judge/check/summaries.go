package check

import (
	"math"
	"net/url"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
)

// Call checks and measures a request of the national center. An overview and the latest values are held to the rules
// for an answer's envelope and labels, and what they say of the readings is held against the truth.
func (c *Checker) Call(call *loadgen.Call) {
	var unavailable Ratio
	for _, p := range c.judge.summarised(call) {
		if !p.own {
			continue
		}
		c.figures.noteTakeover(p) // the center asks for rows only once a minute, which is too seldom to time that
		if p.healthy && !c.history.options.Flooding.excuses(p.Subregion, p.flight) {
			unavailable.add(p.Label == api.Unavailable)
		}
	}
	c.figures.call(call, unavailable)
}

// summarised checks a call's reply, and returns its parts.
func (j *judge) summarised(call *loadgen.Call) []*part {
	if call.Latest != nil && call.Short() {
		j.shortLatest(call)
		return nil
	}
	x := j.asAnswer(call)
	if x == nil {
		return nil
	}
	parts := j.parts(x, nil)
	if call.Brief != nil {
		j.brief(call.Brief, parts)
		return parts
	}
	for _, p := range parts {
		if call.Overview != nil {
			j.summary(p, &call.Overview.Subregions[p.index])
		}
		if p.own {
			j.availability(p)
			j.suspicion(p)
		}
		if p.own && !j.history.bygone.reaches(p) { // the slots of a past are counted only along with rows
			j.counted(p)
		}
	}
	if call.Latest != nil && len(parts) > 0 {
		for _, last := range slices.Concat(call.Latest.Sensors, call.Latest.Silent) {
			j.lastReading(parts[0].asked, &last)
		}
	}
	return parts
}

// asAnswer returns a call as a query whose answer lists no entry, or nil if it has no such reply.
func (j *judge) asAnswer(call *loadgen.Call) *loadgen.Exchange {
	x := &loadgen.Exchange{Query: loadgen.Query{Class: loadgen.Everywhere, Asker: loadgen.Center}, Due: call.Due, Sent: call.Sent, Received: call.Received}
	parameters, err := url.ParseQuery(call.Parameters)
	switch {
	case err != nil:
	case call.Overview != nil:
		o := call.Overview
		x.Answer = &api.Answer{Label: o.Label, Watermark: o.Watermark, From: o.From, To: o.To}
		for i := range o.Subregions {
			x.Answer.Subregions = append(x.Answer.Subregions, o.Subregions[i].Part)
		}
		x.Query.Query, err = api.ParseQuery(parameters)
	case call.Brief != nil:
		parameters.Del("by")
		if x.Query.Query, err = api.ParseQuery(parameters); err == nil {
			x.Answer, err = labelsOf(call.Brief)
		}
	case call.Latest != nil:
		var q api.LatestQuery
		q, err = api.ParseLatestQuery(parameters)
		x.Query.Query, x.Answer = q.Query, call.Latest.Answer()
		x.Answer.Gaps, x.Answer.Pending = nil, nil
		if q.Last == 0 && q.From == 0 { // the documented default
			x.Query.Last = max(between(0, 2*minute), between(0, 4*j.history.period), between(0, j.history.period)+j.history.options.Lag)
		}
	default:
		return nil
	}
	if err != nil {
		j.breach(answersTheQuery, call.Received.Stamp(), "a reply to /v1/%s?%s, which has %v", call.Route, call.Parameters, err)
		return nil
	}
	return x
}

// extent is the number of some readings, and their extremes.
type extent struct {
	count           int
	lowest, highest float64
}

func noReadings() extent { return extent{lowest: math.Inf(1), highest: math.Inf(-1)} }

func (e *extent) add(value float64) {
	if e.count++; value < e.lowest {
		e.lowest = value
	}
	if value > e.highest {
		e.highest = value
	}
}

func (e extent) with(o extent) extent {
	return extent{e.count + o.count, min(e.lowest, o.lowest), max(e.highest, o.highest)}
}

func (e extent) holds(o extent) bool {
	return e.count >= o.count && e.lowest <= o.lowest && e.highest >= o.highest
}

// summary checks that an overview's part counts no reading but true ones, and if it is complete, every stored one.
func (j *judge) summary(p *part, s *api.Summary) {
	if s.Label == api.Complete && s.Gaps > 0 || (s.Readings > 0) != (s.Highest != nil && s.Lowest != nil) {
		j.broke(labelFits, p, "its summary has %d gaps and %d readings, and their extremes are given: %v", s.Gaps, s.Readings, s.Highest != nil && s.Lowest != nil)
		return
	}
	shown := noReadings()
	if s.Readings > 0 {
		shown = extent{s.Readings, *s.Lowest, *s.Highest}
	}
	series, first, end := j.window(p)
	taken, due := noReadings(), noReadings()
	for i := first; i < end; i++ {
		if value := series.marks[i].value; p.wants(value) {
			if taken.add(value); series.times[i] <= p.answer.Watermark {
				due = taken
			}
		}
	}
	if knowsAll := j.history.options.Covers == nil && p.answer.From >= j.history.forgotten; knowsAll && !taken.holds(shown) {
		j.broke(nothingForged, p, "its summary is of %+v, but the readings taken are %+v", shown, taken)
	}
	if s.Label != api.Complete || shown.holds(due) {
		return
	}
	if stored := j.stored(p); !shown.holds(stored) {
		j.broke(completeIsWhole, p, "its summary is of %+v, but the readings stored are %+v", shown, stored)
	}
}

// stored returns the readings that a part must count if it is complete. It changes nothing.
func (j *judge) stored(p *part) extent {
	stored := noReadings()
	for _, r := range j.wanted(p) {
		if r.time <= p.answer.Watermark && j.mustCount(r, p.asked) {
			stored.add(r.value)
		}
	}
	return stored
}

// mustCount reports whether a complete part that covers a reading must have it.
func (j *judge) mustCount(r *reading, a *asked) bool {
	return r.stored(a.flight.from) && j.owed(r, a.flight.from) && !j.history.ignored(r, a.flight)
}

// lastReading checks that a sensor's latest value was read, and that no complete part holds a newer one.
func (j *judge) lastReading(a *asked, last *api.LastReading) {
	if last.Time == nil || last.Value == nil || !j.history.covers(last.Sensor) || *last.Time <= j.history.forgotten {
		return
	}
	s := j.history.sensor(last.Sensor)
	r := s.at(*last.Time)
	for r != nil && (r.value != *last.Value || int(r.subregion) != last.Subregion) {
		r = r.other
	}
	if r == nil || s.kind != a.kind {
		j.breach(nothingForged, a.received, "sensor %d's latest %v, %v at %v in subregion %d, was never produced", last.Sensor, a.kind, *last.Value, *last.Time, last.Subregion)
		return
	}
	for _, newer := range s.from(max(*last.Time, a.answer.From) + 1) {
		parts, where := a.answer.Subregions, int(newer.subregion)
		if newer.produced && newer.time <= a.answer.Watermark && max(where, last.Subregion) < len(parts) && parts[where].Label == api.Complete &&
			parts[last.Subregion].Label == api.Complete && j.mustCount(newer, a) {
			j.breach(completeIsWhole, a.received, "sensor %d's latest is given as of %v, but %v is stored: %v", last.Sensor, *last.Time, lazyText(newer.describe), a)
			return
		}
	}
}
