package control

import (
	"encoding/binary"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/roster"
)

// readUnderKey holds how many steps of growth the plan had under which every held batch has been read.
var readUnderKey = []byte("Read under")

func stepsRead(d disk.Disk) int {
	if blob := d.Get(readUnderKey); blob != nil {
		return int(binary.BigEndian.Uint32(blob))
	}
	return 0
}

func readUnder(steps int) disk.Change {
	return disk.Change{Key: readUnderKey, Value: binary.BigEndian.AppendUint32(nil, uint32(steps))}
}

// planMayBeBehind reports whether the process hears too few nodes to be sure of its plan.
// Under one that lacks added sensors, honest witness blocks fail their tags.
func (rd *reader) planMayBeBehind() bool {
	su := rd.startup
	return !su.ready.Load() || su.rejoining.Load() || su.probes.isolated.Load()
}

// readAgain takes in what was passed over in the batches that were read under a plan with fewer sensors.
// There are mostly none, since a process reopens before added sensors begin.
func (rd *reader) readAgain() {
	read := stepsRead(rd.disk)
	if read >= len(rd.plan.Growth) {
		return
	}
	// A report can carry a digest of the period after its own.
	from := rd.plan.PeriodStart(rd.plan.Growth[read].From - 1)
	for _, sub := range rd.layout.subregions {
		sub.data.IndexAgain()
		for b := range sub.data.Touching(from, rd.plan.PeriodStart(roster.MaxPeriods-1)) {
			rd.enterAgain(sub, b)
			rd.checkpointIfFull()
		}
	}
	rd.checkpoint()
	rd.disk.Write(readUnder(len(rd.plan.Growth)))
}
