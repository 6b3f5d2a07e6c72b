package scenario

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/chance"
)

// Wear is the ordinary troubles of a network, which strike at random.
type Wear struct {
	// For is how long the wear goes on.
	For time.Duration `yaml:"for"`
	// Fades, Reboots and Deaths are how often each befalls one sensor in a day.
	Fades   float64 `yaml:"fades"`
	Reboots float64 `yaml:"reboots"`
	Deaths  float64 `yaml:"deaths"`
	// FadeLasts is how long a sensor stays out of reach, on average.
	FadeLasts time.Duration `yaml:"fade_lasts"`
	// Restarts is the planned restarts in a day, each of one storage or control
	// process, which is away for RestartLasts.
	Restarts     float64       `yaml:"restarts"`
	RestartLasts time.Duration `yaml:"restart_lasts"`
}

const (
	day = 24 * time.Hour
	// maxWear bounds the faults that wear is expected to draw.
	maxWear = 1_000_000
)

func defaultWear() Wear {
	return Wear{For: 12 * time.Hour, FadeLasts: time.Minute, RestartLasts: 3 * time.Second}
}

func (w Wear) check(plan *roster.Plan) error {
	if !(min(w.Fades, w.Reboots, w.Deaths, w.Restarts) >= 0) || min(w.For, w.FadeLasts, w.RestartLasts) <= 0 || max(w.For, w.FadeLasts, w.RestartLasts) > 365*day {
		return errors.New("wear needs rates of 0 or more, and times above 0 and up to a year")
	}
	daily := (w.Fades+w.Reboots+w.Deaths)*float64(plan.Enrolled()) + w.Restarts
	if expected := daily * float64(w.For) / float64(day); expected > maxWear {
		return fmt.Errorf("wear would draw about %.0f faults, and the limit is %d: lower its rates or wear.for", expected, maxWear)
	}
	return nil
}

// Timeline returns the scenario's faults, surge and wear as single steps, in order.
func (s *Scenario) Timeline(plan *roster.Plan) []Fault {
	return Timeline(slices.Concat(s.Faults, s.SurgeEvents(plan).Faults, s.Wear.draw(s.Seed, plan.Origin())))
}

// draw returns the same faults in every process that has the seed.
func (w Wear) draw(seed uint64, plan *roster.Plan) (faults []Fault) {
	random := rand.New(rand.NewPCG(uint64(chance.From(seed, "wear")), 0))
	// strike adds faults that come at random, so many in a day.
	strike := func(daily float64, fault func() Fault) {
		for days := random.ExpFloat64() / daily; days < float64(w.For)/float64(day); days += random.ExpFloat64() / daily {
			f := fault()
			f.At = time.Duration(days * float64(day)).Round(time.Millisecond)
			faults = append(faults, f)
		}
	}
	sensors := float64(plan.Enrolled())
	sensor := func() Target { return Target{Role: Sensor, Index: random.IntN(plan.Enrolled())} }
	strike(w.Deaths*sensors, func() Fault { return Fault{What: Kill, Who: sensor()} })
	died := map[Target]time.Duration{}
	for _, f := range slices.Backward(faults) {
		died[f.Who] = f.At
	}
	strike(w.Reboots*sensors, func() Fault { return Fault{What: Restart, Who: sensor()} })
	strike(w.Fades*sensors, func() Fault {
		return Fault{What: Strand, Who: sensor(), For: time.Duration(math.Ceil(random.ExpFloat64()*w.FadeLasts.Seconds())) * time.Second}
	})
	strike(w.Restarts, func() Fault {
		who := Target{Role: Storage, Index: random.IntN(plan.Subregions() + plan.Controls())}
		if who.Index >= plan.Subregions() {
			who = Target{Role: Control, Index: who.Index - plan.Subregions()}
		}
		return Fault{What: Kill, Who: who, For: w.RestartLasts}
	})
	// A reboot would bring a dead sensor back.
	return slices.DeleteFunc(faults, func(f Fault) bool {
		death, dies := died[f.Who]
		return dies && f.At > death
	})
}
