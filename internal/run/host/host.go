// Package host runs the state machines as real processes: it gives them
// sockets, a disk and the wall clock.
package host

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"time"

	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/platform/transport"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/run/cluster"
)

// Run does a process's work until its supervisor ends it.
func Run(ctx context.Context, p *cluster.Process) error {
	switch p.Self.Role {
	case message.Storage:
		return runStorage(ctx, p)
	case message.Control:
		return runControl(ctx, p)
	case message.Radio:
		return runRadio(ctx, p)
	case message.Sensors:
		return runSensors(ctx, p)
	}
	return fmt.Errorf("unknown role %q", p.Self.Role)
}

func now() roster.Time { return roster.TimeOf(time.Now()) }

// newIncarnation draws from a generator that the kernel seeds at each start.
func newIncarnation() signedlog.Incarnation { return signedlog.Incarnation(rand.Uint64()) }

// openDisk opens the process's store, subject to its troubles.
func openDisk(p *cluster.Process, synced func(ticket uint64)) (*pebbledisk.Disk, error) {
	return pebbledisk.Open(p.DataDir(), pebbledisk.Options{
		Synced: synced, Fail: p.Abort, Log: p.Log,
		SetAside: func(damage error, path string) {
			p.Log.Error("rebuilding the store from other nodes", "cause", damage, "kept", path)
			p.Notify("is rebuilding its store from other nodes, and has kept the old one as %s: %s", path, strings.Join(strings.Fields(damage.Error()), " "))
		},
		Interfere: func(sync bool) error {
			if p.Troubles().DiskFull() {
				return syscall.ENOSPC
			}
			if _, delay := p.Troubles().Starvation(); sync {
				time.Sleep(delay)
			}
			return nil
		},
	})
}

// sender is a message.Sender over links.
type sender struct{ links *transport.Links }

func (s sender) Send(to message.Addr, m *message.Message) {
	if m.Urgent(to) {
		s.links.SendDatagram(to, message.Encode(m))
	} else {
		s.links.Send(to, message.Encode(m))
	}
}

// decode returns nil for a frame that is no message.
func decode(p *cluster.Process, from message.Addr, frame []byte) *message.Message {
	m, err := message.Decode(frame)
	if err != nil {
		p.Log.Debug("bad message", "from", from.String(), "error", err)
		return nil
	}
	return m
}

// timer rings no later than the earliest time that it was set for, and may
// ring early. Most calls into a node leave its due time alone, and cost nothing here.
type timer struct {
	mu    sync.Mutex
	due   roster.Time
	now   func() roster.Time
	timer *time.Timer
}

func newTimer(now func() roster.Time, ring func()) *timer {
	t := &timer{due: roster.Never, now: now}
	t.timer = time.AfterFunc(time.Hour, func() {
		t.mu.Lock()
		t.due = roster.Never
		t.mu.Unlock()
		ring()
	})
	t.timer.Stop()
	return t
}

func (t *timer) set(due roster.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if due < t.due {
		// The cap bounds the harm when the wall clock is stepped.
		t.due = due
		t.timer.Reset(min(due.Sub(t.now()), time.Second))
	}
}
