// Package daemon runs a storage node or a control node in real time. It joins
// the state machine to its timer, links and disk, and decides what waits for what.
package daemon

import (
	"context"
	"log/slog"
	"math/rand/v2"

	"example.com/levee/api"
	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// Process is what a daemon needs of the program that runs it.
type Process struct {
	Plan *roster.Plan
	// Index is the node's number within its role.
	Index     int
	Public    *keys.Public
	Revisions *revision.Book
	Log       *slog.Logger
	// Troubles says what fails around the program. It may be nil.
	Troubles func() api.Troubles
	// MachineOf is for control.Options.
	MachineOf func(message.Addr) string
	// Links prepares the links to other processes. The daemon starts them.
	Links func(transport.Handler) (*transport.Links, error)
	// OpenDisk opens the store, which calls synced as pebbledisk.Options.Synced.
	OpenDisk func(synced func(ticket uint64)) (*pebbledisk.Disk, error)
	// Reopen has the program started again, under the plan that the revisions now give. It does not return.
	Reopen func(next *roster.Plan)
}

// followPlan calls see with each later plan, on a goroutine of its own, until ctx ends. It may skip some.
func (p Process) followPlan(ctx context.Context, see func(next *roster.Plan)) {
	if p.Revisions == nil {
		return
	}
	// A watcher is called just before its state comes into force, so the state is handed on.
	latest := make(chan *revision.State, 1)
	latest <- p.Revisions.State()
	p.Revisions.Watch(func(s *revision.State) {
		select {
		case <-latest:
		default:
		}
		latest <- s
	})
	go func() {
		for plan := p.Plan; ; {
			select {
			case <-ctx.Done():
				return
			case s := <-latest:
				if next := s.Plan(plan); next != plan {
					plan = next
					see(next)
				}
			}
		}
	}()
}

// newIncarnation draws from a generator that the kernel seeds at each start.
func newIncarnation() signedlog.Incarnation { return signedlog.Incarnation(rand.Uint64()) }
