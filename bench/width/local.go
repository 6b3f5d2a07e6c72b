package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/cenkalti/backoff/v5"

	"example.com/levee/api"
	"example.com/levee/client"
)

// measureLocal times a district's lists and actions in the middle shard, while the first two shards are well, hung and starved.
// It replaces the network's rules, so that there is an alarm to acknowledge.
func measureLocal(ctx context.Context, n *network) error {
	here := n.subregions/2/n.config.ShardSize*n.config.ShardSize + n.config.ShardSize/2
	c := n.owner(here)
	shown, err := raiseAlarm(ctx, c, here)
	if err != nil {
		return err
	}
	steps := map[string]func() error{
		"alarms": func() error {
			list, err := c.Alarms(ctx, here)
			if err == nil && !slices.ContainsFunc(list.Alarms, func(a api.Alarm) bool { return a.ID == shown.ID }) {
				return errors.New("the list lacks the alarm")
			}
			return err
		},
		"actions": func() error { _, err := c.Actions(ctx, here); return err },
		"ack":     func() error { _, err := c.Acknowledge(ctx, shown, api.Note{By: "bench"}); return err },
		"note": func() error {
			_, err := c.Note(ctx, api.PlacedNote{Note: api.Note{Comment: "patrol"}, Subregions: strconv.Itoa(here)})
			return err
		},
	}
	for _, far := range []struct {
		name            string
		stopped, awoken time.Duration
	}{{"well", 0, 0}, {"hung", time.Hour, 0}, {"starved", 950 * time.Millisecond, 50 * time.Millisecond}} {
		timed, cancel := context.WithTimeout(ctx, *length)
		freed := make(chan struct{})
		go func() { n.holdFar(timed, far.stopped, far.awoken); close(freed) }()
		fmt.Printf("far shards %-8s%s\n", far.name, timeInTurn(timed, steps))
		cancel()
		<-freed
		time.Sleep(*settle)
	}
	return nil
}

func raiseAlarm(ctx context.Context, c *client.Client, subregion int) (api.Alarm, error) {
	rule := api.Rule{Name: "any", Subregions: strconv.Itoa(subregion), Threshold: api.Threshold{Above: new(1.0)}}
	if _, err := c.ApplyRules(ctx, []api.Rule{rule}, api.Note{By: "bench"}); err != nil {
		return api.Alarm{}, err
	}
	return backoff.Retry(ctx, func() (api.Alarm, error) {
		list, err := c.Alarms(ctx, subregion)
		if err != nil {
			return api.Alarm{}, err
		}
		if i := slices.IndexFunc(list.Alarms, func(a api.Alarm) bool { return a.Kind == api.Danger }); i >= 0 {
			return list.Alarms[i], nil
		}
		return api.Alarm{}, errors.New("there is no alarm yet")
	}, backoff.WithBackOff(backoff.NewConstantBackOff(time.Second)))
}

// holdFar stops the first two shards' processes and lets them run, in turn, until ctx ends.
func (n *network) holdFar(ctx context.Context, stopped, awoken time.Duration) {
	signal := func(s syscall.Signal, then time.Duration) {
		for _, p := range n.processes[:2*n.config.Replicas] {
			_ = syscall.Kill(p.PID, s) // one that has ended is found by the next reading of its CPU
		}
		select {
		case <-ctx.Done():
		case <-time.After(then):
		}
	}
	for stopped > 0 && ctx.Err() == nil {
		signal(syscall.SIGSTOP, stopped)
		signal(syscall.SIGCONT, awoken)
	}
}

// timeInTurn gives the median and the longest wait of each step, in milliseconds.
func timeInTurn(ctx context.Context, steps map[string]func() error) (result string) {
	names, all := slices.Sorted(maps.Keys(steps)), make([]waits, len(steps))
	for ctx.Err() == nil {
		for i, name := range names {
			began := time.Now()
			err := steps[name]()
			all[i].note(time.Since(began), err)
			time.Sleep(50 * time.Millisecond)
		}
	}
	for i, name := range names {
		if took := slices.Sorted(slices.Values(all[i].took)); len(took) > 0 {
			result += fmt.Sprintf("  %s %.1f; %d ms", name, took[len(took)/2].Seconds()*1000, took[len(took)-1].Milliseconds())
		}
		if failures := all[i].failures; len(failures) > 0 {
			result += fmt.Sprintf("  %s failed %d times: %.80s", name, len(failures), failures[0])
		}
	}
	return result
}
