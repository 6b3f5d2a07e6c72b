// Package fault says what each fault does to a process, and what the truth log
// says about it. The real cluster and the simulation supply only the Machine.
package fault

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/truth"
)

// Machine is a process with its disk, real or simulated.
type Machine interface {
	Running() bool
	// Start runs the stopped process, with the Troubles in force.
	Start(ctx context.Context) error
	// Kill ends the process, if it runs, without warning. With unplugged its machine loses power too.
	Kill(unplugged bool)
	// Settle brings the process into line with Paused and Troubles. Unless it is
	// paused or stopped, they are in effect when Settle returns.
	Settle(ctx context.Context) error

	// Snapshot copies the disk, in place of any earlier copy.
	Snapshot(ctx context.Context) error
	HasSnapshot() bool
	// These change the disk of a stopped process.
	Wipe() error
	Rollback() error
	// Corrupt calls this package's Corrupt on its files.
	Corrupt(scenario.Fault) error
}

// ErrRefused marks a fault that cannot be done in the process's present state.
var ErrRefused = errors.New("cannot be done now")

// Process is the faults of one process, through all its runs. Calls on it must
// not overlap.
//
// The truth log gets a fault once it has taken effect, and a repair before it
// begins. So whatever the log says is wrong at some moment really is.
type Process struct {
	Who message.Addr
	// Serves is the subregions that its faults are recorded against.
	Serves  roster.Span
	Machine Machine
	// Truth is nil if no log is kept.
	Truth truth.Sink
	Now   func() roster.Time
	// Seat, if set, gives truth.Event.Seat.
	Seat func() int

	paused   bool
	troubles Troubles
	// killed is set from a fault that ends the process until its restart.
	killed bool
	// open gives the repair of each fault that the truth log has yet to see ended.
	open map[string]scenario.Action
}

// Paused reports whether the process is frozen.
func (p *Process) Paused() bool { return p.paused }

// Troubles returns the faults that the process runs with.
func (p *Process) Troubles() Troubles { return p.troubles }

// Suffer does a fault or a repair, and returns once it has taken effect. A
// trouble given to a paused process takes effect when that resumes.
func (p *Process) Suffer(ctx context.Context, f scenario.Fault) error {
	switch f.What {
	case scenario.Kill, scenario.PowerLoss:
		p.kill(f)
		return nil
	case scenario.Wipe:
		p.kill(f)
		return p.Machine.Wipe()
	case scenario.Corrupt:
		p.kill(f)
		return p.Machine.Corrupt(f)
	case scenario.Snapshot:
		return p.Machine.Snapshot(ctx)
	case scenario.Rollback:
		if !p.Machine.HasSnapshot() {
			return fmt.Errorf("%s %w: it has no old disk to go back to; take one with 'levee fault snapshot %s'", f, ErrRefused, p.Who)
		}
		p.kill(f)
		return p.Machine.Rollback()
	case scenario.Restart:
		return p.restart(ctx)
	case scenario.Pause, scenario.Resume:
		if !p.Machine.Running() {
			return fmt.Errorf("%s %w: it is not running; restart it first", f, ErrRefused)
		}
		return p.pause(ctx, f)
	case scenario.Rekey, scenario.Move: // its peers cut it off, each as it hears of that
		p.recordFault(f)
		return nil
	case scenario.Heal:
		return p.heal(ctx)
	default:
		if f.Stop > 0 {
			f.Since = p.Now()
		}
		p.troubles = append(slices.Clone(p.troubles), f)
		return p.settle(ctx)
	}
}

// Died notes that the process has ended by itself, or with its machine's part
// of the cluster.
func (p *Process) Died() {
	p.paused = false
	p.recordFault(scenario.Fault{What: scenario.Kill})
}

// Revive restarts a process that has Died, unless a fault has since ordered it stopped.
func (p *Process) Revive(ctx context.Context) error {
	if p.killed || p.Machine.Running() {
		return nil
	}
	return p.restart(ctx)
}

// Reset tells the truth log that nothing is wrong with the process, whatever
// an earlier supervisor left open.
func (p *Process) Reset() { p.record(truth.Repair, "") }

func (p *Process) kill(f scenario.Fault) {
	p.Machine.Kill(f.What == scenario.PowerLoss)
	p.paused, p.killed = false, true
	p.recordFault(f)
}

func (p *Process) restart(ctx context.Context) error {
	if p.Machine.Running() {
		p.kill(scenario.Fault{What: scenario.Kill})
	}
	p.killed = false
	p.recordRepairs(scenario.Restart, scenario.Resume)
	if err := p.Machine.Start(ctx); err != nil {
		return err
	}
	return p.settle(ctx)
}

func (p *Process) pause(ctx context.Context, f scenario.Fault) error {
	p.paused = f.What == scenario.Pause
	if !p.paused {
		p.recordRepairs(scenario.Resume)
	}
	if err := p.settle(ctx); err != nil {
		return err
	}
	if p.paused {
		p.recordFault(f)
	}
	return nil
}

func (p *Process) heal(ctx context.Context) error {
	wasFull := p.troubles.DiskFull()
	p.recordRepairs(scenario.Heal)
	p.troubles = nil
	if wasFull && !p.killed {
		// A full disk has stopped the process, or is about to.
		return p.restart(ctx)
	}
	return p.settle(ctx)
}

func (p *Process) settle(ctx context.Context) error {
	if err := p.Machine.Settle(ctx); err != nil {
		return err
	}
	if p.paused {
		// On waking it could answer a probe before it has heard of a new trouble.
		return nil
	}
	for _, f := range p.troubles {
		p.recordFault(f)
	}
	if p.Who.Role == message.Control && p.troubles.creeps() {
		p.recordOpen(truth.CreepClock, scenario.Heal)
		if p.troubles.stepsBack() {
			p.recordOpen(truth.CreepBack, scenario.Heal)
		}
	}
	return nil
}

func (p *Process) recordFault(f scenario.Fault) {
	if f.From == scenario.BackhaulLinks { // the truth log has it as its two halves
		p.recordFault(scenario.Fault{What: f.What, From: scenario.ControlLinks})
		f.From = scenario.BackupLinks
	}
	repair, _ := f.Repair()
	p.recordOpen(Name(f), repair.What)
}

func (p *Process) recordOpen(name string, repair scenario.Action) {
	if _, known := p.open[name]; known {
		return
	}
	if p.open == nil {
		p.open = map[string]scenario.Action{}
	}
	p.open[name] = repair
	p.record(truth.Fault, name)
}

// recordRepairs notes the end of the faults that these actions repair.
func (p *Process) recordRepairs(by ...scenario.Action) {
	for _, name := range slices.Sorted(maps.Keys(p.open)) {
		if slices.Contains(by, p.open[name]) {
			delete(p.open, name)
			p.record(truth.Repair, name)
		}
	}
}

func (p *Process) record(event, what string) {
	if p.Truth == nil {
		return
	}
	places, at := p.Serves, p.Now().Stamp()
	if p.Who.Role == message.Control {
		places.Last = places.First
	}
	seat := 0
	if p.Seat != nil {
		seat = p.Seat()
	}
	for s := range places.All {
		p.Truth.Record(truth.Event{Event: event, What: what, Who: p.Who.Name(), Subregion: s, At: at, Seat: seat})
	}
}
