// Package past gives a new network the past that its scenario asks for, so that an old network can be
// tried without waiting for it. The readings are those that the scenario's sensors would have taken.
// Storage nodes get them as sealed segments, the newest as signed reports with their witness records,
// and get the alarms of the time in their office logs. The control center reads all that from them.
package past

import (
	"cmp"
	"slices"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/sensor"
	"example.com/levee/internal/world/chance"
	"example.com/levee/internal/world/field"
	"example.com/levee/internal/world/scenario"
)

// darkShare is the share of the sensors that an outage stops. The others keep their readings in flash, and deliver them later.
const darkShare = 0.2

// Fate is what became of a slot.
type Fate uint8

// The fates. Of a reading that is Witnessed, only a digest arrived.
const (
	Delivered Fate = iota
	Witnessed
	Silent
)

// Reading is one slot of the past, where its sensor then was. Unless it is Silent, it has a value.
type Reading struct {
	report.Header
	Fate Fate
}

// Past is what happened before a run, as a pure function of the scenario. It is safe for concurrent use.
type Past struct {
	plan   *roster.Plan
	land   *field.Field
	events scenario.PastEvents
	// sealed is the first period that is in no segment. No reading is lost from then on.
	sealed roster.Period
	// dark has the events during which a sensor took no reading.
	dark      map[roster.SensorID][]scenario.PastEvent
	loss      chance.Draw
	lostShare float64
}

// New returns a scenario's past. It goes on in calm weather for as long as it is asked about.
func New(sc *scenario.Scenario, plan *roster.Plan) (*Past, error) {
	plan = plan.Origin()
	endless := *sc
	endless.Past.Overrun = roster.Lifetime
	land, err := endless.Field(plan)
	if err != nil {
		return nil, err
	}
	p := &Past{plan: plan, land: land, events: sc.PastEvents(plan), sealed: sc.Past.Sealed(plan),
		dark: map[roster.SensorID][]scenario.PastEvent{}, loss: chance.From(sc.Seed, "past losses"), lostShare: sc.Past.LostShare()}
	for _, e := range p.events.Deaths {
		own := p.sensorsOf(e.Span)
		id := own[int(e.Draw.Unit()*float64(len(own)))]
		p.dark[id] = append(p.dark[id], e)
	}
	for _, e := range p.events.Outages {
		for _, id := range p.sensorsOf(e.Span) {
			if e.Draw.With(uint64(id)).Unit() < darkShare {
				p.dark[id] = append(p.dark[id], e)
			}
		}
	}
	return p, nil
}

// sensorsOf returns those that are at home in some subregions, in the order in which they take their readings.
func (p *Past) sensorsOf(homes roster.Span) (ids []roster.SensorID) {
	for s := range homes.All {
		ids = append(ids, p.plan.Members(s)[:p.plan.Sensors[s]]...)
	}
	slices.SortFunc(ids, func(a, b roster.SensorID) int {
		return cmp.Or(cmp.Compare(p.plan.Phase(a), p.plan.Phase(b)), cmp.Compare(a, b))
	})
	return ids
}

// Survey reads the past of some subregions. That is quickest in order of time. It is not safe for concurrent use.
type Survey struct {
	past        *Past
	span        roster.Span
	ids         []roster.SensorID
	instruments []*field.Sensor
}

// Survey returns one of the given kinds of sensors, or of all.
func (p *Past) Survey(span roster.Span, kinds ...roster.Kind) *Survey {
	v := &Survey{past: p, span: span}
	for _, id := range p.sensorsOf(p.plan.Widen(span, p.plan.Reach)) {
		if kinds == nil || slices.Contains(kinds, p.plan.Kind(id)) {
			v.ids, v.instruments = append(v.ids, id), append(v.instruments, p.land.Sensor(id))
		}
	}
	return v
}

// Each visits the slots of some periods: each sensor's together, in order of time. visit must not keep its argument.
func (v *Survey) Each(first, last roster.Period, visit func(*Reading)) {
	p := v.past
	var r Reading
	for i, id := range v.ids {
		loss := p.loss.With(uint64(id))
		var dark []scenario.PastEvent
		for _, e := range p.dark[id] {
			if e.From < p.plan.PeriodStart(last+1) && p.plan.PeriodStart(first) < e.Until {
				dark = append(dark, e)
			}
		}
		for period := first; period <= last; period++ {
			slot := roster.Slot{Sensor: id, Period: period}
			taken := p.plan.TimeOf(slot)
			r = Reading{Header: sensor.HeaderAt(p.plan, slot, v.instruments[i].Locate(taken))}
			if !v.span.Contains(r.Subregion) {
				continue
			}
			if r.Value, r.HasReading = v.instruments[i].Measure(period); period < p.sealed && loss.With(uint64(period)).Unit() < p.lostShare {
				r.Fate = Witnessed
			}
			for _, e := range dark {
				switch {
				case taken < e.From || taken >= e.Until:
				case taken.Sub(e.From) < p.plan.Period: // its last digest got away
					r.Fate = max(r.Fate, Witnessed)
				default:
					r.Fate = Silent
				}
			}
			visit(&r)
		}
	}
}

// At returns one slot. That of a sensor which the past lacks counts as Delivered.
func (p *Past) At(slot roster.Slot) (found Reading) {
	if int(slot.Sensor) < p.plan.Enrolled() && slot.Period >= 0 {
		v := Survey{p, p.plan.Territory(slot.Sensor), []roster.SensorID{slot.Sensor}, []*field.Sensor{p.land.Sensor(slot.Sensor)}}
		v.Each(slot.Period, slot.Period, func(r *Reading) { found = *r })
	}
	return found
}

// InOrder returns the slots of some periods in the order of an answer: by time, then sensor.
func (v *Survey) InOrder(first, last roster.Period) []Reading {
	periods := make([][]Reading, max(0, last-first+1))
	v.Each(first, last, func(r *Reading) { periods[r.Period-first] = append(periods[r.Period-first], *r) })
	return slices.Concat(periods...)
}
