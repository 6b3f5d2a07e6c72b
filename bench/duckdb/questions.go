package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/url"
	"time"

	"example.com/levee/api"
)

const day = api.Time(24 * 60 * 60 * 1000)

// extent is what the copy holds: the readings of from < time <= to.
type extent struct {
	started, from, to                 api.Time
	rows, subregions, sensors, metres int
}

// question is a request for "readings", an "overview" or a "series".
type question struct {
	path string
	api.SeriesQuery
	// started is when the network began. Steps count from then.
	started api.Time
}

func (e extent) question(path string, length api.Time, q api.Query) question {
	q.Kind, q.From, q.To = "pressure", max(e.from, e.to-length), e.to
	return question{path, api.SeriesQuery{Query: q}, e.started}
}

func fixedQuestions(e extent) []question {
	above := func(kPa float64) api.Query { return api.Query{Above: &kPa} }
	id := e.sensors/2 | 1
	sensor, hourly := api.Query{Sensors: api.SensorSet{{id, id}}}, e.question("series", 30*day, api.Query{})
	hourly.Step = time.Hour
	return []question{
		e.question("readings", 30*day, above(100)), e.question("readings", 30*day, above(90)),
		e.question("readings", day, above(80)), e.question("readings", 7*day, above(80)), e.question("readings", 30*day, above(80)),
		e.question("overview", 30*day, above(80)), hourly,
		e.question("readings", day, sensor), e.question("readings", 30*day, sensor),
	}
}

// draw returns any question, over a window from an hour to all of the copy.
func draw(random *rand.Rand, e extent) question {
	between := func(low, high float64) float64 { return low * math.Pow(high/low, random.Float64()) }
	value := func(low, high int) *float64 { return new(float64(low+random.IntN(high-low)) / 10) }
	q := e.question([]string{"readings", "readings", "overview", "series"}[random.IntN(4)], 0, api.Query{})
	length := min(e.to-e.from, api.Time(between(float64(day/24), 8*float64(e.to-e.from))))
	q.To -= api.Time(random.Int64N(int64(e.to-e.from-length) + 1))
	q.From = q.To - length
	switch bound := random.IntN(6); {
	case bound < 2:
		q.Above = value(550, 1300)
	case bound < 4:
		q.Below = value(1, 450)
	case bound == 4 && q.path != "series":
		low := random.IntN(1100)
		q.Min, q.Max = value(low, low+1), value(low, low+int(between(1, 100)))
	}
	switch random.IntN(6) {
	case 0:
		first := random.IntN(e.sensors) | 1
		q.Sensors = api.SensorSet{{first, min(e.sensors-1, first+int(between(1, 200))-1)}}
	case 1:
		from := random.IntN(e.metres - 20)
		q.KM = &api.KMRange{From: float64(from) / 1000, To: math.Round(float64(from)+between(20, 4000)) / 1000}
	case 2:
		first := random.IntN(e.subregions)
		q.Subregions = api.Span(first, first+random.IntN(e.subregions-first))
	}
	if q.path == "series" {
		steps := []time.Duration{time.Minute, 7 * time.Minute, 10 * time.Minute, 45 * time.Minute, time.Hour, 6 * time.Hour, 24 * time.Hour}
		for q.Step = steps[random.IntN(len(steps))]; int64(length)/q.Step.Milliseconds() > 5000; {
			q.Step *= 2
		}
	}
	return q
}

func (q question) String() string {
	v := q.Values()
	for _, name := range []string{"kind", "from", "to"} {
		v.Del(name)
	}
	text, _ := url.QueryUnescape(v.Encode())
	return fmt.Sprintf("%s `%s`, %.0f h", q.path, text, 24*float64(q.To-q.From)/float64(day))
}

func tenths(kPa float64) int64 { return int64(math.Round(10 * kPa)) }
func metres(km float64) int64  { return int64(math.Round(1000 * km)) }

// bounds returns the condition on the value.
func (q question) bounds() string {
	condition := "true"
	for i, bound := range []*float64{q.Above, q.Below, q.Min, q.Max} {
		if bound != nil {
			condition += fmt.Sprintf(" and value %s %d", []string{">", "<", ">=", "<="}[i], tenths(*bound))
		}
	}
	return condition
}

// source returns the rest of the rows' conditions.
func (q question) source() string {
	source := fmt.Sprintf("from r where time > %d and time <= %d", q.From, q.To)
	if q.Subregions != nil {
		source += fmt.Sprintf(" and subregion between %d and %d", q.Subregions[0], q.Subregions[len(q.Subregions)-1])
	}
	if q.Sensors != nil {
		source += fmt.Sprintf(" and sensor between %d and %d", q.Sensors[0][0], q.Sensors[0][1])
	}
	if q.KM != nil {
		source += fmt.Sprintf(" and metre between %d and %d", metres(q.KM.From), metres(q.KM.To))
	}
	return source
}

func (q question) sql() string {
	switch over := q.bounds(); q.path {
	case "overview":
		return fmt.Sprintf("select subregion, count(*), min(value), max(value), max(time) %s and %s group by 1", q.source(), over)
	case "series":
		if over == "true" {
			over = "value > 800"
		}
		return fmt.Sprintf("select subregion, (time - %d) // %d, count(*), min(value), round(10 * sum(value) / count(*))::bigint, max(value), count_if(%s) %s group by 1, 2",
			q.started, q.Step.Milliseconds(), over, q.source())
	default:
		return fmt.Sprintf("select * %s and %s order by subregion, time", q.source(), over)
	}
}
