package deploy

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"example.com/levee/internal/proto/message"
)

// A process goes on working while its store is copied. Whatever a storage node takes meanwhile is on its
// backups too. But the old store may have the only copy of a kept answer, and the old flash of a reading.

// oweHandOvers adds a round to the change's record, since a machine that falls silent cannot say what was left on it.
func (c *HostChange) oweHandOvers(round []Move) {
	c.serving.disturbed.add(Disturbed{HandOvers: slices.DeleteFunc(slices.Clone(round), func(m Move) bool {
		return !c.answers(m.From) && c.Force || m.Who.Role != message.Sensors && m.Who.Role != message.Control
	})})
}

// checkOwedHandOvers treats a machine that has fallen silent since a move like one that was silent before it.
func (c *HostChange) checkOwedHandOvers(ctx context.Context, w shareWriter) error {
	const gatherPatience = 15 * time.Second // for a process that has only just started
	began := time.Now()
	for _, m := range c.serving.disturbed.HandOvers {
		if !w.Has(m.Who) || w.HostOf(m.Who) == m.From {
			continue
		}
		err := c.checkLoss(ctx, w, m)
		for ; err != nil && m.Who.Role == message.Control && time.Since(began) < gatherPatience && ctx.Err() == nil; err = c.checkLoss(ctx, w, m) {
			sleep(ctx, time.Second)
		}
		if err != nil {
			return fmt.Errorf("%w\n%s has moved already. To end the change, %w", err, m.Who, ErrUnfinished)
		}
	}
	return nil
}

// relieveRemovedReplicas comes before a machine is removed on which a replica took no part in its own removal.
// That replica may have been added again since, on another machine and without its store.
func (c *HostChange) relieveRemovedReplicas(ctx context.Context, w shareWriter) error {
	for index := range w.Plan.Controls() {
		if c.Force || !w.everRemovedUnheard(index) {
			continue
		}
		who := message.ControlAddr(index)
		for _, host := range w.everHostsOf(who) {
			if c.wants(host) || w.Removed(host) {
				continue
			}
			if c.answers(host) {
				if err := c.handOver(ctx, w, host, who); err != nil {
					return err
				}
			} else if err := c.checkHasAllKept(ctx, w, w.Plan.ReplicasOf(w.Plan.Serves(index))[0]); err != nil {
				return fmt.Errorf("%s does not answer, and the removed %s there may have the only copy of a kept answer: %w. %s\nTo end the change, %w", host, who, err, lossAdvice, ErrUnfinished)
			}
		}
	}
	return nil
}

// everRemovedUnheard reports whether any amendment has removed a replica without its vote.
func (w shareWriter) everRemovedUnheard(control int) bool {
	amendments := w.Plan.Amendments()
	had := func(edition int) bool { return w.Plan.Origin().Under(amendments[:edition]).HasControl(control) }
	for edition := 1; edition <= len(amendments); edition++ {
		if had(edition-1) && !had(edition) && !w.issuer.book.State().Voted(control, edition) {
			return true
		}
	}
	return false
}

// everHostsOf returns every machine that a process has been on.
func (w shareWriter) everHostsOf(who message.Addr) []string {
	hosts := w.issuer.book.State().EverSeated(who.Process())
	if origin := w.origin(); origin.Has(who) {
		first, _ := origin.firstPlace(who)
		hosts = append(hosts, first.Name)
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

// handOverAll is handOver for every folder that some processes have left behind.
func (c *HostChange) handOverAll(ctx context.Context, w shareWriter, processes []message.Addr) error {
	for host := range c.left {
		for _, who := range processes {
			if err := c.handOver(ctx, w, host, who); err != nil {
				return err
			}
		}
	}
	return nil
}

// handOver must succeed before a folder that a process has left on a machine is deleted or overwritten.
func (c *HostChange) handOver(ctx context.Context, w shareWriter, host string, who message.Addr) error {
	switch {
	case !slices.Contains(c.left[host], who):
	case who.Role == message.Control:
		return c.handOverKept(ctx, w, host, who)
	case who.Role == message.Sensors:
		if err := c.handOverFlash(ctx, w, host, who); err != nil {
			return fmt.Errorf("the old flash of %s on %s may have the only copy of some readings, and is kept: %w\nOnce that is over, %w", who, host, err, ErrUnfinished)
		}
	}
	return nil
}

// errNoHeir means that a process cannot take what it has left behind, where it now is.
var errNoHeir = errors.New("cannot take it over")

func (c *HostChange) handOverFlash(ctx context.Context, w shareWriter, host string, who message.Addr) error {
	if !c.answers(w.HostOf(who)) {
		return fmt.Errorf("%s %w", w.HostOf(who), errNoHeir)
	}
	from, errFrom := c.remoteNamed(w, host)
	to, errTo := c.remoteNamed(w, w.HostOf(who))
	if err := errors.Join(errFrom, errTo); err != nil {
		return err
	}
	return from.pass(ctx, storePath(who), to, http.MethodPost, storePath(who)+"/flash")
}
