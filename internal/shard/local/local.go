// Package local has what a control process notes on its own disk alone: what it has told
// the webhook, when it was on duty, what it has heard of other shards' alarms, and its primaries' rations. No answer rests on any of it.
package local

import (
	"sync"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/view"
)

// Notes is the way to the first three. It takes the process's lock for itself.
type Notes struct {
	disk      disk.Disk
	origin    uint64
	clock     view.Clock
	process   view.Process
	revisions *revision.Book
	mu        Lock
	sync      func() uint64
}

// Lock is the process's.
type Lock interface {
	sync.Locker
	// LockAt also moves the process's clock on to a reading of the wall clock.
	LockAt(wall roster.Time)
}

// New is given the disk's origin, and the function that has it synced.
func New(e view.Env, origin uint64, mu Lock, sync func() uint64) *Notes {
	return &Notes{disk: e.Disk, origin: origin, clock: e.Clock, process: e.Process, revisions: e.Revisions, mu: mu, sync: sync}
}

// Deliveries returns the record of what the process has told the webhook.
func (n *Notes) Deliveries() Deliveries { return Deliveries{n} }

// Attendance returns the record of when it was on duty.
func (n *Notes) Attendance() *Attendance { return &Attendance{notes: n} }
