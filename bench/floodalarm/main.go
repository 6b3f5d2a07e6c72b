// Command floodalarm measures the default danger rules: how soon a sudden flood
// raises an alarm, and how often ordinary readings do.
//
//	go run ./bench/floodalarm sim -seeds 5      floods in virtual time, until the alarm opens
//	go run ./bench/floodalarm webhook -seeds 2  floods on real processes, until the webhook is told
//	go run ./bench/floodalarm chance -days 30   days of the storm scenario's values, held against the rules
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"slices"
	"time"
)

type options struct {
	seed                    uint64
	seeds, subregions, days int
	share                   float64
	levee                   string
}

func main() {
	var o options
	flag.Uint64Var(&o.seed, "seed", 1, "the first seed")
	flag.IntVar(&o.seeds, "seeds", 1, "how many seeds to run")
	flag.IntVar(&o.subregions, "subregions", 200, "the size of the network")
	flag.IntVar(&o.days, "days", 1, "for chance: how many days, each with a seed of its own")
	flag.Float64Var(&o.share, "share", 0.33, "the share of a flood's readings above 80 kPa")
	flag.StringVar(&o.levee, "levee", "bin/levee", "for webhook: the program")
	if len(os.Args) < 2 {
		log.Fatal("say what to measure: sim, webhook or chance")
	}
	_ = flag.CommandLine.Parse(os.Args[2:]) // it exits on an error
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	var err error
	switch os.Args[1] {
	case "sim":
		err = floods(ctx, o, inSimulation)
	case "webhook":
		err = floods(ctx, o, throughWebhook)
	case "chance":
		err = byChance(ctx, o)
	default:
		err = fmt.Errorf("cannot measure %q: use sim, webhook or chance", os.Args[1])
	}
	if err != nil {
		log.Print(err)
		defer os.Exit(1)
	}
}

// Each flood is one subregion wide, which is the slowest case: a wider one alarms with its quickest subregion.
const (
	floodEvery = 4
	floodAt    = 75 * time.Second
	runFor     = floodAt + 45*time.Second
	target     = 20 * time.Second
)

// run plays a scenario, and returns how long after its start each subregion was first in a danger alarm.
type run func(ctx context.Context, o options, scenario string) (map[int]time.Duration, error)

func floods(ctx context.Context, o options, play run) error {
	var took []time.Duration
	missed, needless := 0, 0
	for seed := o.seed; seed < o.seed+uint64(o.seeds); seed++ {
		alarmed, err := play(ctx, o, fmt.Sprintf(`
extends: storm
seed: %d
layout: {subregions: %d}
queries: {rate: 0, watch: 0, census: 0}
values: {floods: [{subregions: every %d from 1, at: %v, share: %v}]}`, seed, o.subregions, floodEvery, floodAt, o.share))
		if err != nil {
			return err
		}
		for s := range o.subregions {
			switch at, found := alarmed[s]; {
			case s%floodEvery == 1 && at > floodAt:
				took = append(took, at-floodAt)
			case found:
				needless++
			case s%floodEvery == 1:
				missed++
			}
		}
	}
	if len(took) == 0 {
		return fmt.Errorf("none of %d floods raised an alarm", missed)
	}
	slices.Sort(took)
	inTime, _ := slices.BinarySearch(took, target+1)
	fmt.Printf("%d floods of %.0f%%: %d within %v, %d not within %v, %d needless alarms. Median %.1f s, p95 %.1f s, slowest %.1f s\n",
		len(took)+missed, 100*o.share, inTime, target, missed, runFor-floodAt, needless,
		took[len(took)/2].Seconds(), took[len(took)*95/100].Seconds(), took[len(took)-1].Seconds())
	return nil
}
