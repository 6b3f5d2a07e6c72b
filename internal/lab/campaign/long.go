package campaign

import (
	"context"
	"maps"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/field"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/truth"
	"example.com/levee/internal/world/values"
)

const (
	// leadStep divides the time by which a storm is put off. It is more than replacing the disks adds, so that stormEnd can tell.
	leadStep = 5 * time.Minute
	// A long outage that is drawn lasts from MinOutage to longestDrawn. Longer ones must be asked for.
	MinOutage, longestDrawn = 15 * time.Minute, 5 * time.Hour
	// drainPatience is how long a backlog may go without another of its readings arriving.
	drainPatience = 20 * time.Minute
)

// longOutage puts off the storm by an outage of so long, so that its faults strike while the backlog drains.
// Sensors reboot meanwhile, a flood may come, and a disk may be lost.
func (d *dice) longOutage(length time.Duration) {
	d, length = d.own("long outage"), length.Truncate(leadStep)
	d.age(length)
	d.Queries.Rate, d.Queries.Watch, d.Queries.Census = 0.02, 0, 0
	nodes := 1 + d.IntN(d.Layout.Subregions)
	run := scenario.Target{Role: scenario.Storage, Index: d.IntN(d.Layout.Subregions - nodes + 1), More: nodes - 1}
	out := scenario.Fault{What: scenario.PowerLoss, Who: run, At: d.between(stormFrom, 3*time.Minute)}
	out.For = length - out.At
	switch d.IntN(3) {
	case 0:
		d.Faults = append(d.Faults, out)
	case 1:
		out.What, out.From = scenario.Cut, scenario.BackhaulLinks
		d.Faults = append(d.Faults, out)
	default:
		for c := range d.plan.Controls() {
			out.Who = scenario.Target{Role: scenario.Control, Index: c}
			d.Faults = append(d.Faults, out)
		}
	}
	for range d.IntN(6) {
		reboot := scenario.Fault{What: scenario.Restart, Who: scenario.Target{Role: scenario.Subregion, Index: d.IntN(d.Layout.Subregions)},
			Share: pick(d, 0.3, 1), At: d.between(out.At, length-time.Minute)}
		if d.oneIn(3) {
			reboot.Who, reboot.Share = scenario.Target{Role: scenario.Sensors}, 0
		}
		d.Faults = append(d.Faults, reboot)
	}
	if d.oneIn(2) {
		d.Faults = append(d.Faults, scenario.Fault{What: scenario.Wipe, Who: storage(pick(d, d.exposed...)), At: length - time.Minute, For: time.Minute})
	}
	if d.oneIn(2) {
		d.Values.Floods = append(d.Values.Floods, values.Surge{Subregions: field.ListOf(api.Span(run.Index, run.Index+run.More)...), Share: 0.33,
			At: d.between(out.At, length), For: d.between(time.Minute, MinOutage)})
	}
}

// noteDeath follows which sensors are dead.
func (t *trial) noteDeath(e truth.Event, sensor roster.SensorID) {
	if e.What == truth.Dead || e.What == "" {
		t.dead[sensor] = e.Event == truth.Fault
	}
}

// checkReadings wants a row for each reading that a surviving sensor took up to the storm's end. Other rules look after
// those with a receipt. It waits for as long as the backlog shrinks, and then excuses only sensors that have had no way to storage.
func (t *trial) checkReadings(ctx context.Context, sc *scenario.Scenario) error {
	missing := map[roster.Slot]bool{}
	for slot := range t.produced {
		if t.Plan.TimeOf(slot) <= t.Plan.Start.Add(stormEnd(sc)) {
			missing[slot] = true
		}
	}
	for _, slot := range t.stored {
		delete(missing, slot)
	}
	for shrunk, before := t.Elapsed(), len(missing); t.Elapsed()-shrunk < drainPatience; {
		if err := t.strikeReturned(ctx, missing); err != nil || len(missing) == 0 {
			return err
		}
		if len(missing) < before {
			shrunk, before = t.Elapsed(), len(missing)
		}
		if err := t.RunUntil(ctx, t.Elapsed()+stormEnd(sc)/20); err != nil {
			return err
		}
	}
	hadAWay := map[roster.SensorID]bool{}
	for _, slot := range slices.SortedFunc(maps.Keys(missing), func(a, b roster.Slot) int { return int(t.Plan.TimeOf(a) - t.Plan.TimeOf(b)) }) {
		if _, known := hadAWay[slot.Sensor]; !known {
			hadAWay[slot.Sensor] = t.hadAWayLately(slot.Sensor)
		}
		if hadAWay[slot.Sensor] {
			t.breach(ReadingsReturn, "%d have not, such as sensor %d's at %v in subregion %d", len(missing), slot.Sensor, t.Plan.TimeOf(slot), t.produced[slot])
			break
		}
	}
	return nil
}

// strikeReturned takes out the readings that are rows, or need be none.
func (t *trial) strikeReturned(ctx context.Context, missing map[roster.Slot]bool) error {
	from, to := roster.Never, roster.Time(0)
	for slot := range missing {
		taken := t.Plan.TimeOf(slot)
		if t.dead[slot.Sensor] || t.capturedSensors[message.SensorName(slot.Sensor)] || taken <= t.Now().Add(-t.Plan.Retention) {
			delete(missing, slot)
		} else {
			from, to = min(from, taken), max(to, taken)
		}
	}
	for kind := roster.Kind(0); kind < roster.Kinds && len(missing) > 0; kind++ {
		answer, err := t.Ask(ctx, api.Query{Kind: kind.String(), From: from.Stamp() - 1, To: to.Stamp()})
		if err != nil {
			return ctx.Err() // they stay missing
		}
		for _, r := range answer.Readings {
			delete(missing, t.slot(truth.Event{Sensor: r.Sensor, Time: r.Time}))
		}
	}
	return nil
}

// hadAWayLately reports whether a sensor's way to storage has been unbroken for five minutes of the drainPatience.
func (t *trial) hadAWayLately(id roster.SensorID) bool {
	const span = 5 * time.Minute
	for from := t.Now().Add(-drainPatience); from < t.Now(); from = from.Add(span) {
		if ever, broke := wayToStorage(t.field, id, from, span); ever && !broke {
			return true
		}
	}
	return false
}
