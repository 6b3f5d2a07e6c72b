// Package view is what the parts of a control process may see of it: its clock, how far it has
// caught up, and the subregions that it follows, with their logs and the storage nodes that hold them.
// A part changes none of that, but for the logs. It keeps its own state in a Table.
//
// Everything here needs the process's lock, unless it says otherwise.
package view

import (
	"crypto/ed25519"
	"log/slog"
	"time"

	"example.com/levee/internal/ledger"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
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
	// DetectorCause is the cause of alarms that rest on statistics.
	DetectorCause = "losses"
)

// Env is what every part is made from. Each keeps only what it needs.
type Env struct {
	Plan *roster.Plan
	// Index is the control process's.
	Index     int
	Clock     Clock
	Process   Process
	Layout    *Layout
	Ledger    *ledger.Ledger
	Revisions *revision.Book
	Public    *keys.Public
	// Signer is the Authority's key.
	Signer      ed25519.PrivateKey
	Incarnation signedlog.Incarnation
	Disk        disk.Disk
	Out         message.Sender
	Log         *slog.Logger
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
	// Began returns when it started.
	Began() steady.Time
	// HeldUpAt returns when it was last held up, as by a pause.
	HeldUpAt() roster.Time
}
