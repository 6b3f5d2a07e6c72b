package clock

import (
	"maps"
	"slices"
	"time"

	"example.com/levee/internal/proto/roster"
)

// A fast clock makes every report look late. So does a backlog, but not for a live report: one that
// its storage node has just sent, with nothing waiting before it. Some of those are always prompt.
// But after an outage, most sensors' old readings can come before their next fresh ones are due.
// So reports that were sent again find the clock fast only in a second round.

const (
	// overdueAfter allows a live report a crowded radio too.
	overdueAfter = 15 * time.Second
	// latePerInTime keeps a few captured sensors from vouching for a fast clock.
	latePerInTime = 16
	// mostStarved is for how many seconds of a round the process may have been short of CPU, for late reports still to count against its clock.
	mostStarved = 5
	// firstReportWithin is how long after a start of every server the first report may take.
	firstReportWithin = 10 * time.Second
)

// arrears follows how late live reports arrive.
type arrears struct {
	// confirmed is set once a report has fitted the wall clock, since it started or jumped. Until then a
	// report is late if it is so by the leap, which makes it fit the time from before.
	confirmed bool
	leap      time.Duration
	// back is set if the leap was backwards. Old reports then fit the wall clock, however wrong it is.
	back bool
	// contestedUntil is when, by the wall clock, the leap or the last live report that did not fit ceases to count.
	contestedUntil roster.Time
	// leads has, for each sensor with a live report in this round, the furthest that one was ahead of the wall clock.
	leads map[roster.SensorID]time.Duration
	// firsts has those of them that sent one for the first time.
	firsts map[roster.SensorID]bool
	// lateBefore is set if most of the roster was heard in the last round, and hardly any of it in time.
	lateBefore bool
	// starved counts the seconds of this round in which the process was short of CPU.
	starved int
}

// Starved may come before a Review, once for each second in which the process has been short of CPU. Live reports then wait in queues that it cannot see.
func (k *Keeper) Starved() { k.arrears.starved++ }

// afterJump begins again, with the wall clock so far from the time that was kept.
func afterJump(wall roster.Time, leap time.Duration) arrears {
	back := leap < 0
	if leap = leap.Abs() - time.Second; leap < promptWithin {
		return arrears{} // reports cannot tell the two times apart
	}
	return arrears{leap: leap, back: back, contestedUntil: wall.Add(promptWithin)}
}

func (a *arrears) late(lead time.Duration) bool {
	if a.confirmed || a.leap == 0 {
		return lead < -overdueAfter
	}
	return lead < -min(a.leap, overdueAfter)
}

// confirms takes the lead of any report, and reports whether it is the first to fit.
func (a *arrears) confirms(lead time.Duration, direct bool) bool {
	first := !a.confirmed && !a.late(lead) && lead <= Tolerance && (direct || !a.back)
	a.confirmed = a.confirmed || first
	return first
}

func (a *arrears) hearLive(id roster.SensorID, wall roster.Time, lead time.Duration, first bool) {
	a.contestedUntil = max(a.contestedUntil, wall.Add(promptWithin))
	if a.leads == nil {
		a.leads, a.firsts = map[roster.SensorID]time.Duration{}, map[roster.SensorID]bool{}
	}
	if first {
		a.firsts[id] = true
	}
	if earlier, heard := a.leads[id]; !heard || lead > earlier {
		a.leads[id] = lead
	}
}

// contests reports whether the storage nodes' word for the wall clock must wait for the sensors'.
func (a *arrears) contests(wall roster.Time) bool { return !a.confirmed && wall < a.contestedUntil }

// clears reports whether too many sensors have been in time in this round for the clock to be fast.
func (a *arrears) clears(sensorCount int) bool {
	inTime := 0
	for _, lead := range a.leads {
		if !a.late(lead) {
			inTime++
		}
	}
	return inTime*latePerInTime > sensorCount
}

// close ends a round. The clock is fast if most of the roster was heard, and hardly any of it in time.
func (a *arrears) close(sensorCount int) (lead time.Duration, fast bool) {
	defer clear(a.leads)
	defer clear(a.firsts)
	late := a.starved <= mostStarved && 2*len(a.leads) > sensorCount && !a.clears(sensorCount)
	fast = late && (a.lateBefore || 2*len(a.firsts) > sensorCount)
	if a.starved, a.lateBefore = 0, late; !fast {
		return 0, false
	}
	leads := slices.Sorted(maps.Values(a.leads))
	return leads[len(leads)-1-sensorCount/latePerInTime], true
}
