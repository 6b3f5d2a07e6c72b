// Package watched is a control process as package watch sees it: its clock, how far it has caught up, and the
// subregions that it follows, with their alarms and the storage nodes that hold them. It has none of their logs.
//
// Everything here needs the process's lock.
package watched

import (
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
)

const (
	// Heartbeat is how often each node and subregion is looked after.
	Heartbeat = time.Second
	// SettleAfter is how long after a start, of the process or the network,
	// trouble is not yet an incident.
	SettleAfter = 15 * time.Second
	// Trouble must last for DownAfter before it is an incident, and be gone for
	// UpAfter before that is over, so that a slow node does not chatter.
	DownAfter = 5 * time.Second
	UpAfter   = 5 * time.Second
	// TurnPatience is how long a process waits for each replica that reopens before it, unless that would leave none running.
	TurnPatience = 20 * time.Second
)

// Env is what a watcher is made from.
type Env struct {
	Plan *roster.Plan
	// Index is the control process's.
	Index     int
	Clock     Clock
	Process   Process
	Layout    *Layout
	Office    Office
	Ledger    *ledger.Ledger
	Revisions *revision.Book
	Disk      disk.Disk
}

// Clock is the process's, without the means to move it.
type Clock interface {
	// Now times waits, and Date is for the records.
	Now() roster.Time
	Date() roster.Time
	// Steady returns the time for timeouts as of this turn at the lock, and SteadyNow reads it afresh.
	Steady() steady.Time
	SteadyNow() steady.Time

	InStep() bool
	// Fault says how the wall clock is wrong, or nothing if it is not known to be.
	Fault() string
	Seconded() bool
	Checking() bool
	Listening() bool
	Raced(within time.Duration) bool
	// MayOutdate reports whether the process may put an end to a record with a given date.
	MayOutdate(dated roster.Time) bool
}

// Process says whether a control process has caught up, and for how long it has had a clear view.
type Process interface {
	// Ready reports whether it has caught up since it started. It needs no lock.
	Ready() bool
	// Isolated reports whether it cannot reach most of its storage nodes. It needs no lock.
	Isolated() bool
	// Awake reports whether it has been watching a running network for a while, however little of that it can reach.
	Awake() bool
	// Settled is Awake, if it has also reached most of its storage nodes for as long.
	Settled() bool
	// Age returns how long both it and the network have been running.
	Age() time.Duration
	// HeldUpAt returns when it was last held up, as by a pause.
	HeldUpAt() roster.Time
}

// Office files alarms.
type Office interface {
	AwaitedSync() uint64
	Raise(*Subregion, alarm.Finding)
	End(sub *Subregion, kind api.AlarmKind, cause string)
	EndAfter(sub *Subregion, kind api.AlarmKind, cause string, hold time.Duration)
	RecordEvent(*Subregion, *alarm.Event)
	RestoredBefore(roster.Time) roster.Time
}
