package loadgen

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/proto/roster"
)

const observeEvery = time.Second

// observe reads each control process's alarms, operator log and counters, as
// a console would, until once after the last query.
func (r *runner) observe(ctx context.Context, sent <-chan struct{}, out chan<- arrival) error {
	var observers sync.WaitGroup
	defer observers.Wait()
	subregions := slices.Collect(r.Scope.All)
	for control, server := range r.Config.Servers {
		span := *r.Scope
		if r.Owned != nil {
			owned := r.Owned(control)
			span = roster.Span{First: max(span.First, owned.First), Last: min(span.Last, owned.Last)}
		}
		if span.Len() <= 0 {
			continue
		}
		config := r.Config
		config.Servers = []string{server}
		c, err := client.New(config)
		if err != nil {
			return err
		}
		observers.Go(func() {
			defer c.Close()
			for last := false; !last; {
				select {
				case <-sent:
					last = true
				case <-time.After(observeEvery):
				}
				if o := look(context.WithoutCancel(ctx), c, subregions, span); o != nil && (!o.Short || r.Roll != nil) {
					o.Stretch = r.Scope
					out <- arrival{Entry: Entry{Observation: o}}
				}
			}
		})
	}
	return nil
}

// look returns nil unless it gets the lists. A control process may be down,
// and the queries' errors tell of that.
func look(ctx context.Context, c *client.Client, subregions []int, span roster.Span) *Observation {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	status, err := c.Status(ctx, subregions...)
	if err != nil {
		return nil
	}
	actions, err := c.Actions(ctx, subregions...)
	if err != nil {
		return nil
	}
	alarms, err := c.Alarms(ctx, subregions...)
	if err != nil {
		return nil
	}
	rules, err := c.Rules(ctx)
	if err != nil {
		return nil
	}
	return &Observation{
		At: now(), Control: status.Control, Alarms: alarms.Alarms, Actions: actions.Actions, Rules: OneList(rules, status.Subregions),
		Short: len(actions.Unreachable)+len(alarms.Unreachable) > 0,
		Nodes: slices.DeleteFunc(status.Nodes, func(n api.Node) bool { return !span.Contains(n.Subregion) }),
	}
}
