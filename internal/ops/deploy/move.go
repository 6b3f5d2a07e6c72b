package deploy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
)

// A move has four steps, and can stop for ever after any:
//
//  1. The store is copied to the new machine, while the process goes on.
//  2. The root signs the move. No node knows of it yet.
//  3. The new machine starts the process with a new certificate, which makes its
//     peers refuse the old. It has an old disk, and catches up before it answers.
//  4. The old machine stops it, and keeps the store until HostChange.finish.

// move makes one round of moves, and returns the network as it then is.
func (c *HostChange) move(ctx context.Context, w shareWriter, round, toCome []Move) (_ shareWriter, err error) {
	moving, neighbours := movers(round), []message.Addr(nil)
	for _, m := range round {
		if err := c.checkLoss(ctx, w, m); err != nil {
			return w, err
		}
		if w.sleeps(m.Who) || c.isOut(ctx, w, m.Who) {
			continue
		}
		for _, i := range w.apartFrom(m.Who) {
			if who := (message.Addr{Role: m.Who.Role, Index: i}); c.answers(w.HostOf(who)) {
				neighbours = append(neighbours, who)
			}
		}
	}
	if err := c.awaitCopies(ctx, w, neighbours); err != nil {
		return w, err
	}
	if err := c.copyStores(ctx, w, round); err != nil {
		return w, err
	}
	replaced := c.starts(ctx, moving)
	c.oweHandOvers(round)
	if err := errors.Join(c.disturb(w, moving), c.spreadDisturbed(ctx, w)); err != nil {
		return w, err
	}
	if w, err = c.revise(func(r *Root) error { return c.signMoves(r, round) }); err != nil {
		return w, err
	}
	if err := c.cutOver(ctx, w, round); err != nil {
		return w, err
	}
	if round[0].Who.Role != message.Storage {
		c.serving.judgeAt = time.Now().Add(cutShows)
	}
	if slices.ContainsFunc(toCome, c.revives) { // catching up may need that node, so it is left to HostChange.finish
		return w, c.await(ctx, func() (stuck, _ error) {
			if err := c.checkArrived(ctx, w, moving, replaced); !catchingUp(err) {
				return err, nil
			}
			return nil, nil
		})
	}
	return w, c.awaitCopies(ctx, w, moving, replaced...)
}

// revives reports whether a move takes a storage node off a machine that does not answer.
func (c *HostChange) revives(m Move) bool { return m.Who.Role == message.Storage && !c.answers(m.From) }

const lossAdvice = "Bring a machine back, or give --force to go on without the store, and lose whatever it alone has"

// hasData reports whether a process has a store, or the flash of sensors.
func hasData(who message.Addr) bool { return HasStore(who) || who.Role == message.Sensors }

// checkLoss refuses to leave a store behind if that may hold the only copy of a reading or a kept answer.
func (c *HostChange) checkLoss(ctx context.Context, w shareWriter, m Move) error {
	if c.answers(m.From) || !hasData(m.Who) || w.sleeps(m.Who) || c.Force {
		return nil
	}
	if m.Who.Role == message.Sensors {
		return fmt.Errorf("%s does not answer, and the flash of %s there may hold the only copies of some readings. %s", m.From, m.Who, lossAdvice)
	}
	if m.Who.Role == message.Control {
		return c.checkControlLoss(ctx, w, m)
	}
	for _, i := range w.apartFrom(m.Who) {
		if host := w.HostOf(message.Addr{Role: message.Storage, Index: i}); !c.answers(host) {
			return fmt.Errorf("neither %s nor %s answers, and %s and storage %d there may hold the only copies of some readings. %s", m.From, host, m.Who, i, lossAdvice)
		}
	}
	nodes, err := c.nodes(ctx, []int{m.Who.Index})
	if err == nil && nodes[m.Who.Index].State == api.StateUp {
		err = fmt.Errorf("%s is up, but its store cannot be copied: %w. %s", m.Who, c.silent[m.From], lossAdvice)
	}
	return err
}

// checkControlLoss lets a control process leave its store behind if a replica has every kept answer, of which storage has only
// the summaries. A restored store lets it move, since storage may have yet to be filled. That store has nothing that was kept
// since the restore, so the check is made again before the old machine is removed: see checkOwedHandOvers.
func (c *HostChange) checkControlLoss(ctx context.Context, w shareWriter, m Move) error {
	if w.HostOf(m.Who) == m.From && w.restoredStore(m.Who) != "" {
		return nil
	}
	var doubt error
	for _, twin := range w.Plan.ProcessesOf(w.Plan.Serves(m.Who.Index)) {
		if who := message.ControlAddr(twin); !c.answers(w.HostOf(who)) || w.sleeps(who) {
			continue
		}
		if doubt = c.checkHasAllKept(ctx, w, twin); doubt == nil {
			return nil
		}
	}
	if doubt != nil {
		return fmt.Errorf("%s does not answer, and %s there may have the only copy of a kept answer: %w. %s", m.From, m.Who, doubt, lossAdvice)
	}
	if w.issuer.book.State().Era == 0 {
		return fmt.Errorf("%s does not answer, nor does another replica of %s, and storage has only the summaries of their kept answers. %s", m.From, m.Who, lossAdvice)
	}
	return fmt.Errorf("%s does not answer, nor does another replica of %s. The network has been restored, so their stores may have the only copies of readings, "+
		"as they do of kept answers. Put a restored share back in %s. Otherwise: %s", m.From, m.Who, w.SharePath(m.From), lossAdvice)
}

// makeRoom returns the moves whose stores may overwrite any that the process has left on its new machine before.
// One that goes back from where it could not run takes up its old store again, and hands over the other.
func (c *HostChange) makeRoom(ctx context.Context, w shareWriter, round []Move) (copied []Move, _ error) {
	for _, m := range round {
		if err := c.handOver(ctx, w, m.To, m.Who); err == nil {
			copied = append(copied, m)
		} else if !errors.Is(err, errNoHeir) {
			return nil, err
		}
	}
	return copied, nil
}

// copyStores takes each store, or the flash of sensors, from the machine that has it or, if that is silent, as it was restored.
func (c *HostChange) copyStores(ctx context.Context, w shareWriter, round []Move) error {
	round, err := c.makeRoom(ctx, w, round)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(leastRound)
	for _, m := range round {
		restored := w.restoredStore(m.Who)
		if !hasData(m.Who) || !c.answers(m.From) && restored == "" {
			continue
		}
		group.Go(func() error {
			from, errFrom := c.remoteNamed(w, m.From)
			to, errTo := c.remoteNamed(w, m.To)
			if err := errors.Join(errFrom, errTo); err != nil {
				return err
			}
			var err error
			if c.answers(m.From) {
				err = from.copyStore(ctx, m.Who, to)
			} else {
				err = to.giveStore(ctx, m.Who, pebbledisk.Packed(restored), pebbledisk.SizeOf(restored))
			}
			if err != nil {
				return fmt.Errorf("cannot copy the store of %s: %w", m.Who, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (c *HostChange) signMoves(r *Root, round []Move) error {
	if len(round) > leastRound && round[0].Who.Role == message.Storage {
		return c.signTogether(r, round)
	}
	for _, m := range round {
		to, err := r.Host(m.To)
		if err != nil {
			return err
		}
		offset := r.freeOffset(m.To, m.Who.Role)
		counts := r.PortCounts(c.Wanted)
		counts[m.To] = max(counts[m.To], offset+1)
		if err := checkPorts(c.Wanted, counts); err != nil {
			return err
		}
		action := c.Action(api.VerbMove, m.String())
		if err := r.Revise(action, revision.NewMove(r.State(), m.Who.Process(), m.To, r.changes.line(to, false), offset)); err != nil {
			return err
		}
		if !HasPort(m.Who.Role) {
			c.Report("Revision %d: move %s.", action.Revision, m)
		} else {
			c.Report("Revision %d: move %s, at %s.", action.Revision, m, to.port(offset))
		}
	}
	return nil
}

// signTogether makes one revision of a large round of storage nodes, since every node keeps every revision for good.
func (c *HostChange) signTogether(r *Root, round []Move) error {
	var seats revision.Placement
	for _, m := range round {
		to, err := r.Host(m.To)
		if err != nil {
			return err
		}
		seats = seats.With(*revision.NewMove(r.State(), m.Who.Process(), m.To, r.changes.line(to, false), 0).Place)
	}
	action := c.Action(api.VerbMove, fmt.Sprintf("%d storage nodes, among %d to %d", len(round), slices.Min(storageAmong(movers(round))), slices.Max(storageAmong(movers(round)))))
	if err := r.Revise(action, revision.Change{Place: &seats}); err != nil {
		return err
	}
	c.Report("Revision %d: move %s.", action.Revision, action.Subject)
	return nil
}

// cutOver starts the processes on their new machines, and only then stops them on the old.
func (c *HostChange) cutOver(ctx context.Context, w shareWriter, round []Move) (err error) {
	among := func(wanted func(host string) bool) []Host {
		return slices.DeleteFunc(w.Hosts(), func(h Host) bool { return !wanted(h.Name) || !c.answers(h.Name) })
	}
	c.tell(ctx, w, among(func(host string) bool { return slices.ContainsFunc(round, func(m Move) bool { return m.To == host }) }), nil)
	for _, m := range round {
		if !c.answers(m.To) {
			return c.silent[m.To]
		}
	}
	// Radio and sensors processes have no revisions, and a control process that has moved may have no peer that knows.
	everyone := round[0].Who.Role != message.Storage
	c.tell(ctx, w, among(func(host string) bool {
		return everyone || slices.ContainsFunc(round, func(m Move) bool { return m.From == host })
	}), nil)
	if err := c.publish(ctx); err != nil && !everyone {
		return err
	}
	return nil
}

// awaitCopies waits until each control process is ready, and each storage node and
// the logs that it holds have a copy on every machine that answers. The replaced incarnations do not count.
func (c *HostChange) awaitCopies(ctx context.Context, w shareWriter, processes []message.Addr, replaced ...start) error {
	logs := w.logsOf(processes)
	return c.await(ctx, func() (stuck, busy error) {
		if err := c.checkArrived(ctx, w, processes, replaced); err != nil {
			return err, nil
		}
		if stuck, busy := c.checkControls(ctx, w, processes); stuck != nil || busy != nil {
			return stuck, busy
		}
		if busy = c.checkCopies(ctx, w, logs, replaced); busy == nil {
			return nil, nil
		}
		if err := c.checkHeard(ctx, w, c.holdersOf(w, logs...), nil); err != nil {
			return fmt.Errorf("%w, so %w. If it cannot be repaired, switch its machine off", err, busy), nil
		}
		if errors.Is(busy, errUntold) {
			return busy, nil
		}
		return nil, busy
	})
}

// await waits until check finds nothing. What is busy, such as copying, may take any time. What is stuck must soon pass.
func (c *HostChange) await(ctx context.Context, check func() (stuck, busy error)) error {
	const reportEvery = 10 * time.Second
	for reported, unstuck := time.Now(), time.Now(); ; {
		stuck, busy := check()
		if catchingUp(stuck) {
			stuck, busy = nil, stuck
		}
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case stuck == nil && busy == nil:
			return nil
		case stuck == nil:
			unstuck = time.Now()
		case time.Since(unstuck) > cmp.Or(c.ArrivePatience, arrivePatience):
			return fmt.Errorf("%w\nThe change stops here and keeps the old stores. Check that the machines reach each other. Once they do, or the list is as it was, %w", stuck, ErrUnfinished)
		}
		if time.Since(reported) > reportEvery {
			reported = time.Now()
			c.Report("Waiting: %v. It is safe to interrupt, and to apply this or another list.", cmp.Or(stuck, busy))
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(250 * time.Millisecond):
		}
	}
}

// checkControls reports a control process that is not ready. It is stuck if it does not answer, or lacks most of its nodes.
func (c *HostChange) checkControls(ctx context.Context, w shareWriter, processes []message.Addr) (stuck, busy error) {
	for _, who := range processes {
		if who.Role != message.Control || w.sleeps(who) {
			continue
		}
		unready := c.probe(ctx, w.Plan, who, onlyReady)
		if unready == nil {
			continue
		}
		status, err := c.controlStatus(ctx, w.Directory, who.Index)
		switch {
		case err != nil:
			return err, nil
		case status.Linkless:
			return fmt.Errorf("%s on %s cannot catch up while most storage nodes do not reach it. Start their machines, or replace them in the list", who, w.HostOf(who)), nil
		}
		return nil, fmt.Errorf("%s is not ready: %w", who, unready)
	}
	return nil, nil
}

// nodes asks the control center about storage nodes, wherever it now runs.
func (c *HostChange) nodes(ctx context.Context, subregions []int) (map[int]api.Node, error) {
	if len(subregions) == 0 {
		return nil, nil
	}
	control, err := client.Open(c.Dir)
	if err != nil {
		return nil, err
	}
	defer control.Close()
	status, err := control.Status(ctx, subregions...)
	if err != nil {
		return nil, err
	}
	nodes := map[int]api.Node{}
	for _, n := range status.Nodes {
		nodes[n.Subregion] = n
	}
	return nodes, nil
}
