package main

import (
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	complete      = "complete"
	gapsExplained = "gaps-explained"
	suspect       = "suspect"
	unavailable   = "unavailable"
)

// labels is in order, from best to worst.
var labels = []string{complete, gapsExplained, suspect, unavailable}

type reading struct {
	Sensor, Subregion int
	Time              time.Time
	Value, KM         float64
}

func (r reading) slot() slot { return slot{r.Sensor, r.Time.UnixMilli()} }

type gap struct {
	Sensor, Subregion int
	From, To          time.Time
	Cause             string
	Band              *[2]*float64
	Recovered         bool
	OutOfRange        bool `json:"out_of_range"`
}

func (g gap) same(o gap) bool {
	a, _ := json.Marshal(g) // it was decoded from JSON
	b, _ := json.Marshal(o)
	return slices.Equal(a, b)
}

// A pending entry is a digest whose reading may still come.
type pending struct {
	Sensor, Subregion int
	Time              time.Time
	Band              [2]*float64
}

func (p pending) same(o pending) bool {
	return gap{Sensor: p.Sensor, Subregion: p.Subregion, From: p.Time, Band: &p.Band}.same(gap{Sensor: o.Sensor, Subregion: o.Subregion, From: o.Time, Band: &o.Band})
}

func inBand(band [2]*float64, value float64) bool {
	return (band[0] == nil || *band[0] < value) && (band[1] == nil || value <= *band[1])
}

type part struct {
	Subregion, Retired int
	Label, Reason      string
	Started            time.Time
	// Steps are in a series only.
	Steps []seriesStep
}

type seriesStep struct {
	From, To       time.Time
	Label          string
	Count, Missing int
	Highest        float64
}

// An answer is that of /v1/readings or /v1/series, or the data of a stream's event.
type answer struct {
	Label                      string
	Watermark, From, To, Asked time.Time
	Subregions                 []part
	Readings                   []reading
	Gaps                       []gap
	Pending                    []pending
	Gone, Late                 *answer
	Missed                     *missed
	Retired                    map[int]int
}

func (a *answer) part(subregion int) *part {
	if i := slices.IndexFunc(a.Subregions, func(p part) bool { return p.Subregion == subregion }); i >= 0 {
		return &a.Subregions[i]
	}
	return nil
}

func (a answer) clone() answer {
	a.Subregions, a.Readings, a.Gaps = slices.Clone(a.Subregions), slices.Clone(a.Readings), slices.Clone(a.Gaps)
	a.Pending = slices.Clone(a.Pending)
	for i := range a.Subregions {
		a.Subregions[i].Steps = slices.Clone(a.Subregions[i].Steps)
	}
	return a
}

// apply adds a stream's event to what its earlier ones add up to. It reports
// false if the event takes away an entry that did not stand.
func (a *answer) apply(event string, data answer) (fits bool) {
	fits = true
	switch event {
	case "answer":
		*a = data
	case "change":
		rows, gaps, waiting := len(a.Readings), len(a.Gaps), len(a.Pending)
		a.Pending = slices.DeleteFunc(a.Pending, func(p pending) bool { return slices.ContainsFunc(data.Gone.Pending, p.same) })
		a.Readings = slices.DeleteFunc(a.Readings, func(r reading) bool { return slices.Contains(data.Gone.Readings, r) })
		a.Gaps = slices.DeleteFunc(a.Gaps, func(g gap) bool {
			return slices.ContainsFunc(data.Gone.Gaps, func(o gap) bool { return g.Sensor == o.Sensor && g.same(o) })
		})
		fits = rows-len(a.Readings) == len(data.Gone.Readings) && gaps-len(a.Gaps) == len(data.Gone.Gaps) && waiting-len(a.Pending) == len(data.Gone.Pending)
		a.Readings, a.Gaps, a.Pending = append(a.Readings, data.Readings...), append(a.Gaps, data.Gaps...), append(a.Pending, data.Pending...)
	case "label":
		a.Label, a.Watermark, a.From, a.To, a.Asked = data.Label, data.Watermark, data.From, data.To, data.Asked
		for i, p := range a.Subregions {
			a.Subregions[i] = part{Subregion: p.Subregion, Label: complete, Retired: data.Retired[p.Subregion]}
			if worse := data.part(p.Subregion); worse != nil {
				a.Subregions[i] = *worse
			}
		}
	}
	return fits
}

// A query is what a path asks for. A series asks for every value.
type query struct {
	series                  bool
	kind                    string
	above, below            float64
	subregions, sensors, km bounds
	from, to                time.Time
	last                    time.Duration
}

// bounds are inclusive.
type bounds struct{ low, high float64 }

var unbounded = bounds{-1e9, 1e9}

func (b bounds) has(x float64) bool { return b.low <= x && x <= b.high }

// parseQuery reads the forms that clients.draw writes. What is absent fails to parse, and keeps its default.
func parseQuery(path string) query {
	name, rest, _ := strings.Cut(path, "?")
	v, _ := url.ParseQuery(rest)
	q := query{series: name == "/v1/series", kind: v.Get("kind"), above: unbounded.low, below: unbounded.high}
	for key, b := range map[string]*bounds{"subregions": &q.subregions, "sensors": &q.sensors, "km": &q.km} {
		*b = unbounded
		_, _ = fmt.Sscanf(v.Get(key), "%f-%f", &b.low, &b.high)
	}
	for key, limit := range map[string]*float64{"above": &q.above, "below": &q.below} {
		if x, err := strconv.ParseFloat(v.Get(key), 64); err == nil && !q.series {
			*limit = x
		}
	}
	q.from, _ = time.Parse(milliseconds, v.Get("from"))
	q.to, _ = time.Parse(milliseconds, v.Get("to"))
	q.last, _ = time.ParseDuration(v.Get("last"))
	return q
}

// wants reports whether a reading passes, with the bounds of km widened by margin.
func (q *query) wants(e truthEvent, margin float64) bool {
	return q.asksOf(e) && q.above < e.Value && e.Value < q.below && q.subregions.has(float64(e.Subregion)) &&
		bounds{q.km.low - margin, q.km.high + margin}.has(e.KM)
}

// asksOf reports whether the query is about a reading's kind and sensor.
func (q *query) asksOf(e truthEvent) bool {
	return e.Kind == q.kind && q.sensors.has(float64(e.Sensor))
}

// A reply is an answer with its query. A stream gives one at each label.
type reply struct {
	answer
	query
	source entry
	// during is from when the query was sent until its answer had come.
	during interval
}
