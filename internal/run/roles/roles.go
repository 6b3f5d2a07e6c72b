package roles

import (
	"context"
	"fmt"
	"strings"
	"syscall"
	"time"

	"example.com/levee/internal/daemon"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/run/cluster"
)

// Run does a process's work until its supervisor ends it.
func Run(ctx context.Context, p *cluster.Process) error {
	switch p.Self.Role {
	case message.Storage:
		return runStorage(ctx, p)
	case message.Control:
		return runControl(ctx, p)
	case message.Gateway:
		return runGateway(ctx, p)
	case message.Radio:
		return runRadio(ctx, p)
	case message.Sensors:
		return runSensors(ctx, p)
	}
	return fmt.Errorf("unknown role %q", p.Self.Role)
}

// forDaemon returns what a daemon needs of the process, all subject to its faults.
func forDaemon(p *cluster.Process) daemon.Process {
	return daemon.Process{
		Plan: p.Plan, Index: p.Self.Index, Public: p.Keys.Public, Revisions: p.Revisions, Log: p.Log, Links: p.Links, Reopen: p.Reopen, Troubles: p.OutsideTroubles,
		MachineOf: p.HostOf,
		OpenDisk:  func(synced func(ticket uint64)) (*pebbledisk.Disk, error) { return openDisk(p, synced) },
	}
}

func sensorsIn(plan *roster.Plan, subregions roster.Span) (count int) {
	for s := range subregions.All {
		count += plan.Sensors[s]
	}
	return count
}

// queues has how far a process's disk may fall behind before the process waits for it. A storage node that waits answers no probe.
var queues = map[message.Role]int{message.Control: 256 << 20, message.Storage: 4 << 20}

// fewSubregions is the most that a small shard follows.
const fewSubregions = 32

// openDisk opens the process's store, subject to its troubles.
func openDisk(p *cluster.Process, synced func(ticket uint64)) (*pebbledisk.Disk, error) {
	store, err := pebbledisk.Open(p.DataDir(), pebbledisk.Options{
		Synced: synced, Fail: p.Abort, Log: p.Log, Small: p.Self.Role == message.Storage, NoteOrigin: p.Self.Role == message.Control,
		Queue: queues[p.Self.Role], Large: p.Self.Role == message.Control,
		Few: p.Self.Role == message.Control && p.Plan.Followed(p.Self.Index).Len() <= fewSubregions && p.Plan.Shards() > 1,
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
	if err == nil {
		err = saveLoose(p, store)
	}
	if err != nil {
		return nil, err
	}
	return store, p.StampStore(store)
}
