package ledger

import (
	"slices"

	"example.com/levee/internal/proto/roster"
)

// A period is thin if it has under half of the readings of the sensors in service. If most of those are alarming, there are two
// explanations. After an outage the alarming readings arrive first, and beside whole periods they alone would fake a rise.
// Or most sensors have drowned or been retired, and the rest stand in the flood. Only those are the same sensors in each period.

// survivorPeriods is how many thin periods in a row tell the two apart.
const survivorPeriods = 3

// thinPeriod has one subregion's rows of a kind.
type thinPeriod struct {
	period roster.Period
	rows   rows
	// whole is set unless the window ends within the period.
	whole bool
}

// thinRun is consecutive thin periods.
type thinRun []thinPeriod

// fair reports whether the readings of the i-th can stand for the sensors that still report.
func (all thinRun) fair(i int, normal roster.Range) bool {
	if heard := totalsOf(all[i].rows, normal); 2*heard.over <= heard.count {
		return true
	}
	if !all[len(all)-1].whole {
		all = all[:len(all)-1]
	}
	first := min(i, len(all)-survivorPeriods)
	return first >= 0 && all[first:first+survivorPeriods].sameSensors()
}

// sameSensors reports whether most of the sensors that were heard in any period were heard in all.
func (all thinRun) sameSensors() bool {
	heard, always := map[slotKey]int{}, 0
	for _, p := range all {
		for _, r := range slices.CompactFunc(slices.Clone(p.rows), func(a, b row) bool { return a.key() == b.key() }) {
			if heard[r.key()]++; heard[r.key()] == len(all) {
				always++
			}
		}
	}
	return 2*always > len(heard)
}
