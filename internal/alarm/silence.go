package alarm

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/cell"
	"example.com/levee/internal/proto/roster"
)

// Sensors fade, reboot and die one at a time, and that is only maintenance. Water silences
// many together: in one place, at one time, or in large numbers.
const (
	// So many sensors, within one radio range of each other and within patchTime, are a cluster.
	patchSensors = 3
	patchTime    = 30 * time.Minute
	// So are this many anywhere in a subregion and its neighbours, within burstTime.
	burstSensors = 5
	burstTime    = 2 * time.Minute
	// So is one in this many of a subregion's sensors, however slowly they went.
	wornOneIn = 10
)

// With fewer than enoughInRange sensors within range of a point, groups of them walk out of
// contact for up to driftTime. Such a sparse subregion alarms sooner only if one in
// sparseOneIn of its sensors is silent.
const (
	enoughInRange = 10
	driftTime     = 10 * time.Minute
	sparseOneIn   = 4
)

// inRangeForWaits is the density by which an alarm may wait. It is never below the planned one, since retiring the dead must not delay the next.
func inRangeForWaits(sensors roster.Density, s int) float64 {
	return max(sensors.InRange(s), sensors.Plan.AsPlanned().InRange(s))
}

// SilenceLooksBack is how long before their alarm the sensors of a patch can have been last heard.
const SilenceLooksBack = patchTime + driftTime

// Clustered reports whether the silent sensors last heard in subregion s call
// for an alarm, and not just for maintenance. A cluster may lie across a border, so
// beside has those of the neighbouring subregions.
func Clustered(sensors roster.Density, now roster.Time, s int, silent, beside []api.Sensor) bool {
	all := max(1, sensors.In(s))
	if inRangeForWaits(sensors, s) < enoughInRange && len(silent)*sparseOneIn < all {
		drifting := func(o api.Sensor) bool { return o.LastHeard != nil && now.UTC().Sub(o.LastHeard.UTC()) < driftTime }
		silent, beside = slices.DeleteFunc(slices.Clone(silent), drifting), slices.DeleteFunc(slices.Clone(beside), drifting)
	}
	if len(silent) >= min(max(patchSensors, all/wornOneIn), (all+1)/2) && len(silent) >= min(2, all) {
		return true
	}
	around := slices.Concat(silent, beside)
	return crowded(around, s, burstSensors, burstTime) || slices.ContainsFunc(around, func(west api.Sensor) bool {
		apart := func(o api.Sensor) bool { return o.X < west.X || o.X > west.X+sensors.Plan.Range }
		// The place of one that was last heard by a digest is a guess. It is taken to be with any that fell silent with it.
		knownApart := func(o api.Sensor) bool { return apart(o) && (o.Placed || o.Subregion != west.Subregion) }
		return crowded(slices.DeleteFunc(slices.Clone(around), apart), s, patchSensors, patchTime) ||
			west.Placed && crowded(slices.DeleteFunc(slices.Clone(around), knownApart), s, patchSensors, burstTime)
	})
}

// ManyAbsent is Clustered for the sensors that a roll call lacks, each with the date of its last answer. A roll has no places, so no patch shows.
func ManyAbsent(sensors roster.Density, s int, absent []api.Sensor) bool {
	return len(absent) >= max(burstSensors, sensors.In(s)/wornOneIn) || crowded(absent, s, burstSensors, burstTime)
}

// BreakLasts returns for how long the chain of sensors through a subregion can stay broken with nothing wrong.
func BreakLasts(sensors roster.Density, s int) time.Duration {
	if sensors.Thin(s) {
		return driftTime
	}
	return 0
}

// levelStopped is a silence that is known to be the sensors' own. One that becomes so asks again.
const levelStopped = 1

// either is what is said of sensors that may be alive.
const either = "At least %d of the sensors last heard in subregion %d are unheard. %s, so it is not known whether they have drowned or cannot get through."

// CrowdedOutFinding is SilenceFinding for sensors whose node is out, and whose detour cannot take all their reports.
func CrowdedOutFinding(s, unheard int) Finding {
	return Finding{Kind: api.Silence, Extent: Extent{Size: unheard}, Reason: fmt.Sprintf(either, unheard, s, "Their storage node is out and the way to its neighbours is crowded")}
}

// AbsentFinding is SilenceFinding for sensors whose node is out, and that their neighbours' roll calls lack.
func AbsentFinding(s, unheard int) Finding {
	return Finding{Kind: api.Silence, Extent: Extent{Size: unheard}, Reason: fmt.Sprintf(either, unheard, s, "Their neighbours have no word of them either, but their storage node is out")}
}

// SingledOut is the cause of a silence's second row of cells, which counts only the sensors that sound roll calls lack. It is stored.
const SingledOut = "roll call"

// FewestSingledOut returns how many sensors that row needs to ask, and to ask again. In so bad a radio, smaller groups of the living get cut off.
func FewestSingledOut(sensors roster.Density, s int) int { return max(burstSensors, sensors.In(s)/20) }

// SingledOutFinding is AbsentFinding for that row.
func SingledOutFinding(s, unheard int) Finding {
	return Finding{Kind: api.Silence, Cause: SingledOut, Extent: Extent{Size: unheard},
		Reason: fmt.Sprintf(either, unheard, s, "Their neighbours have word of most others and none of them, but their storage node is out")}
}

// SilenceFinding says what is known of a cluster of sensors in subregion s. So many are unheard, and
// of those so many stayed silent while others' reports were getting through.
func SilenceFinding(sensors roster.Density, s, unheard, stopped int, clearPath bool) Finding {
	f := Finding{Kind: api.Silence, Extent: Extent{Size: unheard}}
	switch {
	case stopped == 0 && !clearPath:
		f.Reason = fmt.Sprintf(either, unheard, s, "The radio there is losing living sensors' reports too")
	case sensors.Thin(s):
		f.Reason = fmt.Sprintf(either, unheard, s, "Sensors there are few enough to walk out of contact")
	case stopped == 0:
		f.Reason = fmt.Sprintf(either, unheard, s, "No radio path to them is known to work")
	default:
		f.Level = levelStopped
		f.Reason = fmt.Sprintf("At least %d of the sensors last heard in subregion %d stopped reporting. Drowned sensors can mean a breach.", stopped, s)
		if stopped < unheard {
			f.Reason += fmt.Sprintf(" Another %d are unheard, and may only be unable to get through.", unheard-stopped)
		}
	}
	return f
}

// SilenceHold returns the least time for which a silence episode, which may be nil, stays
// open. Where sensors are sparse, groups come and go, and each would otherwise be a new alarm.
// The loss of nearly all of them is no such drift.
func SilenceHold(sensors roster.Density, e *Episode) time.Duration {
	if e != nil && sensors.InRange(e.Subregion) < enoughInRange && 4*e.worst().Size < 3*sensors.In(e.Subregion) {
		return 2 * driftTime
	}
	return 0
}

// crowded reports whether n of the sensors, at least one of them in subregion
// s, were last heard within d of each other.
func crowded(sensors []api.Sensor, s, n int, d time.Duration) bool {
	heard := slices.DeleteFunc(slices.Clone(sensors), func(o api.Sensor) bool { return o.LastHeard == nil })
	slices.SortFunc(heard, func(a, b api.Sensor) int { return cmp.Compare(*a.LastHeard, *b.LastHeard) })
	for last := n - 1; last < len(heard); last++ {
		run := heard[last-n+1 : last+1]
		if run[n-1].LastHeard.UTC().Sub(run[0].LastHeard.UTC()) <= d && slices.ContainsFunc(run, func(o api.Sensor) bool { return o.Subregion == s }) {
			return true
		}
	}
	return false
}

// RadioPatience returns how long a storage node may hear nothing on its radio
// before that is a fault. With few sensors, there is at times none in its range.
func RadioPatience(sensors roster.Density, s int) time.Duration {
	shortfall := max(0, enoughInRange/inRangeForWaits(sensors, s)-1)
	return time.Duration(min(1, shortfall/2) * float64(driftTime))
}

// Locate gives a silence's finding its cells, from where its sensors were last heard. A cell is open
// if it has a part of a patch, so that sensors which die one by one beside a cluster ask nobody. Each further patch in it is a step.
// So many more have strayed from there, and may be anywhere in the subregion.
func (f *Finding) Locate(plan *roster.Plan, s int, unheard []api.Sensor, strayed int) {
	unheard = slices.DeleteFunc(slices.Clone(unheard), func(o api.Sensor) bool { return o.LastHeard == nil })
	slices.SortFunc(unheard, func(a, b api.Sensor) int { return cmp.Compare(a.X, b.X) })
	counts, inPatch := make([]int, plan.Cells()), make([]bool, plan.Cells())
	cellOf := func(o api.Sensor) int { return plan.CellOf(plan.Cell(s, o.X/1000)) }
	for i, o := range unheard {
		if counts[cellOf(o)]++; i >= patchSensors-1 && o.X-unheard[i+1-patchSensors].X <= plan.Range {
			inPatch[cellOf(unheard[i-patchSensors/2])] = true
		}
	}
	f.Cells, f.Along = cell.None(plan.Cells()), Along(plan, s)
	if strayed >= patchSensors {
		f.Cells, f.KM = f.Cells.With(0, cell.Step(strayed/patchSensors)), f.KM.Join(f.Along)
	}
	for c, count := range counts {
		if inPatch[c] {
			f.Cells = f.Cells.With(1+c, cell.Step(count/patchSensors))
		}
	}
}

// FarOutnumberedBy reports whether so many silent sensors are half as many again as an open silence's cells can have counted.
func (e *Episode) FarOutnumberedBy(silent int) bool {
	counted := 0
	for place, step := range e.OpenCells("", 0).Open() {
		if place != cell.Whole {
			counted += int(step+1) * patchSensors
		}
	}
	return markedlyHigher(silent, max(counted, e.Events[0].Size))
}

// FarOutnumbers reports whether a silence has counted half as many again as so many sensors. Their loss may then pass none of its steps.
func (e *Episode) FarOutnumbers(lost int) bool { return markedlyHigher(e.sum.largest, lost) }

// Along returns the length of subregion s.
func Along(plan *roster.Plan, s int) (km api.KMRange) {
	km.From, _ = plan.CellKM(s, 0)
	_, km.To = plan.CellKM(s, plan.Cells()-1)
	return km
}

// LastHeardAt returns the length of levee in which some sensors were last heard.
func LastHeardAt(sensors []api.Sensor) (km api.KMRange) {
	for _, s := range sensors {
		if s.LastHeard != nil {
			at := math.Round(s.X) / 1000
			km = km.Join(api.KMRange{From: at, To: at})
		}
	}
	return km
}
