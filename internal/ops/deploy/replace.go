package deploy

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
)

// The calls of a replacement. Only the master key's holder may make the last two, or on one machine whoever can read its directory.
const (
	// KnownPath takes the ids of the caller's revisions, and gives a Known.
	KnownPath = "/root/known"
	// NewSharePath takes a NewShare, and gives the processes that run.
	NewSharePath = "/root/share"
	// RestartPath has the machine restart, if a new share waits there.
	RestartPath = "/root/restart"
)

// RootChange replaces the root of a running network, and with it the CA, the Authority's signer, the storage nodes' signing keys
// and every token. After any failure it is simply made again. See journal/replacing-the-root.md.
type RootChange struct {
	// Upgrade waits for the network to answer again. It needs no Program, and its LeaveBehind goes on without machines that do not answer.
	Upgrade
	// Master is nil on one machine.
	Master *Master
	// Anew makes another root, though some machine still lacks the last. It is off because a command that is given again must not
	// end every token again. Turn it on after a second theft. See journal/replacing-the-root.md.
	Anew bool
	// BeforeCommit is called just before the directory gets its new root.
	BeforeCommit func(*Root) error

	machines owedMachines
	// made is set once this command has made a root.
	made bool
}

// Made reports whether Run has given the directory a new root, whether or not the machines have it yet.
func (c *RootChange) Made() bool { return c.made }

// Run returns nil once every machine has the new root, and the network answers as it did.
func (c *RootChange) Run(ctx context.Context) error {
	// The network's own word is no use here, since a thief may give it. The master key names its era.
	c.Learn = nil
	return c.withHosts(ctx, func([]Host) (err error) {
		if c.network.OnTrial() {
			return errors.New("nothing was changed, since the last release could not read a new root's network: give 'levee upgrade' first")
		}
		if c.machines, err = readOwedMachines(c.Dir); err != nil {
			return err
		}
		if err := c.noteServing(ctx); err != nil {
			return err
		}
		if c.machines.Since != 0 && !c.Anew {
			c.Report("Finishing the replacement of %v. For yet another root, add --anew.", c.machines.Since)
		} else if err := c.makeRoot(ctx); err != nil {
			return err
		}
		if stopped, err := c.installIfStopped(); stopped || err != nil {
			return err
		}
		return c.deliver(ctx)
	})
}

// hosts has one with no name for a network on one machine.
func (c *RootChange) hosts() []Host {
	if c.network.Spread() {
		return c.network.Hosts()
	}
	return []Host{{Name: onlyMachine}}
}

// pinned is supervisor, for the calls that the root may not make.
func (c *RootChange) pinned(h Host) (remote, error) {
	if !c.network.Spread() {
		return c.supervisor(h)
	}
	return c.Master.remote(c.network.Directory, h)
}

func ask[Reply any](ctx context.Context, machine remote, path string, request any) (Reply, error) {
	body, _ := json.Marshal(request) // bytes, strings and numbers always encode
	return askFor[Reply](ctx, machine, http.MethodPost, path, bytes.NewReader(body))
}

// makeRoot learns all that the machines know, and gives the directory its new root.
func (c *RootChange) makeRoot(ctx context.Context) (err error) {
	action := c.Action(api.VerbReplaceRoot, "root")
	var unknown []revision.Signed
	err = c.network.WithRoot(func(r *Root) error {
		states, err := c.survey(ctx, r)
		if err != nil {
			return err
		}
		next, err := r.makeNewRoot(states, c.Master, action)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		next.Owed = owedMachines{Since: action.At, Names: namesOf(c.hosts())}
		for _, s := range states {
			unknown = append(unknown, s.Signed()...)
		}
		unknown, c.machines = r.State().Lacking(unknown), next.Owed
		if err := c.BeforeCommit(r); err != nil {
			return err
		}
		return r.commitNewRoot(next)
	})
	if err != nil {
		return err
	}
	c.made = true
	c.Report("Revision %d: %s has a new root.", action.Revision, c.Dir)
	c.list("The network has changes that were not known here. They stay in force, but for tokens, so undo any that is not yours:", unknown)
	if c.network, err = c.revise(func(*Root) error { return nil }); err == nil && c.network.Spread() {
		c.switchboards = c.network.dialled()
	}
	return err
}

// survey returns the states that the new root goes on from. It leaves c.network with the machines that those have.
func (c *RootChange) survey(ctx context.Context, r *Root) (states []*revision.State, err error) {
	if !r.Spread() {
		if !r.RunsHere() && !r.Stopped() {
			return nil, fmt.Errorf("nothing was changed, since %s is a copy: give the command in the directory that the network runs from", r.Path)
		}
		return r.trusted(r.keptBeyond(r.State().IDs()), nil)
	}
	known, told := map[string]Known{}, []revision.Signed(nil)
	silent := func() []Host {
		return slices.DeleteFunc(c.hosts(), func(h Host) bool { _, answered := known[h.Name]; return answered })
	}
	var silence error
	// A thief may have moved machines, and those that answer know where to.
	for before, asked := r.Changes(), false; !asked || !sameJSON(before, r.Changes()); asked = true {
		before = r.Changes()
		var more map[string]Known
		more, silence = each(silent(), machinesAtOnce, c.pinned, func(machine remote) (Known, error) {
			return ask[Known](ctx, machine, KnownPath, r.State().IDs())
		})
		for name, k := range more {
			known[name], told = k, append(told, k.Revisions...)
		}
		if states, err = r.trusted(told, c.Master); err != nil {
			return nil, err
		}
		for _, s := range states {
			if s.Era == r.State().Era {
				r.LearnChanges(s.Placement)
			}
		}
	}
	for name, k := range known {
		if !k.follows(r.signersIn(states)) {
			silence = errors.Join(silence, fmt.Errorf("%s %w, and that this master key did not bring in", name, errUnknownRoot))
			delete(known, name)
		}
	}
	switch {
	case len(known) == 0:
		return nil, fmt.Errorf("nothing was changed, since no machine can be given a new root. Check their pins with 'levee master-key':\n%w", silence)
	case silence != nil && !c.LeaveBehind:
		return nil, c.refuseToLeave(silence)
	}
	return states, nil
}

func (c *RootChange) refuseToLeave(silence error) error {
	return fmt.Errorf("%w\nNo machine has been restarted, since these would be cut off. If they are down, or are not yours, add --leave-behind. "+
		"Otherwise, once they answer to their pins, %w", silence, ErrUnfinished)
}

// installIfStopped is for a network on one machine.
func (c *RootChange) installIfStopped() (stopped bool, _ error) {
	if c.network.Spread() {
		return false, nil
	}
	held, err := Lock(c.Dir)
	if err != nil {
		return false, nil //nolint:nilerr // it runs
	}
	defer func() { _ = held.Close() }()
	if _, err := InstallNewShare(c.Dir); err != nil {
		return true, err
	}
	c.Report("The network is not running, and has its new keys for the next start.")
	return true, forgetOwedMachines(c.Dir)
}

// deliver gives the new root to the machines that lack it.
func (c *RootChange) deliver(ctx context.Context) error {
	c.before, _ = c.states(ctx, c.hosts()) // among several, only those answer that have the new root
	due := slices.DeleteFunc(c.hosts(), func(h Host) bool { return !c.machines.owes(h) || c.before[h.Name].hasRoot() })
	first := !c.machines.Taken && len(due) == len(c.hosts())
	saved, silence := c.saveShares(ctx, due)
	if silence != nil && first && !c.LeaveBehind {
		return c.refuseToLeave(silence)
	}
	ordered := slices.DeleteFunc(slices.Clone(due), func(h Host) bool { _, found := saved[h.Name]; return !found })
	c.machines.noteOrder(first, due, ordered)
	if err := cmp.Or(ctx.Err(), c.machines.write(c.Dir)); err != nil {
		return err
	}
	if len(ordered) > 0 {
		c.Report("Restarting %d of %d machines with their new keys.", len(ordered), len(c.hosts()))
	}
	c.owed = Disturbed{Processes: slices.Concat(slices.Collect(maps.Values(saved))...), Subregions: c.serving.wereUp}
	silence = errors.Join(silence, c.restart(ctx, ordered))
	if err := cmp.Or(ctx.Err(), c.settleArrived(ctx)); err != nil {
		return err
	}
	c.Report("%d of %d machines have the new root.", len(c.hosts())-len(c.machines.among(c.hosts())), len(c.hosts()))
	var failure error
	if !c.IgnoreDown {
		failure = c.await(ctx, func() error { return c.checkAnswering(ctx, c.before) })
	}
	if late := c.machines.among(c.hosts()); late != nil {
		return fmt.Errorf("%w\nThe old root still rules %s. Once these machines answer, or are off the list, %w", errors.Join(silence, failure), listNames(late), ErrUnfinished)
	} else if failure != nil {
		return fmt.Errorf("%w\nIf the new root is not the cause, add --ignore-down. To wait longer, %w", failure, ErrUnfinished)
	}
	return forgetOwedMachines(c.Dir)
}

// hasRoot reports whether a machine that was called by the present root has answered, and runs under that.
func (m MachineState) hasRoot() bool { return m.Run != "" && !m.NewShare }

// saveShares returns the processes of each machine that has saved its new share.
func (c *RootChange) saveShares(ctx context.Context, hosts []Host) (map[string][]message.Addr, error) {
	return each(hosts, machinesAtOnce, c.pinned, func(machine remote) ([]message.Addr, error) {
		if !c.network.Spread() { // the root has saved it
			return c.before[machine.name].Running, nil
		}
		u, err := c.network.update(machine.name)
		if err != nil {
			return nil, err
		}
		return ask[[]message.Addr](ctx, machine, NewSharePath, c.network.issuer.newShare(u))
	})
}

// restart waits until the machines have started with their new shares, and adds those that have to c.before.
// It repeats the order, since a switchboard may restart while it puts one through.
func (c *RootChange) restart(ctx context.Context, hosts []Host) error {
	for deadline := time.Now().Add(cmp.Or(c.ArrivePatience, arrivePatience)); len(hosts) > 0; {
		_, unheard := each(hosts, len(hosts), c.pinned, func(machine remote) (bool, error) { return ask[bool](ctx, machine, RestartPath, nil) })
		sleep(ctx, 500*time.Millisecond)
		states, silence := c.states(ctx, hosts)
		maps.Copy(c.before, states)
		hosts = slices.DeleteFunc(hosts, func(h Host) bool { return states[h.Name].hasRoot() && states[h.Name].Ready })
		if len(hosts) > 0 && (ctx.Err() != nil || time.Now().After(deadline)) {
			return cmp.Or(unheard, silence, fmt.Errorf("%s: still starting", listNames(namesOf(hosts))))
		}
	}
	return nil
}

// settleArrived deals with the revisions that the new shares lacked, and then owes nothing more to the machines that have theirs.
func (c *RootChange) settleArrived(ctx context.Context) (err error) {
	arrived := slices.DeleteFunc(c.hosts(), func(h Host) bool { return !c.machines.owes(h) || !c.before[h.Name].hasRoot() })
	known, _ := each(arrived, machinesAtOnce, c.supervisor, func(machine remote) (Known, error) { // one that fails is still owed
		return ask[Known](ctx, machine, KnownPath, c.network.issuer.book.State().IDs())
	})
	var prompt, all []revision.Signed
	for name, k := range known {
		if all = append(all, k.LeftOut...); slices.Contains(c.machines.Prompt, name) {
			prompt = append(prompt, k.LeftOut...)
		}
	}
	if prompt != nil {
		if c.network, err = c.revise(func(r *Root) error { return c.adopt(r, prompt) }); err != nil {
			return err
		}
		if err := c.await(ctx, func() error { return c.publish(ctx) }); err != nil {
			return fmt.Errorf("%w\nSome changes were made while the root was replaced, and are not in force yet. For those, %w", err, ErrUnfinished)
		}
	}
	c.list("These changes were made under the old root after it had been replaced, and do not count. Repeat any that is yours:", c.network.issuer.book.State().Lacking(all))
	c.machines.noteArrived(slices.Collect(maps.Keys(known)))
	for _, h := range c.network.Hosts() {
		err = errors.Join(err, c.network.refreshShare(h.Name))
	}
	return cmp.Or(err, c.machines.write(c.Dir))
}

// adopt keeps the changes that were confirmed while the machines waited for their restart. A thief's tokens were still good then, so it lists them.
func (c *RootChange) adopt(r *Root, leftOut []revision.Signed) error {
	again, err := r.signLeftOut(leftOut)
	if err != nil {
		return err
	}
	c.list("These changes were made while the root was being replaced. They stay in force, but for tokens, so undo any that is not yours:", r.State().Lacking(again))
	return r.Learn(again)
}

// await repeats a step until it succeeds, for as long as a network may take to start.
func (c *RootChange) await(ctx context.Context, step func() error) error {
	for deadline := time.Now().Add(cmp.Or(c.ArrivePatience, arrivePatience)); ; sleep(ctx, 500*time.Millisecond) {
		if err := step(); err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}

// list reports the entries that some revisions have in the operator log, if there are any.
func (c *RootChange) list(heading string, revisions []revision.Signed) {
	const most = 40
	entries := slices.DeleteFunc(revision.Peek(revisions), func(r revision.Revision) bool { return r.Action == nil })
	if len(entries) == 0 {
		return
	}
	slices.SortStableFunc(entries, func(a, b revision.Revision) int { return cmp.Compare(a.Number, b.Number) })
	c.Report("%s", heading)
	if earlier := len(entries) - most; earlier > 0 {
		c.Report("  %d earlier ones, and:", earlier)
	}
	for _, r := range entries[max(0, len(entries)-most):] {
		c.Report("  %v  %s %s, by %s", r.Action.At, r.Action.What, r.Action.Subject, r.Action.By)
	}
}

func namesOf(hosts []Host) (names []string) {
	for _, h := range hosts {
		names = append(names, h.Name)
	}
	return names
}
