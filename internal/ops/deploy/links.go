package deploy

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/proto/message"
)

// A replica that some node cannot reach answers for it through its twin, so nothing shows until the twin fails.
// A process that a change has disturbed must therefore have every link that it had before.

// Link joins a storage node to a control process.
type Link struct{ Control, Storage int }

func (l Link) endsAmong(processes []message.Addr) bool {
	return slices.Contains(processes, message.ControlAddr(l.Control)) || slices.Contains(processes, message.StorageAddr(l.Storage))
}

// controlStatus asks one control process about itself.
func (c *HostChange) controlStatus(ctx context.Context, d *Directory, control int) (status *api.Status, _ error) {
	config, err := readControls(c.Dir, d.Plan)
	if err != nil {
		return nil, err
	}
	err = callControl(ctx, config, d.Plan, control, func(ctx context.Context, one *client.Client) (err error) {
		status, err = one.Status(ctx, d.Plan.Owned(control).First)
		return err
	})
	switch host := d.HostOf(message.ControlAddr(control)); {
	case catchingUp(err):
		return nil, fmt.Errorf("%w. If that lasts, check that the other machines reach %s", err, host)
	case err != nil:
		return nil, fmt.Errorf("control %d on %s does not answer: %w", control, host, err)
	}
	return status, nil
}

// catchingUp reports whether an error comes from a control process that runs, and has yet to read what it lacks.
func catchingUp(err error) bool {
	var problem *api.Problem
	return errors.As(err, &problem) && problem.Status == http.StatusServiceUnavailable
}

// missingLinks returns the links that the control processes lack. One that is out says nothing
// of which links are possible, so it is taken to lack only those of the nodes that are down.
func (c *HostChange) missingLinks(ctx context.Context, d *Directory, down []int) []Link {
	controls := d.Plan.ActiveControls()
	missing := make([][]Link, len(controls))
	var asking sync.WaitGroup
	for i, control := range controls {
		asking.Go(func() {
			unlinked := down
			if status, err := c.controlStatus(ctx, d, control); err == nil && !status.Linkless {
				unlinked = status.Unlinked
			}
			for _, s := range unlinked {
				missing[i] = append(missing[i], Link{control, s})
			}
		})
	}
	asking.Wait()
	return slices.Concat(missing...)
}

// lackedBefore returns the links of some processes that were missing before the change had touched either end.
func (s *serving) lackedBefore(processes []message.Addr) []Link {
	return slices.DeleteFunc(slices.Clone(s.missing), func(l Link) bool { return !l.endsAmong(processes) || l.endsAmong(s.disturbed.Processes) })
}

// excuses reports whether a link may be missing. That a node was down excuses nothing once it has been moved.
func (s *serving) excuses(l Link) bool {
	revived := slices.Contains(s.down, l.Storage) && slices.Contains(s.disturbed.Processes, message.StorageAddr(l.Storage))
	return slices.Contains(s.disturbed.Lacking, l) && !revived
}

const linkAdvice = "If the machines are not the cause, add --ignore-down"

// checkReached reports the storage nodes that should have a link to a control process, and have none.
func (c *HostChange) checkReached(ctx context.Context, w shareWriter, control int) error {
	status, err := c.controlStatus(ctx, w.Directory, control)
	if err != nil {
		return err
	}
	unlinked := slices.DeleteFunc(status.Unlinked, func(s int) bool { return s >= w.Plan.Subregions() || c.serving.excuses(Link{control, s}) })
	seen, _ := c.sightings(ctx, unlinked)
	var names []string
	for _, s := range unlinked {
		if host := w.HostOf(message.StorageAddr(s)); c.answers(host) || heard(seen[s]) {
			names = append(names, fmt.Sprintf("storage %d on %s", s, host))
		}
	}
	if names == nil {
		return nil
	}
	return fmt.Errorf("control %d on %s is not reached by %s. %s", control, w.HostOf(message.ControlAddr(control)), listNames(names), linkAdvice)
}

// checkReaches reports a replica that most nodes reach, and this one of its own does not.
func (c *HostChange) checkReaches(ctx context.Context, w shareWriter, storage int) error {
	for _, control := range w.Plan.ActiveControls() {
		host := w.HostOf(message.ControlAddr(control))
		if !w.Plan.Owned(control).Contains(storage) || !c.answers(host) || c.serving.excuses(Link{control, storage}) {
			continue
		}
		if status, err := c.controlStatus(ctx, w.Directory, control); err == nil && !status.Linkless && slices.Contains(status.Unlinked, storage) {
			return fmt.Errorf("storage %d on %s does not reach control %d on %s. %s", storage, w.HostOf(message.StorageAddr(storage)), control, host, linkAdvice)
		}
	}
	return nil
}

// heard reports whether any replica hears a node.
func heard(seen []api.Node) bool {
	return slices.ContainsFunc(seen, func(n api.Node) bool { return n.State != api.StateDown })
}
