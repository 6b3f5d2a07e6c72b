package sensor

import (
	"slices"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/sensor/flash"
	"example.com/levee/internal/sensor/routing"
)

// A reading in the backlog has left its witness records behind. The wanted ones may be all that is ever known
// of a sensor that has drowned since. So they wait in memory, and go with later reports once the backlog is through.

const (
	maxLeftover = 1024
	// leftoverAtOnce take about as much room as a report's riders.
	leftoverAtOnce = 4
)

// leftoverRecords is oldest first.
type leftoverRecords []report.Digest

// keep adds records. When there are too many, each takes the place of its own sensor's oldest, so that a drowned sensor's last ones stay.
func (all *leftoverRecords) keep(records []report.Digest) {
	for _, d := range records {
		if len(*all) == maxLeftover {
			i := max(0, slices.IndexFunc(*all, func(o report.Digest) bool { return o.Sensor == d.Sensor }))
			*all = slices.Delete(*all, i, i+1)
		}
		*all = append(*all, d)
	}
}

// takeLeftover moves a few into a new report, if that is an ordinary one and its way is open and rested.
func (s *Sensor) takeLeftover(now roster.Time, e *entry) {
	if len(s.leftover) == 0 || e.alarming || s.unheard > 0 || now < s.thriftUntil || !s.router.Affords(now, routing.Spare) ||
		slices.ContainsFunc(s.queues(now), func(q *flash.Queue) bool { return q.Standing == flash.Unlogged }) {
		return
	}
	for i, left := len(s.leftover)-1, leftoverAtOnce; i >= 0 && left > 0; i-- {
		// The control center heeds a log only about the subregions near it.
		if d := s.leftover[i]; max(d.Subregion-e.header.Subregion, e.header.Subregion-d.Subregion) <= 1 {
			e.block.Plain, e.wanted = append(e.block.Plain, d), append(e.wanted, d)
			s.leftover, left = slices.Delete(s.leftover, i, i+1), left-1
		}
	}
}
