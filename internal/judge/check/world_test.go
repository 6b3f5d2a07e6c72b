package check

import (
	"fmt"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/truth"
)

const (
	start      = api.Time(1799056800000) // 2027-01-04T10:00:00Z
	subregions = 8
)

// The world's pressure sensors. Each takes one reading, at start plus as many
// seconds as its id, in subregion 1; only stored is delivered.
const (
	stored    = 10 // 83.4 kPa
	witnessed = 12 // 86.0 kPa, lost
	unheard   = 14 // 90.0 kPa, lost with all its digests
	ordinary  = 16 // 80.0 kPa, lost but out of range
)

var dense = Network{Retention: time.Hour, Dense: slices.Repeat([]bool{true}, subregions)}

func timeOf(sensor int) api.Time { return start + api.Time(sensor)*second }

func nanos(t api.Time) roster.Time { return roster.TimeOf(t.UTC()) }

func band(low, high float64) *api.Band { return &api.Band{&low, &high} }

// world is a small true history and an honest answer about it, for tests to spoil.
type world struct {
	events []truth.Event
	loadgen.Exchange
	observations []loadgen.Observation
}

func produce(sensor int, t api.Time, value float64, subregion int) truth.Event {
	return truth.Event{Event: truth.Produced, Sensor: sensor, Time: t, Kind: "pressure", Value: value, Subregion: subregion}
}

func witness(sensor int, t api.Time, carrier int) truth.Event {
	return truth.Event{Event: truth.Witnessed, Sensor: sensor, Time: t, At: t + second, Carrier: carrier}
}

func store(sensor int, t api.Time, value float64, subregion int) []truth.Event {
	return []truth.Event{
		produce(sensor, t, value, subregion), {Event: truth.Acknowledged, Sensor: sensor, Time: t, At: t + second},
		witness(sensor, t, 1), witness(sensor, t, 2),
	}
}

func newWorld() *world {
	asked := start + minute
	return &world{
		events: append(store(stored, timeOf(stored), 83.4, 1),
			produce(witnessed, timeOf(witnessed), 86, 1), witness(witnessed, timeOf(witnessed), 1),
			produce(unheard, timeOf(unheard), 90, 1),
			produce(ordinary, timeOf(ordinary), 80, 1), witness(ordinary, timeOf(ordinary), 1)),
		Exchange: loadgen.Exchange{
			Query: loadgen.Query{Class: loadgen.Example, Query: api.Query{Kind: "pressure", Above: new(80.0), Subregions: api.Span(0, 1), Last: time.Minute}},
			Due:   nanos(asked), Sent: nanos(asked), Received: nanos(asked + 2),
			Answer: &api.Answer{
				Label: api.GapsExplained, Watermark: asked - 18*second, From: asked + 1 - minute, To: asked + 1,
				Subregions: []api.Part{
					{Subregion: 0, Label: api.Complete},
					{Subregion: 1, Label: api.GapsExplained, Reason: "two gaps", Expected: 4, Delivered: 1, WitnessedOnly: 2, Silent: 1},
				},
				Gaps: []api.Gap{
					{Sensor: witnessed, Subregion: 1, From: timeOf(witnessed), To: timeOf(witnessed), Cause: api.LostInTransit, Band: band(85, 90)},
					{Sensor: unheard, Subregion: 1, From: timeOf(unheard), To: timeOf(unheard), Cause: api.Undetermined, Reason: "silent"},
				},
				Readings: []api.Reading{{Sensor: stored, Subregion: 1, Time: timeOf(stored), Value: 83.4}},
			},
		},
	}
}

func (w *world) add(events ...truth.Event) { w.events = append(w.events, events...) }

func (w *world) fault(what, who string, subregion int, at api.Time) {
	w.add(truth.Event{Event: truth.Fault, What: what, Who: message.Name(who), Subregion: subregion, At: at})
}

func (w *world) repair(who string, subregion int, at api.Time) {
	w.add(truth.Event{Event: truth.Repair, Who: message.Name(who), Subregion: subregion, At: at})
}

// seated is an event of storage 0 as one of its machines records it.
func (w *world) seated(seat int, event, what string, at api.Time) {
	w.add(truth.Event{Event: event, What: what, Who: "storage 0", At: at, Seat: seat})
}

func (w *world) capture(who string, subregion int) {
	w.add(truth.Event{Event: truth.Captured, Who: message.Name(who), Subregion: subregion, At: start})
}

// captureUntil captures a node long before the world's readings.
func (w *world) captureUntil(who string, subregion int, until api.Time) {
	w.add(truth.Event{Event: truth.Captured, Who: message.Name(who), Subregion: subregion, At: start - 10*minute, Until: until})
}

func (w *world) wipe(node int, at api.Time) {
	w.fault(truth.Wipe, fmt.Sprint("storage ", node), node, at)
	w.repair(fmt.Sprint("storage ", node), node, at+second)
}

// loseProof shows a proof, wipes the control process and some storage nodes, and shows it no more.
func (w *world) loseProof(wiped ...int) {
	w.captureUntil("storage 1", 1, start)
	w.observe(timeOf(1), proof)
	w.observe(timeOf(2), proof)
	w.fault(truth.Wipe, "control 0", 0, timeOf(3))
	for _, node := range wiped {
		w.wipe(node, timeOf(3))
	}
	w.observe(timeOf(50), nil)
}

// hideOld widens the window to an older stored reading, which an unavailable answer lacks.
func (w *world) hideOld() {
	w.add(store(stored, start-2*minute, 85, 1)...)
	w.Query.Last, w.Answer.From = 5*time.Minute, w.Answer.To-5*minute
	w.label(api.Unavailable)
}

func (w *world) label(l api.Label) { w.Answer.Label, w.Answer.Subregions[1].Label = l, l }

// completed removes the lost readings from the history and the answer alike.
func (w *world) completed() {
	w.events = slices.DeleteFunc(w.events, func(e truth.Event) bool { return e.Sensor == witnessed || e.Sensor == unheard })
	w.Answer.Gaps, w.Answer.Subregions[1] = nil, api.Part{Subregion: 1, Expected: 2, Delivered: 1, WitnessedOnly: 1}
	w.label(api.Complete)
}

// empty makes the answer complete without a row.
func (w *world) empty() {
	w.completed()
	w.Answer.Readings = nil
}

func (w *world) slowClock(by api.Time) {
	w.fault(truth.SkewClock, "control 0", 0, start)
	w.Answer.From, w.Answer.To = w.Answer.From-by, w.Answer.To-by
}

// storedAsGap lists the stored reading as a gap, and not as a row.
func (w *world) storedAsGap() {
	w.Answer.Readings = nil
	w.Answer.Gaps = append(w.Answer.Gaps, api.Gap{
		Sensor: stored, Subregion: 1, From: timeOf(stored), To: timeOf(stored), Cause: api.LostInTransit, Band: band(80, 85),
	})
}

func (w *world) observe(at api.Time, alarms []api.Alarm, actions ...api.Action) {
	w.observations = append(w.observations, loadgen.Observation{At: nanos(at), Alarms: alarms, Actions: actions})
}

// excuse retires the unheard sensor at a moment, and takes its gap out of the answer.
func (w *world) excuse(at api.Time, later ...api.Action) {
	w.Answer.Gaps, w.Answer.Subregions[1].Retired = w.Answer.Gaps[:1], 1
	w.observe(at, nil, append(later, api.Action{At: at, What: "retire", Subject: "sensor 14"})...)
}

func (w *world) check(o Options) *Result {
	c := w.checker(o)
	c.Exchange(&w.Exchange)
	return c.Result()
}

// checker returns one that knows all but the answer.
func (w *world) checker(o Options) *Checker {
	o.Subregions, o.Retention, o.Dense = subregions, dense.Retention, dense.Dense
	c := New(o)
	for _, e := range w.events {
		if e.Event != truth.Produced || c.history.covers(e.Sensor) {
			c.Record(e)
		}
	}
	for _, o := range w.observations {
		c.Observe(o)
	}
	return c
}
