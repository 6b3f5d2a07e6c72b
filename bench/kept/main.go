// Command kept acknowledges a running network's alarms, one by one and then all at once, and times the actions and their answers.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/levee/api"
	"example.com/levee/client"
)

func main() {
	dir, alarms := flag.String("dir", "levee-data", "the cluster's directory"), flag.Int("alarms", 500, "how many to acknowledge")
	flag.Parse()
	if err := run(context.Background(), *dir, *alarms); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, dir string, alarms int) error {
	c, err := client.Open(dir)
	if err != nil {
		return err
	}
	list, err := c.FindAlarms(ctx, api.AlarmQuery{Page: &api.Page{Limit: alarms}})
	if err != nil {
		return err
	}
	for _, atOnce := range []int{1, alarms} {
		var acking errgroup.Group
		acking.SetLimit(atOnce)
		actions, waits := make([]api.Action, len(list.Alarms)), make([]time.Duration, len(list.Alarms))
		for i, a := range list.Alarms {
			if atOnce == 1 {
				time.Sleep(40 * time.Millisecond) // so that the last one's work is over
			}
			acking.Go(func() error {
				began := time.Now()
				done, err := c.Acknowledge(ctx, a, api.Note{Comment: "patrol sent"})
				if err == nil {
					actions[i], waits[i] = *done, time.Since(began)
				}
				return err
			})
		}
		if err := acking.Wait(); err != nil {
			return err
		}
		time.Sleep(11 * time.Second) // every answer has been taken, or given up
		kept, err := c.Kept(ctx, api.KeptIDs(actions)...)
		if err != nil {
			return err
		}
		var delays []time.Duration
		for i, k := range kept {
			if k.State.HasEntries() {
				delays = append(delays, k.Taken.UTC().Sub(actions[i].At.UTC()))
			}
		}
		fmt.Printf("%d at once: %d confirmed after %s; %d answers taken after %s\n", atOnce, len(waits), spread(waits), len(delays), spread(delays))
	}
	return nil
}

func spread(times []time.Duration) string {
	if slices.Sort(times); len(times) == 0 {
		return "-"
	}
	return fmt.Sprintf("%v (median) to %v", times[len(times)/2].Round(10*time.Microsecond), slices.Max(times).Round(time.Millisecond))
}
