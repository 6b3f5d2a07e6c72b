// Package simulated assembles the simulator's side of a run from a scenario: sensors
// with their instruments and faults, storage nodes with their gateways, the
// attackers around both, and the taps that write the truth. The real cluster
// and the virtual-time simulation both build their nodes here.
package simulated

import (
	"sync"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/sensor/routing"
	"example.com/levee/internal/world/attack"
	"example.com/levee/internal/world/field"
	"example.com/levee/internal/world/radiosim"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/truth"
)

// World is what the simulated nodes of one process share. It is safe for
// concurrent use if its sink is.
type World struct {
	Plan  *roster.Plan
	Field *field.Field

	// present is the moment from which the scenario's times count.
	present   roster.Time
	seed      uint64
	flashSize int
	radio     radiosim.Config
	loadTrace func() (*radiosim.Trace, error)
	truth     truth.Sink
	adversary *attack.Adversary
	// timeline is the scenario's faults as single steps.
	timeline []scenario.Fault
	// replays says that some values come from logger files, which may have holes.
	replays bool
}

// New prepares a scenario's world. With a nil sink no truth is written.
func New(sc *scenario.Scenario, plan *roster.Plan, sink truth.Sink) (*World, error) {
	f, err := sc.Field(plan)
	if err != nil {
		return nil, err
	}
	w := &World{Plan: plan, Field: f, present: sc.Present(plan), seed: sc.Seed, flashSize: sc.Layout.FlashKB << 10, radio: sc.Radio, truth: sink, timeline: sc.Timeline(plan), replays: len(sc.Values.Replays) > 0}
	w.loadTrace = sync.OnceValues(func() (*radiosim.Trace, error) { return radiosim.LoadTrace(w.radio.Trace) })
	w.adversary = attack.New(attack.World{
		Plan: plan, Seed: sc.Seed, Attacks: sc.Attacks(plan), Locate: f.Locate, ReportLoss: sc.Radio.ReportLoss, Truth: sink,
		Measure: func(s roster.Slot) (roster.Value, bool) { return f.Sensor(s.Sensor).Measure(s.Period) },
	})
	return w, nil
}

// Apart returns the same world as another process has it: with attackers of its own, and its own sink.
func (w *World) Apart(sink truth.Sink) *World {
	apart, known := *w, w.adversary.World
	known.Truth = sink
	apart.truth, apart.adversary = sink, attack.New(known)
	return &apart
}

// Medium returns the options of one radio. Given the Authority's keys, which
// it needs to tell real records and receipts from false ones, the radio writes
// witnessed and acknowledged.
func (w *World) Medium(authority *keys.Authority) (radiosim.Options, error) {
	o := radiosim.Options{Field: w.Field, Seed: w.seed, Config: w.radio, Past: w.present.Sub(w.Plan.Start), Identify: routing.Identify}
	for _, id := range w.adversary.Captured() {
		o.Exempt = append(o.Exempt, transceiver.OfSensor(id))
	}
	if authority != nil && w.truth != nil {
		o.Tap = newTap(w.Plan, *authority, w.truth).frame
	}
	var err error
	o.Trace, err = w.loadTrace()
	return o, err
}
