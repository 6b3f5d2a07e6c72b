//go:build linux

// Link measures what storage nodes behind a carrier's NAT send and receive, by the
// kernel's counters, and how soon they are available after a change of address.
// It needs root, iproute2 and nftables.
//
//	go run ./bench/link -scenario storm -subregions 20 -set backhaul=cellular -rate 30
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"
	"text/tabwriter"
	"time"

	"example.com/levee/internal/lab/carrier"
)

type options struct {
	levee, scenario      string
	subregions, replicas int
	settings             []string
	rate                 float64
	warmUp, measure      time.Duration
	changes              int
}

func main() {
	var o options
	flag.StringVar(&o.levee, "levee", "", "the levee binary (default: build it)")
	flag.StringVar(&o.scenario, "scenario", "storm", "the scenario")
	flag.IntVar(&o.subregions, "subregions", 20, "subregions, each with a storage machine")
	flag.IntVar(&o.replicas, "replicas", 2, "replicas of the control center")
	flag.Func("set", "a scenario setting, as KEY=VALUE; repeatable", func(s string) error {
		o.settings = append(o.settings, "--set", s)
		return nil
	})
	flag.Float64Var(&o.rate, "rate", 30, "queries a second, or 0; 30 among 20 subregions is as 300 among 200")
	flag.DurationVar(&o.warmUp, "warm-up", 30*time.Second, "how long to run before counting")
	flag.DurationVar(&o.measure, "for", 2*time.Minute, "how long to count")
	flag.IntVar(&o.changes, "changes", 3, "how often to change every address afterwards")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, o)
	if stop(); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, o options) error {
	if err := carrier.Check(); err != nil {
		return err
	}
	s := &site{options: o}
	defer s.close()
	if err := s.start(ctx); err != nil {
		return err
	}
	if err := pause(ctx, o.warmUp); err != nil {
		return err
	}
	before, err := s.sample()
	if err != nil {
		return err
	}
	if o.rate > 0 {
		err = s.run(os.Stdout, "load", "--for", o.measure.String(), "--rate", fmt.Sprint(o.rate))
	} else {
		err = pause(ctx, o.measure)
	}
	after, failure := s.sample()
	if err = errors.Join(err, failure); err != nil {
		return err
	}
	if err := report(before, after); err != nil {
		return err
	}
	for range o.changes {
		if err := s.changeAddresses(ctx); err != nil {
			return err
		}
	}
	return nil
}

func pause(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err()
}

// sample is every storage machine's counters at one time.
type sample struct {
	at    time.Time
	nodes []carrier.Traffic
}

func (s *site) sample() (sample, error) {
	taken := sample{at: time.Now()}
	for _, m := range s.network.Nodes {
		t, err := m.Traffic()
		if err != nil {
			return taken, err
		}
		taken.nodes = append(taken.nodes, t)
	}
	return taken, nil
}

func report(before, after sample) error {
	seconds := after.at.Sub(before.at).Seconds()
	daily := func(bytes int64) float64 { return float64(bytes) / seconds * 86400 / 1e6 }
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\nstorage\tMB a day\tsent\treceived\tpackets a second sent\treceived\tcalls\t")
	for i, b := range before.nodes {
		a := after.nodes[i]
		sent, received := daily(a.Sent.Bytes-b.Sent.Bytes), daily(a.Received.Bytes-b.Received.Bytes)
		fmt.Fprintf(table, "%d\t%.0f\t%.0f\t%.0f\t%.1f\t%.1f\t%d\t\n", i, sent+received, sent, received,
			float64(a.Sent.Packets-b.Sent.Packets)/seconds, float64(a.Received.Packets-b.Received.Packets)/seconds, a.Calls-b.Calls)
	}
	return table.Flush()
}

// changeAddresses reports how long it is until no part of an answer is unavailable.
func (s *site) changeAddresses(ctx context.Context) error {
	const settle = 15 * time.Second
	before, err := s.sample()
	if err != nil {
		return err
	}
	began := time.Now()
	if err := s.network.ChangeAddresses(); err != nil {
		return err
	}
	// A session that is given up would show only some seconds later.
	took, err := s.awaitAvailable(ctx, began, settle)
	after, failure := s.sample()
	if err = errors.Join(err, failure); err != nil {
		return err
	}
	var calls int64
	for i, b := range before.nodes {
		calls += after.nodes[i].Calls - b.Calls
	}
	fmt.Printf("After a change of address, all were available from %.1f s on, and made %d calls.\n", took.Seconds(), calls)
	return nil
}
