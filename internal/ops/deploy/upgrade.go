package deploy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/release"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// Upgrade restarts a running network's machines together, with the program that has been installed on them.
// It keeps no record but of what it owes, so after any failure it is simply made again. See journal/upgrade-together.md.
type Upgrade struct {
	// HostChange needs only its Dir, Field, Learn and Report, and takes IgnoreDown and ArrivePatience.
	HostChange
	Program release.Program
	// LeaveBehind goes on without silent machines on which a subregion still depends. It gains the rest of the
	// network its upgrade. It is off because those subregions are then unavailable until their machines follow.
	// Turn it on when somebody is about to restart them by hand. See journal/switches.md.
	LeaveBehind bool

	network shareWriter
	// before has the machines that answered at first.
	before map[string]MachineState
	// owed has the processes and subregions that must be at work again.
	owed Disturbed
	// inForce is set once no machine will be taken back.
	inForce bool
}

// owedDir keeps Upgrade.owed until the upgrade has ended, since a command that is given again finds what the first has broken down to begin with.
const owedDir = "upgrade"

// onlyMachine names that of a network which has no list of them.
const onlyMachine = "this machine"

// errNoStart means that a machine has tried the program, in vain.
var errNoStart = errors.New("could not run it")

// withHosts keeps other changes of the machines out while do runs.
func (u *Upgrade) withHosts(ctx context.Context, do func([]Host) error) error {
	if _, err := Open(u.Dir); err != nil {
		return err
	}
	held, err := lockChanges(u.Dir)
	if err != nil {
		return fmt.Errorf("the machines are being changed already: %w", err)
	}
	defer func() { _ = held.Close() }()
	if err := u.checkEra(ctx); err != nil {
		return err
	}
	if u.network, err = u.revise(func(*Root) error { return nil }); err != nil {
		return err
	}
	if !u.network.Spread() {
		return do([]Host{{Name: onlyMachine}})
	}
	u.switchboards = u.network.dialled()
	return do(u.network.Hosts())
}

// Discard removes every machine's fallback, and this directory's.
func (u *Upgrade) Discard(ctx context.Context) error {
	return u.withHosts(ctx, func(hosts []Host) error {
		if err := u.tell(ctx, hosts, http.MethodDelete); err != nil {
			return fmt.Errorf("%w\nAny other machine has removed its copy. For the rest, %w", err, ErrUnfinished)
		}
		if err := u.network.DiscardFallback(); err != nil {
			return err
		}
		u.Report("No machine keeps a copy to go back to any more.")
		return nil
	})
}

// Run returns nil once every machine runs the program, and the network answers as it did.
func (u *Upgrade) Run(ctx context.Context) error {
	return u.withHosts(ctx, func(hosts []Host) error {
		var silence error
		if u.before, silence = u.states(ctx, hosts); len(u.before) == 0 {
			return silence
		}
		if err := u.noteServing(ctx); err != nil {
			return err
		}
		reached := slices.DeleteFunc(slices.Clone(hosts), func(h Host) bool { return u.before[h.Name].Run == "" })
		due := slices.DeleteFunc(slices.Clone(reached), func(h Host) bool { return u.before[h.Name].Program.Is(u.Program) || u.before[h.Name].Leaving })
		forward := func(Host) UpgradeOrder { return UpgradeOrder{Program: u.Program} }
		record := filepath.Join(u.Dir, applyLockDir, owedDir)
		earlier, err := ReadDisturbed(record)
		if err != nil {
			return err
		}
		if len(due) > 0 {
			if err := u.checkLeftBehind(ctx); err != nil {
				return errors.Join(silence, err)
			}
		}
		if u.owed = u.found(); !u.IgnoreDown {
			u.owed.add(earlier)
		}
		if err := errors.Join(makeFolder(u.Dir, filepath.Join(applyLockDir, owedDir)), u.owed.Write(record)); err != nil {
			return err
		}
		if len(due) > 0 {
			if err := u.order(ctx, due, forward); err != nil {
				return fmt.Errorf("nothing was changed, since not every machine is ready for %s:\n%w", u.Program, errors.Join(err, earlier.Write(record)))
			}
			u.Report("Restarting %d of %d machines with %s.", len(due), len(hosts), u.Program)
			defer context.AfterFunc(ctx, func() {
				u.Report("Still waiting, to take the machines back if one fails to start. Interrupt again to leave them as they are.")
			})()
			ctx = context.WithoutCancel(ctx)
		}
		err = u.converge(ctx, reached, forward)
		if errors.Is(err, errNoStart) && len(due) > 0 {
			return u.goBack(ctx, due, err)
		} else if err != nil {
			return fmt.Errorf("%w\nTo go back, see Upgrading in docs/runbooks.md. If the upgrade is not the cause, add --ignore-down. To wait longer, %w", err, ErrUnfinished)
		}
		if err := u.keepRoot(len(due) == len(reached)); err != nil {
			return fmt.Errorf("%w\nThe network is answering, but this directory has no copy to go back with. Once that can be written, %w", err, ErrUnfinished)
		}
		if err := errors.Join(u.network.RaiseFormat(), u.tell(ctx, reached, http.MethodPut)); err != nil {
			return fmt.Errorf("%w\nThe network is answering, but an earlier release could still open a directory. To prevent that, %w", err, ErrUnfinished)
		}
		u.inForce = true
		outcome, err := u.outcome(ctx)
		u.Report("%d of %d machines run %s, %s.", len(reached), len(hosts), u.Program, outcome)
		if silence != nil {
			return fmt.Errorf("%w\nOnce these machines answer, %w", silence, ErrUnfinished)
		}
		return errors.Join(err, Disturbed{}.Write(record))
	})
}

// InForce reports whether Run has upgraded the machines that it reached for good, though it may have failed for others.
func (u *Upgrade) InForce() bool { return u.inForce }

// keepRoot gives this directory a fallback that is as old as the machines' own.
// So a command that only brings the last machines along leaves the earlier one.
func (u *Upgrade) keepRoot(allRestarted bool) error {
	if !u.network.Spread() || !allRestarted && u.network.manifest.Format == format {
		return nil
	}
	return u.network.WithRoot(func(r *Root) error { return r.keepRootFallback() })
}

// found returns what was at work when this command began.
func (u *Upgrade) found() (atWork Disturbed) {
	for _, machine := range u.before {
		atWork.add(Disturbed{Processes: machine.Running})
	}
	atWork.Subregions = slices.DeleteFunc(slices.Clone(u.serving.wereUp), func(s int) bool { return !slices.Contains(atWork.Processes, message.StorageAddr(s)) })
	return atWork
}

// outcome also tells of the subregions that were not waited for, since another operator's upgrade may have broken them.
func (u *Upgrade) outcome(ctx context.Context) (string, error) {
	err := u.noteServing(ctx)
	var notUp api.Subregions
	for s := range u.network.Plan.Subregions() {
		if !slices.Contains(u.serving.wereUp, s) {
			notUp = append(notUp, s)
		}
	}
	switch {
	case len(u.serving.wereUp) == 0:
		return "but no subregion is up", cmp.Or(err, fmt.Errorf("see 'levee status' for why. To check once more, %w", ErrUnfinished))
	case notUp != nil:
		return fmt.Sprintf("and it is answering, though subregions %s are not up", notUp), err
	}
	return "and it is answering", err
}

// goBack returns the machines that this command has restarted to their programs. Their stores stay as they are.
func (u *Upgrade) goBack(ctx context.Context, hosts []Host, cause error) error {
	u.Report("It has failed to start. Going back.")
	u.owed = u.found()
	if err := u.converge(ctx, hosts, func(h Host) UpgradeOrder { return UpgradeOrder{Program: u.before[h.Name].Program, Back: true} }); err != nil {
		return fmt.Errorf("%w\nGoing back has failed too, so see Upgrading in docs/runbooks.md:\n%w", cause, err)
	}
	if ahead := len(u.before) - len(hosts); ahead > 0 {
		return fmt.Errorf("%w\nThe machines that were restarted have gone back. Another %d had the new program already, and two releases do not talk. "+
			"Mend the cause and give the command again, or see Upgrading in docs/runbooks.md to take them all back", cause, ahead)
	}
	return fmt.Errorf("%w\nThe old program is answering again, and nothing is lost. Install it again, since a machine that restarts runs what is installed", cause)
}

// leftBehind reports whether a process's machine is silent.
func (u *Upgrade) leftBehind(who message.Addr) bool {
	return u.network.Spread() && u.before[u.network.HostOf(who)].Run == ""
}

// unwatched reports whether all of a subregion's control processes are left behind.
func (u *Upgrade) unwatched(s int) bool {
	plan := u.network.Plan
	return !slices.ContainsFunc(plan.ReplicasOf(plan.ShardOf(s)), func(c int) bool { return !u.leftBehind(message.ControlAddr(c)) })
}

// cutOff reports whether a subregion needs a process that is left behind, with which the new release will not talk.
func (u *Upgrade) cutOff(s int) bool {
	return u.unwatched(s) || u.leftBehind(message.StorageAddr(s)) || u.leftBehind(message.Addr{Role: message.Radio, Index: u.network.RadioOf(s)}) ||
		slices.ContainsFunc(u.network.Plan.Members(s), func(id roster.SensorID) bool { return u.leftBehind(u.network.RunnerOf(id)) })
}

// checkLeftBehind tells a machine that is out from one that only this command cannot reach.
func (u *Upgrade) checkLeftBehind(ctx context.Context) error {
	for shown := time.Now().Add(cutShows); !u.LeaveBehind; {
		var blinded api.Subregions
		for s := range u.network.Plan.Subregions() {
			if u.unwatched(s) || u.cutOff(s) && slices.Contains(u.serving.wereUp, s) {
				blinded = append(blinded, s)
			}
		}
		if blinded == nil {
			break
		} else if time.Now().After(shown) {
			return fmt.Errorf("nothing was changed, since the upgrade would cut off subregions %s, whose machines may still be at work. Add --leave-behind or, once they answer, %w", blinded, ErrUnfinished)
		}
		sleep(ctx, time.Second)
		if err := cmp.Or(ctx.Err(), u.noteServing(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// converge waits until the machines have carried out their orders, and the network answers.
func (u *Upgrade) converge(ctx context.Context, hosts []Host, orderFor func(Host) UpgradeOrder) error {
	for deadline := time.Now().Add(cmp.Or(u.ArrivePatience, arrivePatience)); ; sleep(ctx, 500*time.Millisecond) {
		states, err := u.states(ctx, hosts)
		if err = errors.Join(err, u.checkMachines(ctx, hosts, states, orderFor)); err == nil {
			err = u.checkAnswering(ctx, states)
		}
		if err == nil || errors.Is(err, errNoStart) || ctx.Err() != nil || time.Now().After(deadline) {
			return cmp.Or(ctx.Err(), err)
		}
	}
}

// checkMachines also gives the order to any that has not had it.
func (u *Upgrade) checkMachines(ctx context.Context, hosts []Host, states map[string]MachineState, orderFor func(Host) UpgradeOrder) (err error) {
	var due []Host
	for _, h := range hosts {
		was, is := u.before[h.Name], states[h.Name]
		arrived := is.Program.Is(orderFor(h).Program)
		lost := slices.IndexFunc(was.Running, func(who message.Addr) bool { return !slices.Contains(is.Running, who) })
		switch {
		case is.Run == "":
		case !arrived && is.Failure != "" && is.Run != was.Run:
			err = errors.Join(err, fmt.Errorf("%s %w: %s", h.Name, errNoStart, is.Failure))
		case is.Leaving || arrived && !is.Ready:
			err = errors.Join(err, fmt.Errorf("%s is still starting", h.Name))
		case !arrived:
			due, err = append(due, h), errors.Join(err, fmt.Errorf("%s still runs %s", h.Name, is.Program))
		case lost >= 0 && is.Run != was.Run:
			err = errors.Join(err, fmt.Errorf("%s %w: %s has stopped", h.Name, errNoStart, was.Running[lost]))
		}
	}
	if due != nil && !errors.Is(err, errNoStart) {
		err = errors.Join(err, u.order(ctx, due, orderFor))
	}
	return err
}

// checkAnswering requires that each control process answers, that each storage node is heard, and that those which were up are up again.
func (u *Upgrade) checkAnswering(ctx context.Context, states map[string]MachineState) error {
	var storage []int
	for name, machine := range states {
		for _, who := range u.owed.Processes {
			if u.network.Has(who) && (!u.network.Spread() || u.network.HostOf(who) == name) && !slices.Contains(machine.Running, who) {
				return fmt.Errorf("%s on %s has stopped", who, name)
			}
		}
		for _, who := range machine.Running {
			if u.network.IsReserve(who) {
				if err := u.checkRuns(ctx, u.network, who); err != nil {
					return err
				}
			} else if who.Role == message.Control {
				if _, err := u.controlStatus(ctx, u.network.Directory, who.Index); err != nil {
					return err
				}
			} else if who.Role == message.Storage && !u.cutOff(who.Index) {
				storage = append(storage, who.Index)
			}
		}
	}
	if err := u.checkHeard(ctx, u.network, storage, nil); err != nil {
		return err
	}
	return u.checkServing(ctx, u.network, slices.DeleteFunc(slices.Clone(u.owed.Subregions), u.cutOff))
}
