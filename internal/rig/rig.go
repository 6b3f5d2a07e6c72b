// Package rig assembles the simulator's side of a run from a scenario: sensors
// with their instruments and faults, storage nodes with their gateways, the
// attackers around both, and the taps that write the truth. The real cluster
// and the virtual-time simulation both build their nodes here.
package rig

import (
	"example.com/levee/internal/air"
	"example.com/levee/internal/attack"
	"example.com/levee/internal/field"
	"example.com/levee/internal/keys"
	"example.com/levee/internal/medium"
	"example.com/levee/internal/mesh"
	"example.com/levee/internal/network"
	"example.com/levee/internal/scenario"
	"example.com/levee/internal/truth"
)

// World is what the simulated nodes of one process share. It is safe for
// concurrent use if its sink is.
type World struct {
	Plan  *network.Plan
	Field *field.Field

	seed  uint64
	radio medium.Config
	truth truth.Sink
	gang  *attack.Gang
	// timeline is the scenario's faults as single steps.
	timeline []scenario.Fault
}

// New prepares a scenario's world. With a nil sink no truth is written.
func New(sc *scenario.Scenario, plan *network.Plan, sink truth.Sink) (*World, error) {
	f, err := sc.Field(plan)
	if err != nil {
		return nil, err
	}
	w := &World{Plan: plan, Field: f, seed: sc.Seed, radio: sc.Radio, truth: sink, timeline: sc.Timeline(plan)}
	w.gang = attack.New(attack.World{
		Plan: plan, Seed: sc.Seed, Attacks: sc.Attacks(plan), Locate: f.Locate, ReportLoss: sc.Radio.ReportLoss, Truth: sink,
		Measure: func(s network.Slot) (network.Value, bool) { return f.Sensor(s.Sensor).Measure(s.Period) },
	})
	return w, nil
}

// Medium returns the options of one radio. Given the Authority's keys, which
// it needs to tell real records and receipts from false ones, the radio writes
// witnessed and acknowledged.
func (w *World) Medium(authority *keys.Authority) (medium.Options, error) {
	o := medium.Options{Field: w.Field, Seed: w.seed, Config: w.radio, Identify: mesh.Identify}
	for _, id := range w.gang.Captured() {
		o.Exempt = append(o.Exempt, air.OfSensor(id))
	}
	if authority != nil && w.truth != nil {
		o.Tap = newTap(w.Plan, *authority, w.truth).frame
	}
	var err error
	if w.radio.Trace != "" {
		o.Trace, err = medium.LoadTrace(w.radio.Trace)
	}
	return o, err
}
