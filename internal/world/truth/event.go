// Package truth is the simulator's record of what really happened. Only
// checkers read it; no node under test may.
package truth

import (
	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
)

// The kinds of Event.
const (
	Produced     = "produced"
	Acknowledged = "acknowledged"
	Witnessed    = "witnessed"
	Attacked     = "attacked"
	Captured     = "captured"
	Fault        = "fault"
	Repair       = "repair"
)

// Event is one line of the truth log. Sensor and Time identify a reading.
// Each kind sets only its own fields:
//
//	produced      Sensor Time Kind Value Subregion, and KM unless the sensor made it up
//	acknowledged  Sensor Time At
//	witnessed     Sensor Time At Carrier
//	attacked      Sensor Time At By
//	captured      Who Subregion At, and Until if the attack has an end
//	fault         What Who Subregion At, and Seat on many machines
//	repair        Who Subregion At Seat, and What if it ends only that fault
type Event struct {
	Event     string
	Sensor    int
	Time      api.Time
	Kind      string
	Value     float64
	Subregion int
	KM        float64
	At, Until api.Time
	// Carrier and By are both "by" in the log.
	Carrier int
	By      message.Name
	Who     message.Name
	What    string
	// Seat, if not 0, is one more than the process's moves, as far as its machine knows. What
	// befalls the copy that a move has left behind is no fault of the process.
	Seat int
}

// Sink takes events as they happen.
type Sink interface {
	Record(Event)
}

// Faults that leave a storage node down or cut off. A fault may have any
// other name too.
const (
	Kill       = "kill"
	Pause      = "pause"
	Wipe       = "wipe"
	Rollback   = "rollback"
	Corrupt    = "corrupt"
	PowerLoss  = "power-loss"
	Cut        = "cut"
	CutControl = "cut-control"
	CutRadio   = "cut-radio"
	// CutReceipts is a cut of only what the node sends by radio.
	CutReceipts = "cut-receipts"
	CutBackup   = "cut-backup"
)

// LosesDisk reports whether a fault may take from a process's disk what it had synced.
func LosesDisk(what string) bool { return what == Wipe || what == Rollback || what == Corrupt }

// Degrade is the fault of a control process whose site is behind a poor link.
const Degrade = "degrade"

// SkewClock is the fault of a process whose clock is wrong.
const SkewClock = "skew-clock"

// CreepClock goes with SkewClock for a control process whose clock is moved by steps too small to be jumps.
const CreepClock = "creep-clock"

// CreepBack goes with CreepClock once such a step has been backwards.
const CreepBack = "creep-back"

// Dead is the fault of a sensor that has stopped for good, or until its repair.
const Dead = "dead"

// When returns the moment at which the event happened.
func (e *Event) When() api.Time {
	if e.Event == Produced {
		return e.Time
	}
	return e.At
}

// Cluster is the Who of the repair that marks each start of the whole cluster.
// It ends the faults of every process.
const Cluster = "cluster"
