// Package view is what the parts of a control process may see of it: its clock, how far it has
// caught up, and the subregions that it follows, with their logs and the storage nodes that hold them.
// A part changes none of that, but for the logs. It keeps its own state in a Table.
//
// Everything here needs the process's lock, unless it says otherwise.
package view

import (
	"crypto/ed25519"
	"log/slog"

	"example.com/levee/internal/alarm/watched"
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
	// These are the watcher's times, which the other parts go by too.
	Heartbeat    = watched.Heartbeat
	SettleAfter  = watched.SettleAfter
	DownAfter    = watched.DownAfter
	UpAfter      = watched.UpAfter
	TurnPatience = watched.TurnPatience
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
	watched.Process
	// Began returns when it started.
	Began() steady.Time
}
