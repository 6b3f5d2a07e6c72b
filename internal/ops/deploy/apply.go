package deploy

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
)

// applyLockDir has the lock that lets one `levee hosts apply` run at a time.
const applyLockDir = sharesDir + "/.apply"

// machinesAtOnce are called side by side.
const machinesAtOnce = 64

// HostChange takes a running network to another list of machines. It keeps no
// record of its progress but the revisions and Disturbed, so after any failure it is simply
// made again. It opens the root only step by step, so a rekey need not wait for it.
type HostChange struct {
	// Dir has the CA's key.
	Dir    string
	Wanted []Host
	Field  FieldReader
	// Force moves a process without its store even if that may lose readings or kept answers. It gets a
	// subregion back without waiting for a silent machine; the time saved was not measured. It is off
	// because that store may have the only copy of a reading. Turn it on once the disk is known to be
	// gone for good. See journal/storage-rules.md and journal/bugs/l16-restore-to-new-control-machines.md.
	Force bool
	// IgnoreDown goes on while a subregion that was up is not, so that an unrelated fault holds up no change. It loses no
	// reading. It is off because a new machine that cannot serve then goes unnoticed. Turn it on once the change is known
	// not to be the cause, or is the cure. See journal/bugs/x-move-to-a-machine-that-cannot-serve.md.
	IgnoreDown bool
	// Anew places the storage nodes as `levee init` would. One slow machine then delays one shard's answers and not all. It is off
	// because it may copy every store. Turn it on once for a network that 0.6.0 placed, and after much growth or many repairs. See journal/placement.md.
	Anew bool
	// Patience and ArrivePatience, if not 0, replace servePatience and arrivePatience.
	Patience, ArrivePatience time.Duration
	// Action makes an entry for the operator log.
	Action func(what, subject string) *api.Action
	// Learn, if set, gives the root the network's revisions. Publish brings the two level.
	Learn, Publish func(context.Context, *Root) error
	// Report is told of each step.
	Report func(format string, args ...any)

	// restarted is the processes whose machines have been given new addresses.
	restarted []message.Addr
	// switchboards put calls through to the machines that only dial.
	switchboards []Host
	serving      serving

	mu sync.Mutex
	// silent has why each machine did not take its share. left has what has moved off each that did.
	silent map[string]error
	left   map[string][]message.Addr
}

// ErrUnfinished means that the change waits for machines, and must be made again once they answer.
var ErrUnfinished = errors.New("give the same command again")

// ErrMachinesAway is the ErrUnfinished of a change that lacks only the machines which do not answer. It follows their names.
var ErrMachinesAway = fmt.Errorf("The rest is done. Once these machines answer, or are off the list, %w", ErrUnfinished) //nolint:staticcheck // it begins a sentence

// CheckHosts reports why the network cannot run on these machines.
func (d *Directory) CheckHosts(hosts []Host) error {
	if !d.Spread() {
		return fmt.Errorf("%s was made for one machine; only a network from 'levee init' has a list of them", d.Path)
	}
	if err := d.checkRoles(hostsByRole(hosts)); err != nil {
		return err
	}
	_, err := d.replanCenter(hosts, func(string) bool { return true })
	return errors.Join(err, checkPorts(hosts, d.PortCounts(hosts)))
}

// Apply returns once every process runs on a wanted machine, with all its copies, and the subregions that were up are up again.
func (c *HostChange) Apply(ctx context.Context) error {
	held, err := lockChanges(c.Dir)
	if err != nil {
		return fmt.Errorf("the machines are being changed already: %w", err)
	}
	defer func() { _ = held.Close() }()
	c.silent, c.left = map[string]error{}, map[string][]message.Addr{}
	if err := c.checkEra(ctx); err != nil {
		return err
	}
	if err := c.noteServing(ctx); err != nil {
		return err
	}
	w, err := c.revise(c.signLines)
	if err != nil {
		return err
	}
	if err := c.disturb(w, c.restarted); err != nil {
		return err
	}
	c.switchboards = w.dialled()
	if err := c.survey(ctx, w); err != nil {
		return err
	}
	if len(c.restarted) > 0 {
		c.serving.judgeAt = time.Now().Add(cutShows)
	}
	replan := w.replan
	if c.Anew {
		replan = w.replanAnew
	}
	moves, err := replan(c.Wanted, c.answers)
	if err != nil {
		return errors.Join(err, c.silence())
	}
	// Lost nodes come back before any that works is moved, since the wait for its neighbours may need them.
	if first := slices.IndexFunc(moves, func(m Move) bool { return m.Who.Role == message.Storage }); first >= 0 {
		lost := slices.DeleteFunc(slices.Clone(moves), func(m Move) bool { return !c.revives(m) })
		moves = slices.Concat(moves[:first], lost, slices.DeleteFunc(moves[first:], c.revives))
	}
	for len(moves) > 0 {
		if err := c.awaitServing(ctx, w, moves); err != nil {
			return err
		}
		var round []Move
		round, moves = w.nextRound(moves, c.answering(machinesFor(message.Storage, c.Wanted)))
		if w, err = c.move(ctx, w, round, moves); err != nil {
			return fmt.Errorf("%w\nNothing is lost. To go on, give the same command again", err)
		}
	}
	return c.finish(ctx, w)
}

// revise has sign make changes at the root, and returns the network as it then is.
func (c *HostChange) revise(sign func(*Root) error) (w shareWriter, err error) {
	d, err := Open(c.Dir)
	if err != nil {
		return w, err
	}
	root, err := d.OpenRoot()
	if err != nil {
		return w, err
	}
	defer func() { err = errors.Join(err, root.Close()) }()
	if err := sign(root); err != nil {
		return w, err
	}
	return d.newShareWriter(c.Field)
}

func (c *HostChange) publish(ctx context.Context) error {
	_, err := c.revise(func(r *Root) error { return c.Publish(ctx, r) })
	return err
}

// signLines adds the new machines, and gives others their new addresses and roles, and processes ports of their own.
func (c *HostChange) signLines(r *Root) error {
	const mostEarlier = 3
	present := map[string]Host{}
	for _, h := range r.Hosts() {
		present[h.Name] = h
	}
	added, changed := map[string]revision.Machine{}, map[string]revision.Machine{}
	for _, h := range c.Wanted {
		switch was, line := present[h.Name], r.changes.line(h, true); {
		case was.Name == "": // a thief may have a share of that name
			line.Generation, line.Rekeyed = r.State().Era.After(line.Generation), ""
			added[h.Name] = line
		case was.port(0) != h.port(0):
			line.Earlier = append([]revision.Endpoint{{Address: was.Address, Port: was.Port}}, line.Earlier[:min(len(line.Earlier), mostEarlier-1)]...)
			changed[h.Name], c.restarted = line, append(c.restarted, r.On(h.Name)...)
		case !slices.Equal(was.Roles, h.Roles) || was.Site != h.Site:
			changed[h.Name] = line
		}
	}
	if err := c.signMachines(r, api.VerbAddHost, added); err != nil {
		return err
	}
	if err := c.signMachines(r, api.VerbChangeHost, changed); err != nil {
		return err
	}
	return c.partPorts(r)
}

func (c *HostChange) signMachines(r *Root, what string, machines map[string]revision.Machine) error {
	if len(machines) == 0 {
		return nil
	}
	action := c.Action(what, listNames(slices.Sorted(maps.Keys(machines))))
	if err := r.Revise(action, revision.Change{Place: &revision.Placement{Machines: machines}}); err != nil {
		return err
	}
	c.Report("Revision %d: %s %s.", action.Revision, what, action.Subject)
	return nil
}

func listNames(names []string) string {
	const most = 10
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
	}
	return strings.Join(names, ", ")
}

// survey gives every machine its share, which finishes any move that was
// interrupted, and learns which of them answer. A new machine has to.
func (c *HostChange) survey(ctx context.Context, w shareWriter) error {
	if err := c.checkArrivals(ctx, w); err != nil {
		return err
	}
	c.learnDisturbed(ctx, w)
	if err := c.spreadDisturbed(ctx, w); err != nil {
		return err
	}
	c.tell(ctx, w, c.answering(w.Hosts()), nil)
	if err := c.publish(ctx); err != nil {
		c.Report("No control process has confirmed the list: %v", err) // they may be the ones to move
	}
	var awaited []string
	for _, h := range c.Wanted {
		if c.answers(h.Name) || len(w.processes[h.Name]) > 0 || w.changes.get().Machines[h.Name].Version == 0 {
			continue
		}
		awaited = append(awaited, h.Name)
		if _, err := os.Stat(w.SharePath(h.Name)); err != nil {
			if err := w.WriteShare(h.Name, w.SharePath(h.Name), c.Field); err != nil {
				return err
			}
		} else if err := w.refreshShare(h.Name); err != nil {
			return err
		}
	}
	if awaited != nil {
		return fmt.Errorf("nothing has moved yet, since a new machine does not answer. For %s: copy %s to the machine, run 'levee up --host NAME --dir SHARE' there, and %w",
			listNames(awaited), w.SharePath("NAME"), ErrUnfinished)
	}
	return ctx.Err()
}

// checkArrivals learns which machines answer. It refuses to finish a move to one that is
// wanted and silent, while the process still runs where it was: that would only stop it.
func (c *HostChange) checkArrivals(ctx context.Context, w shareWriter) error {
	running := map[string][]message.Addr{}
	c.callEach(w, w.Hosts(), running, func(machine remote) ([]message.Addr, error) { return machine.running(ctx) })
	for _, h := range w.Hosts() {
		for _, who := range running[h.Name] {
			if to := w.HostOf(who); w.Has(who) && !c.answers(to) && c.wants(to) {
				return fmt.Errorf("%w\n%s was about to move there, and goes on running on %s. Once %s answers, or is off the list, %w", c.silent[to], who, h.Name, to, ErrUnfinished)
			}
		}
	}
	return nil
}

// tell sends machines their shares.
func (c *HostChange) tell(ctx context.Context, w shareWriter, hosts []Host, discard []message.Addr) {
	c.callEach(w, hosts, c.left, func(machine remote) ([]message.Addr, error) {
		u, err := w.update(machine.name)
		if err != nil {
			return nil, err
		}
		u.Discard = discard
		return machine.send(ctx, u)
	})
}

// callEach notes how each machine answers, and puts its reply in replies.
func (c *HostChange) callEach(w shareWriter, hosts []Host, replies map[string][]message.Addr, call func(remote) ([]message.Addr, error)) {
	var group errgroup.Group
	group.SetLimit(machinesAtOnce)
	for _, h := range hosts {
		group.Go(func() error {
			var reply []message.Addr
			machine, err := c.remote(w, h)
			if err == nil {
				reply, err = call(machine)
			}
			c.mu.Lock()
			defer c.mu.Unlock()
			c.silent[h.Name], replies[h.Name] = err, reply
			return nil
		})
	}
	_ = group.Wait() // none fails
}

func (c *HostChange) answers(host string) bool { return c.silent[host] == nil }

func (c *HostChange) answering(hosts []Host) []Host {
	return slices.DeleteFunc(slices.Clone(hosts), func(h Host) bool { return !c.answers(h.Name) })
}

func (c *HostChange) wants(host string) bool {
	return slices.ContainsFunc(c.Wanted, func(h Host) bool { return h.Name == host })
}

// silence says which of the wanted machines did not take their shares.
func (c *HostChange) silence() error { return c.silenceOf(c.Wanted) }

func (c *HostChange) silenceOf(hosts []Host) (err error) {
	for _, h := range hosts {
		err = errors.Join(err, c.silent[h.Name])
	}
	return err
}

// finish removes the machines that are not wanted, deletes the stores that have
// been left behind once their processes have all their copies, and tells everyone.
func (c *HostChange) finish(ctx context.Context, w shareWriter) error {
	settled := slices.Concat(slices.Concat(slices.Collect(maps.Values(c.left))...), c.restarted)
	away := func(who message.Addr) bool { return !w.Has(who) || !c.answers(w.HostOf(who)) }
	settled = slices.DeleteFunc(settled, away)
	// One that came off a lost machine has left no store behind.
	awaited := Disturbed{Processes: slices.Clone(settled)}
	awaited.add(c.serving.disturbed)
	if err := c.awaitCopies(ctx, w, slices.DeleteFunc(awaited.Processes, away)); err != nil {
		return err
	}
	if err := c.awaitServing(ctx, w, nil); err != nil {
		return err
	}
	if err := c.checkSeats(ctx, c.wants); errors.Is(err, ErrUnfinished) { // any other failure shows below
		return err
	}
	if err := errors.Join(c.handOverAll(ctx, w, settled), c.checkOwedHandOvers(ctx, w), c.relieveRemovedReplicas(ctx, w)); err != nil {
		return err
	}
	if err := c.forgetDisturbed(ctx, w); err != nil { // while those that are to go still take calls
		return err
	}
	hosts, kept := w.Hosts(), c.stillDialled()
	w, err := c.revise(func(r *Root) error {
		removed := map[string]revision.Machine{}
		for _, h := range hosts {
			if !c.wants(h.Name) && !slices.Contains(kept, h.Name) {
				line := r.changes.line(h, true)
				line.Removed = true
				removed[h.Name] = line
			}
		}
		return c.signMachines(r, api.VerbRemoveHost, removed)
	})
	if err != nil {
		return err
	}
	told := c.answering(hosts)
	c.tell(ctx, w, told, settled)
	if err := c.silenceOf(slices.DeleteFunc(told, func(h Host) bool { return c.wants(h.Name) })); err != nil {
		c.Report("A machine that is off the list may still have stores: %v", err)
	}
	for _, h := range w.Hosts() {
		err = errors.Join(err, w.refreshShare(h.Name))
	}
	if err = errors.Join(err, c.checkSeats(ctx, c.wants)); err != nil {
		return err
	}
	if kept != nil {
		c.Report("Leave %s running for now: a machine that is away may know no other way to be called.", listNames(kept))
	}
	if err := c.silence(); err != nil {
		return fmt.Errorf("%w\n%w", err, ErrMachinesAway)
	}
	return nil
}
