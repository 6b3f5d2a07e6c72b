package deploy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
)

// A process can have all its copies on a machine from which it cannot work, such as one that does not reach the radio. So a
// subregion that was up before a change disturbed it must be up again before the change goes on. One that was not, holds nothing up.

const (
	// servePatience is how long they have.
	servePatience = 30 * time.Second
	// arrivePatience is how long a process has to be at work on its new machine.
	arrivePatience = time.Minute
	// cutShows is how long a node that has not restarted may pass for up after it has lost its radio.
	cutShows = 4 * time.Second
)

// serving is what a change knows of the subregions that it must leave up.
type serving struct {
	// wereUp, down and missing tell how the command found the network.
	wereUp, down []int
	missing      []Link
	disturbed    Disturbed
	// judgeAt is when the last disturbance must have shown.
	judgeAt time.Time
}

// affectedBy returns the subregions that cannot be up without some processes, in order.
func (d *Directory) affectedBy(processes []message.Addr) (subregions []int) {
	for s := range d.Plan.Subregions() {
		if slices.ContainsFunc(processes, func(who message.Addr) bool {
			return who.Role != message.Storage || slices.Contains(d.Plan.Holders(s), who.Index)
		}) {
			subregions = append(subregions, s)
		}
	}
	return subregions
}

// noteServing must be called before anything is changed.
func (c *HostChange) noteServing(ctx context.Context) error {
	d, err := Open(c.Dir)
	if err != nil {
		return err
	}
	c.serving = serving{}
	if c.serving.disturbed, err = ReadDisturbed(filepath.Join(c.Dir, applyLockDir)); err != nil {
		return err
	}
	seen, _ := c.sightings(ctx, d.affectedBy([]message.Addr{message.ControlAddr(0)})) // they may be the ones to move
	for s, nodes := range seen {
		if slices.ContainsFunc(nodes, func(n api.Node) bool { return n.State == api.StateUp }) {
			c.serving.wereUp = append(c.serving.wereUp, s)
		} else if !heard(nodes) {
			c.serving.down = append(c.serving.down, s)
		}
	}
	c.serving.missing = c.missingLinks(ctx, d, c.serving.down)
	return nil
}

// disturb must be called before some processes are moved or restarted. The machines have yet to be told.
func (c *HostChange) disturb(w shareWriter, processes []message.Addr) error {
	wereUp := slices.DeleteFunc(w.affectedBy(processes), func(s int) bool { return !slices.Contains(c.serving.wereUp, s) })
	c.serving.disturbed.add(Disturbed{Processes: processes, Subregions: wereUp, Lacking: c.serving.lackedBefore(processes)})
	return c.keepDisturbed()
}

// mayRepair returns the subregions that a move may be needed to bring up again. Any other must be up before it is made,
// or one bad machine after another would be given its processes.
func (c *HostChange) mayRepair(w shareWriter, m Move) []int {
	switch role := m.Who.Role; {
	case slices.Contains(c.serving.disturbed.Processes, m.Who), role != message.Storage && !c.answers(m.From):
		return w.affectedBy([]message.Addr{m.Who})
	case role == message.Storage, role == message.Sensors: // they may have to follow their radio
		return slices.Collect(w.Served(m.Who).All)
	}
	return nil
}

// awaitServing waits for the disturbed subregions, except those that the moves still to come may repair.
func (c *HostChange) awaitServing(ctx context.Context, w shareWriter, toCome []Move) error {
	var excused []int
	for _, m := range toCome {
		excused = append(excused, c.mayRepair(w, m)...)
	}
	awaited := slices.DeleteFunc(slices.Clone(c.serving.disturbed.Subregions), func(s int) bool {
		return s >= w.Plan.Subregions() || slices.Contains(excused, s) || !c.answers(w.HostOf(message.StorageAddr(s)))
	})
	if c.IgnoreDown || len(awaited) == 0 {
		return nil
	}
	for deadline := time.Now().Add(cmp.Or(c.Patience, servePatience)); ; {
		shown := !time.Now().Before(c.serving.judgeAt)
		err := c.checkServing(ctx, w, awaited)
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case err == nil && shown:
			return nil
		case err != nil && time.Now().After(deadline):
			return fmt.Errorf("%w\nIt was up before the change, which stops here and keeps the old stores. Check that the machines reach each other. "+
				"If they are not the cause, add --ignore-down. Once it is up, or the list is as it was, %w", err, ErrUnfinished)
		}
		time.Sleep(250 * time.Millisecond)
	}
}

func (c *HostChange) checkServing(ctx context.Context, w shareWriter, subregions []int) error {
	seen, failure := c.sightings(ctx, subregions)
	for _, s := range subregions {
		if len(seen[s]) == 0 {
			return errors.Join(fmt.Errorf("%w of subregion %d", errUntold, s), failure)
		}
		if i := slices.IndexFunc(seen[s], func(n api.Node) bool { return n.State != api.StateUp }); i >= 0 {
			return fmt.Errorf("storage %d on %s is %s: %s", s, w.HostOf(message.StorageAddr(s)), seen[s][i].State, seen[s][i].Reason)
		}
	}
	return nil
}

// checkArrived reports one of some processes that the change has moved or restarted, and that is not at work with all its links.
func (c *HostChange) checkArrived(ctx context.Context, w shareWriter, processes []message.Addr, replaced []start) error {
	for _, who := range processes {
		if !slices.Contains(c.serving.disturbed.Processes, who) {
			continue
		}
		var err error
		switch {
		case who.Role == message.Storage:
			if err = c.checkHeard(ctx, w, []int{who.Index}, replaced); err == nil && !c.IgnoreDown {
				err = c.checkReaches(ctx, w, who.Index)
			}
		case who.Role == message.Gateway || w.sleeps(who):
			err = c.checkRuns(ctx, w, who)
		case who.Role == message.Control && c.IgnoreDown:
			_, err = c.controlStatus(ctx, w.Directory, who.Index)
		case who.Role == message.Control:
			err = c.checkReached(ctx, w, who.Index)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkHeard reports a storage node that no replica hears.
func (c *HostChange) checkHeard(ctx context.Context, w shareWriter, storage []int, replaced []start) error {
	seen, _ := c.sightings(ctx, storage)
	for _, s := range storage {
		if len(seen[s]) > 0 && !heard(slices.DeleteFunc(seen[s], func(n api.Node) bool { return slices.Contains(replaced, startOf(n)) })) {
			return fmt.Errorf("storage %d on %s does not reach the control center", s, w.HostOf(message.StorageAddr(s)))
		}
	}
	return nil
}

// isOut reports whether a process is of so little use where it is that its neighbours may be waiting for it to move.
func (c *HostChange) isOut(ctx context.Context, w shareWriter, who message.Addr) bool {
	switch {
	case !c.answers(w.HostOf(who)):
		return true
	case who.Role == message.Storage:
		return c.checkHeard(ctx, w, []int{who.Index}, nil) != nil
	case who.Role == message.Control:
		status, err := c.controlStatus(ctx, w.Directory, who.Index)
		return err != nil || status.Linkless || c.checkArrived(ctx, w, []message.Addr{who}, nil) != nil
	}
	return false
}

// forgetDisturbed is called once the change has nothing left to wait for.
func (c *HostChange) forgetDisturbed(ctx context.Context, w shareWriter) error {
	c.serving.disturbed = Disturbed{}
	return c.spreadDisturbed(ctx, w)
}

func movers(moves []Move) (processes []message.Addr) {
	for _, m := range moves {
		processes = append(processes, m.Who)
	}
	return processes
}
