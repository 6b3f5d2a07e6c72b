//go:build linux

// Command postgres compares Levee's verified queries with PostgreSQL's plain
// ones, on the same readings and the same cores, checking every answer. It
// tries three indexes, and compares with the best. It also times the duty
// engineer's queries while a crowd overloads Levee.
//
//	go run ./bench/postgres -postgres /usr/lib/postgresql/18/bin
//
// It starts the full calm network with a quarter of an hour already in its logs,
// or uses the cluster that -dir names. Levee keeps taking readings throughout;
// PostgreSQL has a still copy, and the cores to itself.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"

	"example.com/levee/api"
)

type options struct {
	dir, levee, postgres, cores, workloads string
	subregions, rounds                     int
	window, each                           time.Duration
	clients                                []int
	settings                               []string
	alone                                  bool
}

func main() {
	var o options
	flag.StringVar(&o.postgres, "postgres", "", "PostgreSQL's bin `directory`; without it only Levee is measured")
	flag.StringVar(&o.dir, "dir", "", "use the running cluster in this `directory`")
	flag.StringVar(&o.levee, "levee", "", "the levee `binary` to start (default: build this checkout's)")
	flag.IntVar(&o.subregions, "subregions", 200, "the size of the network to start")
	flag.Func("set", "a scenario `KEY=VALUE` for the network to start; repeatable", func(s string) error {
		o.settings = append(o.settings, s)
		return nil
	})
	flag.StringVar(&o.cores, "cores", "0-3", "the `cores` that each system gets in turn; clients and sensors get the rest")
	// This takes the example query from 0.9 times PostgreSQL's rate to 1.5. It is off because the
	// plain comparison charges Levee for all its processes. Turn it on to size a control machine.
	// See journal/query-figures.md.
	flag.BoolVar(&o.alone, "alone", false, "give the cores to the control process that is asked, with storage elsewhere as on a levee, and count only its CPU")
	flag.StringVar(&o.workloads, "workloads", workloadNames(), "which to run")
	flag.Func("clients", "the `numbers` of clients to try, such as 8,64 (default: each workload's own)", func(s string) (err error) {
		o.clients, err = api.ParseSubregions(s) // the same notation
		return err
	})
	flag.DurationVar(&o.window, "window", 10*time.Minute, "the example query's window")
	flag.DurationVar(&o.each, "each", 5*time.Second, "how long each measurement lasts")
	flag.IntVar(&o.rounds, "rounds", 3, "how many times to measure each system, alternately")
	flag.Parse()
	log.SetFlags(log.Ltime)

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, o)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, o options) (err error) {
	chosen, err := chooseWorkloads(strings.Split(o.workloads, ","))
	if err != nil {
		return err
	}
	cores, err := splitCores(o.cores)
	if err != nil {
		return err
	}
	debug.SetGCPercent(400) // the clients make much garbage, and must not be the limit
	scratch, err := os.MkdirTemp("", "levee-postgres-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(scratch)) }()

	b := bench{options: o, cores: cores}
	if o.postgres != "" {
		b.database, err = startPostgres(ctx, o.postgres, scratch)
		if err != nil {
			return err
		}
		defer b.database.stop()
	}
	b.network, err = openLevee(ctx, o, scratch)
	if err != nil {
		return err
	}
	defer b.network.stop()
	defer func() { err = errors.Join(err, pin(b.everyone(), cores.all)) }()

	for round := range o.rounds {
		for _, w := range chosen {
			if err := b.run(ctx, w, uint64(round)); err != nil {
				return fmt.Errorf("%s: %w", w.name, err)
			}
		}
	}
	fmt.Println(o.comparison())
	return b.results.print(os.Stdout)
}

// comparison says what had the measured cores.
func (o options) comparison() string {
	if o.alone {
		return fmt.Sprintf("Storage elsewhere: one control process had cores %s. The storage nodes and the other replicas had others, and are not counted.", o.cores)
	}
	return fmt.Sprintf("Storage on the same cores: every storage and control process had cores %s.", o.cores)
}

type bench struct {
	options options
	cores   coreSets
	network *levee
	// database is nil if only Levee is measured.
	database *postgres
	results  report
}

// everyone returns the processes that never rest.
func (b *bench) everyone() []int {
	return slices.Concat(b.network.field, b.network.processes(), []int{os.Getpid()})
}

// run measures each system in turn, on a new copy of the readings.
func (b *bench) run(ctx context.Context, w workload, seed uint64) error {
	data, err := b.network.snapshot(ctx, b.options.window)
	if err != nil {
		return err
	}
	systems := []system{b.network}
	if b.database != nil && w.crowd == nil {
		if err := b.database.load(ctx, data); err != nil {
			return err
		}
		systems = append(systems, b.database.systems(w.shape, data)...)
	}
	counts := w.clients
	if w.rate > 0 {
		counts = []int{0}
	} else if b.options.clients != nil {
		counts = b.options.clients
	}
	for _, s := range systems {
		if err := errors.Join(pin(b.everyone(), b.cores.rest), pin(s.processes(), b.cores.measured)); err != nil {
			return err
		}
		time.Sleep(time.Second) // until Go's runtime has noticed its cores
		for _, clients := range counts {
			disperse := b.network.gather(ctx, w.crowd, data)
			r := (&trial{system: s, workload: w, data: data, seed: seed, clients: clients, spare: b.cores.rest.Count()}).measure(ctx, b.options.each)
			r.notes, err = disperse()
			if err != nil {
				r.failures, r.firstFailure = r.failures+1, cmp.Or(r.firstFailure, err)
			}
			log.Print(r)
			b.results = append(b.results, r)
		}
	}
	return ctx.Err()
}
