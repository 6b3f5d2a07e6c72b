package campaign

import (
	"context"
	"math"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/backhaul"
	"example.com/levee/internal/world/field"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/values"
)

// An overload is a seed's second scenario: a flood of every subregion, on little more CPU than it needs, and one
// fault that leaves a backlog. It needs full subregions, or the fixed work of a process would hide the flood's.

// OverloadEnds is the rule that an overload adds.
const OverloadEnds check.Rule = "recovery: an overload is over 30 s after its cause"

const (
	// One seed in overloadEvery has its overload run unasked.
	overloadEvery      = 50
	overloadSubregions = 16
	// A control process has margin times the CPU that the flood needs. See journal/short-of-cpu.md for what less gives.
	margin = 1.75
	// The flood has lasted for triggerFrom before the fault. The network must be well from overWithin after its end, for wellFor.
	triggerFrom    = 60 * time.Second
	longestTrigger = 30 * time.Second
	overWithin     = 30 * time.Second
	wellFor        = 30 * time.Second
	// Its need of CPU is measured from needFrom until needUntil.
	needFrom, needUntil = 30 * time.Second, 50 * time.Second
	// Of the alarming readings, timelyShare must be rows after rowWithin. Of all, as many must have their receipts after receiptWithin.
	rowWithin, receiptWithin = 5 * time.Second, 15 * time.Second
	timelyShare              = 0.9
)

// DrawOverload returns a seed's overload. It simulates the flood's first minute, to learn how much CPU that needs.
func DrawOverload(ctx context.Context, seed uint64) (*scenario.Scenario, error) {
	d := newDice(seed, "overload")
	d.Layout.Subregions, d.Radio.Loss = overloadSubregions, pick(d, 0.05, 0.12)
	d.Deployment.Backhaul.Link = pick(d, backhaul.Link{}, backhaul.Link{}, backhaul.Named["cellular"], backhaul.Named["storm-cellular"])
	share := pick(d, 0.5, 0.95)
	d.Values.Floods = []values.Surge{{Subregions: field.ListOf(api.Span(0, overloadSubregions-1)...), Share: share, At: 5 * time.Second, Rise: 10 * time.Second}}
	d.Queries.Rate, d.Queries.MaxWindow, d.CPU.Control = 1, end, 1
	need, err := needOf(ctx, d.Scenario)
	if err != nil {
		return nil, err
	}
	d.CPU.Control = math.Ceil(margin*need*1e4) / 1e4
	pick(d, triggers...)(d, scenario.Fault{At: triggerFrom + d.between(0, 30*time.Second), For: d.between(5*time.Second, longestTrigger)})
	return d.Scenario, d.Check()
}

// needOf returns the share of a core that a scenario's busiest control process uses.
func needOf(ctx context.Context, sc *scenario.Scenario) (need float64, _ error) {
	s, err := sim.New(sc, sim.Options{})
	if err != nil {
		return 0, err
	}
	defer s.Close()
	if err := s.RunUntil(ctx, needFrom); err != nil {
		return 0, err
	}
	before := make([]time.Duration, s.Plan.Controls())
	for c := range before {
		before[c] = s.ControlCPU(c)
	}
	err = s.RunUntil(ctx, needUntil)
	for c := range before {
		need = max(need, float64(s.ControlCPU(c)-before[c])/float64(needUntil-needFrom))
	}
	return need, err
}

// triggers each add faults at the time of the one that they are given.
var triggers = []func(d *dice, f scenario.Fault){
	func(d *dice, f scenario.Fault) { f.What = scenario.Pause; d.strikeAll(f, scenario.Control) },
	func(d *dice, f scenario.Fault) { f.What = scenario.Pause; d.strikeAll(f, scenario.Storage) },
	func(d *dice, f scenario.Fault) { f.What, f.CPU = scenario.Slow, 0.25; d.strikeAll(f, scenario.Control) },
	func(d *dice, f scenario.Fault) {
		f.What, f.Delay = scenario.Slow, time.Second
		d.strikeAll(f, scenario.Storage)
		d.strikeAll(f, scenario.Control)
	},
	func(d *dice, f scenario.Fault) {
		f.What, f.From = scenario.Cut, scenario.BackhaulLinks
		d.strikeAll(f, scenario.Storage)
	},
	func(d *dice, f scenario.Fault) {
		f.What, f.Who = scenario.Kill, scenario.Target{Role: scenario.Site}
		d.Faults = append(d.Faults, f)
	},
}

func (d *dice) strikeAll(f scenario.Fault, role scenario.Role) {
	count := d.Layout.Subregions
	if role == scenario.Control {
		count = d.Deployment.Replicas
	}
	for f.Who = (scenario.Target{Role: role}); f.Who.Index < count; f.Who.Index++ {
		d.Faults = append(d.Faults, f)
	}
}

func isOverload(sc *scenario.Scenario) bool { return sc.CPU != scenario.CPU{} }

// runOverload asks each replica in turn, once a second, from when the overload must be over.
func (t *trial) runOverload(ctx context.Context, sc *scenario.Scenario) error {
	ended := triggerFrom
	for _, step := range scenario.Timeline(sc.Faults) {
		ended = max(ended, step.At)
	}
	var due, rows int
	for at := ended + overWithin; at < ended+overWithin+wellFor; at += time.Second {
		if err := t.RunUntil(ctx, at); err != nil {
			return err
		}
		asked := t.Now()
		answer, err := t.AskWithin(ctx, api.Query{Kind: "pressure", Above: new(80.0), Last: time.Minute}, rowWithin)
		if err != nil {
			t.breach(OverloadEnds, "a query fails %v after the cause: %v", t.Elapsed()-ended, err)
			break
		}
		for _, p := range answer.Subregions {
			if p.Label == api.Unavailable {
				t.breach(OverloadEnds, "subregion %d is unavailable %v after the cause: %s", p.Subregion, at-ended, p.Reason)
			}
		}
		moreDue, moreRows := t.alarmingRows(answer, asked.Add(-rowWithin-time.Second), asked.Add(-rowWithin))
		due, rows = due+moreDue, rows+moreRows
	}
	if float64(rows) < timelyShare*float64(due) {
		t.breach(OverloadEnds, "only %d of %d alarming readings were rows within %v", rows, due, rowWithin)
	}
	t.checkReceiptsSince(t.Now().Add(-wellFor))
	t.conclude()
	return nil
}

// alarmingRows counts the alarming readings that were taken in a time, and those of them that an answer has.
func (t *trial) alarmingRows(answer *api.Answer, from, to roster.Time) (due, rows int) {
	within := func(at roster.Time) bool { return at >= from && at < to }
	for slot, versions := range t.values {
		if within(t.Plan.TimeOf(slot)) && t.Plan.Kind(slot.Sensor) == roster.Pressure && versions[0] > roster.ValueOf(80) {
			due++
		}
	}
	for _, r := range answer.Readings {
		if within(roster.TimeOf(r.Time.UTC())) {
			rows++
		}
	}
	return due, rows
}

// checkReceiptsSince looks at the readings that have had their time.
func (t *trial) checkReceiptsSince(from roster.Time) {
	counts := func(slot roster.Slot) bool {
		taken := t.Plan.TimeOf(slot)
		return taken >= from && taken < t.Now().Add(-receiptWithin)
	}
	var due, stored int
	for slot := range t.produced {
		if counts(slot) {
			due++
		}
	}
	for _, slot := range t.stored {
		if counts(slot) {
			stored++
		}
	}
	if float64(stored) < timelyShare*float64(due) {
		t.breach(OverloadEnds, "only %d of %d readings had their receipts within %v", stored, due, receiptWithin)
	}
}
