package watch

import (
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/watched"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/proto/roster"
)

// While a storage node is out, its sensors' reports take a detour to its neighbours. Relays shed those first
// when their transmit budget runs short. Once they do, only a mass silence means anything there, and the load decides how large.

const (
	// Up to promptLoad, most reports take the detour on time. Up to patientLoad, most sensors
	// get one through within relayRecovery. Beyond that, most may be unheard until the repair, and the alarm says no more than that.
	promptLoad, patientLoad = 1, 1.5
	// carryingLoad is what it would add if every reading were carried along the levee. Those
	// go first, and sensors that nobody answers then seldom try the detour.
	carryingLoad = 2
	// wearTime is how long relays that are not overloaded can carry all of a flood's reports that way.
	wearTime = 2 * time.Minute
)

// detoured reports whether a subregion is inaudible, but its neighbours hear enough of it to notice a mass silence.
func (w *Watcher) detoured(sub *watched.Subregion) bool {
	// With an unread log the node works, and sensors that have their receipts try no neighbour.
	return !w.audible(sub) && w.host.Condition(sub.Index) != availability.LogUnread &&
		w.neighboursListen(sub) && w.plan.Subregions() > 1
}

// detourIsClear reports whether a subregion's node is out, and its reports are seen to get round that. A detour
// that sheds some leaves their digests, but only if a reading has several witnesses.
func (w *Watcher) detourIsClear(sub *watched.Subregion, h *hearing, path *passages) bool {
	return w.detoured(sub) && path.clear() && w.plan.Witnesses > 1 && h.now.Sub(h.regainedBeside(sub.Index)) >= h.twoSlots()
}

// crowdedOut reports whether a subregion's node is out, and its detour so overloaded that any living sensor may stay unheard.
func (w *Watcher) crowdedOut(sub *watched.Subregion) bool {
	return !w.audible(sub) && detourLoad(w.density(), sub.Index) > patientLoad
}

// detourFallsShort reports whether more of a detoured subregion's sensors are silent than the detour explains.
func (w *Watcher) detourFallsShort(sub *watched.Subregion, h *hearing, silent []api.Sensor, path *passages) bool {
	silent = slices.DeleteFunc(slices.Clone(silent), func(s api.Sensor) bool { return w.behindBreak(sub, h, path, s) })
	// The dead stay where they are while the living walk in, so more than usual may have been last heard there.
	count := w.census.in(sub.Index, h.now)
	all, listened, long := max(1, min(count.Present, count.All())), h.now.Sub(h.regainedBeside(sub.Index)), 0
	for _, sensor := range silent {
		if min(listened, h.now.Sub(h.lastHeard(sensor))) >= relayRecovery+w.plan.Lag {
			long++
		}
	}
	// However full the detour, those near a border have witnesses next door.
	// The bar is well under nine tenths, since some of the dead are always last heard next door.
	if listened >= h.twoSlots() && 6*len(silent) >= 5*all {
		return true
	}
	worn := w.states.of(sub).health.outFor(w.clock.Now(), wearTime)
	// Carried digests add to the load. Each is also a living sensor whose report did not get through, and so stands for others that had nothing to carry.
	switch {
	case worn && !path.besideClear: // relays that cannot carry their own subregion's reports may take none of the detour's
		return false
	case w.crowdedOut(sub):
		return 2*long >= all+path.carried
	case detourLoad(w.density(), sub.Index)+carryingLoad*float64(path.carried)/float64(2*all) > promptLoad:
		return 3*long >= all+path.carried
	}
	sixths := 2
	switch {
	case worn:
		sixths = 4
	case !path.clear(): // it loses more than is seen, since a node that is only cut off keeps the witnesses
		sixths = 3
	}
	return 3*long >= all || listened >= h.twoSlots() && 6*len(silent) >= sixths*all
}

// behindBreak reports whether a silent sensor may be alive beyond a break in its subregion's detour. With both backups on one side there is
// no other way round, so one break silences all that lies beyond the furthest place that reports still come from.
func (w *Watcher) behindBreak(sub *watched.Subregion, h *hearing, path *passages, sensor api.Sensor) bool {
	backup := w.plan.Backups(sub.Index)[0]
	asFarOut := func(x float64) bool { return (x-sensor.X)*float64(sub.Index-backup) >= 0 }
	return !w.plan.BetweenBackups(sub.Index) && (!sensor.Placed || !slices.ContainsFunc(path.through, asFarOut)) &&
		h.now.Sub(h.lastHeard(sensor)) < max(alarm.BreakLasts(w.density(), sub.Index), alarm.BreakLasts(w.density(), backup))
}

// detourLoad returns Density.DetourLoad for the busiest backup that stands in for node s while the other works too.
func detourLoad(sensors roster.Density, s int) float64 {
	backups := sensors.Plan.Backups(s)
	if !sensors.Plan.BetweenBackups(s) {
		return sensors.DetourLoad(s, backups[0], false)
	}
	return max(sensors.DetourLoad(s, backups[0], true), sensors.DetourLoad(s, backups[1], true))
}
