package cluster

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

const (
	gaugeName = "river"
	// gaugeRetry is how soon the gauge tries again after a failure.
	gaugeRetry = 2 * time.Second
	// gaugeBatch is the most readings in one post.
	gaugeBatch = 20_000
)

// gauge is an instrument that reads the scenario's river. It uses the API as a logger would.
type gauge struct {
	api.Instrument
	level    func(roster.Time) float64
	declared bool
	// next is the first slot that has not been confirmed. Each start posts them all again, which changes nothing.
	next roster.Time
}

// runGauge posts the river's level from the network's start on, if the scenario has a gauge.
func (c *Cluster) runGauge() {
	interval, plan := c.scenario.Values.River.Gauge, c.Plan()
	if interval == 0 || c.member(message.Addr{Role: message.Control}) == nil {
		return
	}
	g := &gauge{level: func(t roster.Time) float64 { return c.scenario.RiverLevel(plan, t) }, next: roster.TimeOf(plan.Start.UTC().Truncate(interval).Add(interval))}
	g.Instrument = api.Instrument{
		Name: gaugeName, Quantity: "level", Unit: "m", KM: new(plan.Length / 2000), Interval: api.Duration(interval), From: g.next.Stamp(),
	}
	for {
		err := c.asOperator(g.catchUp)
		if refusal, ok := errors.AsType[*api.Problem](err); ok && refusal.Status == http.StatusBadRequest {
			c.notify("the river's gauge has stopped: %v", err)
			return
		}
		wait := time.Until(g.next.UTC())
		if err != nil {
			wait = gaugeRetry
		}
		select {
		case <-time.After(wait):
		case <-c.ctx.Done():
			return
		}
	}
}

// catchUp posts one batch of the readings that are due.
func (g *gauge) catchUp(ctx context.Context, control *client.Client) error {
	if err := g.declare(ctx, control); err != nil {
		return err
	}
	body, slot, n := []byte("instrument,time,value\n"), g.next, 0
	for ; n < gaugeBatch && !slot.UTC().After(time.Now()); slot, n = slot.Add(time.Duration(g.Interval)), n+1 {
		body = fmt.Appendf(body, "%s,%d,%.3f\n", g.Name, slot.UTC().Unix(), g.level(slot))
	}
	if n == 0 {
		return nil
	}
	if _, err := control.Post(ctx, body); err != nil {
		return err
	}
	g.next = slot
	return nil
}

// declare leaves a gauge as it is if it exists, since an operator may have given it a limit.
func (g *gauge) declare(ctx context.Context, control *client.Client) error {
	if g.declared {
		return nil
	}
	list, err := control.Instruments(ctx, api.InstrumentQuery{})
	if err == nil && !slices.ContainsFunc(list.Instruments, func(in api.InstrumentStatus) bool { return in.Name == g.Name }) {
		_, err = control.ApplyInstruments(ctx, api.InstrumentsChange{Note: api.Note{By: "scenario", Comment: "the river's gauge"}, Instruments: []api.Instrument{g.Instrument}})
	}
	g.declared = err == nil
	return err
}
