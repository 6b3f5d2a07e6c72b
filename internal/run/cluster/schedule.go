package cluster

import (
	"context"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/world/scenario"
)

// followSchedule does the scenario's faults to this machine's processes, each
// at its time. A resumed cluster skips those that it missed.
func (c *Cluster) followSchedule() {
	began := time.Now()
	// Steps on one target stay in order, and a slow one delays no other target.
	previous := map[scenario.Target]chan struct{}{}
	for _, f := range c.scenario.Timeline(c.Directory().Plan) {
		at := c.Present().Add(f.At).UTC()
		do := c.doer(f)
		if do == nil || c.resumed && at.Before(began) {
			continue
		}
		select {
		case <-c.ctx.Done():
			return
		case <-time.After(time.Until(at)):
		}
		before, done := previous[f.Who], make(chan struct{})
		previous[f.Who] = done
		c.background.Go(func() {
			defer close(done)
			if before != nil {
				<-before
			}
			if err := do(f); err != nil && c.ctx.Err() == nil {
				c.notify("the scenario's %q failed: %v", f, err)
			}
		})
	}
}

// doer returns what carries out a step on this machine, if anything does.
func (c *Cluster) doer(f scenario.Fault) func(scenario.Fault) error {
	switch {
	case f.IsOrder() && c.member(message.Addr{Role: message.Control}) != nil:
		return c.operate
	case f.Who.Role == scenario.Cluster || c.member(f.Who.Process()) != nil:
		return c.Apply
	case f.Who.Role == scenario.Site:
		if _, elsewhere := c.targets(f); elsewhere == nil {
			return c.Apply
		}
	}
	return nil
}

// operate does the operator's part in retiring, enrolling or revoking sensors.
func (c *Cluster) operate(f scenario.Fault) error {
	return c.asOperator(func(ctx context.Context, control *client.Client) error {
		for _, id := range f.Victims(c.Directory().Plan) {
			if _, err := control.ActOnSensor(ctx, int(id), string(f.What), api.Note{By: "scenario", Comment: "as scheduled"}); err != nil {
				return err
			}
		}
		c.notify("%s", f)
		return nil
	})
}

// asOperator does something through the API, with the operator's token as it is now.
func (c *Cluster) asOperator(do func(context.Context, *client.Client) error) error {
	info := c.Info()
	control, err := client.New(client.Config{Servers: info.Control, Token: info.Token, CA: info.CA, Generations: info.Generations, NoProxy: true})
	if err != nil {
		return err
	}
	defer control.Close()
	ctx, cancel := context.WithTimeout(c.ctx, faultTimeout)
	defer cancel()
	return do(ctx, control)
}
