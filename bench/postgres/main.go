//go:build linux

// Command postgres compares Levee's verified queries with PostgreSQL's plain ones, on the same
// readings and the same cores, checking every answer. It also measures the roofline, a server
// that only probes, and times the duty engineer's queries while a crowd overloads Levee.
//
//	go run ./bench/postgres -postgres /usr/lib/postgresql/18/bin
//
// It starts the networks that the workloads need, each of full size with a quarter of an hour
// already in its logs. Levee keeps taking readings throughout. PostgreSQL has a still copy, the
// best of six indexes, and the cores to itself.
//
// Starting a network takes two minutes. To measure one cell in seconds, keep one running:
//
//	go run ./bench/postgres -up -dir /tmp/bench -workloads gaps &
//	go run ./bench/postgres -dir /tmp/bench -workloads gaps -rounds 1
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"example.com/levee/api"
)

type options struct {
	dir, levee, postgres, cores, clientCores, storage, workloads string
	subregions, rounds                                           int
	seed                                                         uint64
	window, each                                                 time.Duration
	clients                                                      []int
	settings                                                     []string
	up, roofline, account                                        bool
}

// Where storage runs: on other cores, as on a levee, or on the measured ones with both replicas.
const elsewhere, same = "elsewhere", "same"

func main() {
	if playRooflinePart() {
		return
	}
	var o options
	flag.StringVar(&o.postgres, "postgres", "", "PostgreSQL's bin `directory`; without it only Levee is measured")
	flag.StringVar(&o.dir, "dir", "", "use the running cluster in this `directory` for every workload")
	flag.BoolVar(&o.up, "up", false, "measure nothing: run the first workload's network in -dir until interrupted")
	flag.StringVar(&o.levee, "levee", "", "the levee `binary` to start (default: build this checkout's)")
	flag.IntVar(&o.subregions, "subregions", 200, "the size of the network to start")
	flag.Func("set", "a scenario `KEY=VALUE` for the network to start; repeatable", func(s string) error {
		o.settings = append(o.settings, s)
		return nil
	})
	flag.StringVar(&o.cores, "cores", "0-3", "the `cores` that each system gets in turn")
	flag.StringVar(&o.clientCores, "client-cores", "", "the `cores` of the clients and their checks; the network gets the rest (default: half of those left)")
	flag.StringVar(&o.storage, "storage", elsewhere, "where the storage nodes and the other replica run: elsewhere, same (on the measured cores), or both with a comma")
	flag.BoolVar(&o.roofline, "roofline", true, "also measure a server that only probes, in the workloads example, varied, tls and gaps")
	flag.BoolVar(&o.account, "account", false, "also profile Levee and the roofline behind net/http, and say where an answer's time goes")
	flag.StringVar(&o.workloads, "workloads", workloadNames(), "which to run; example:8:1024 gives one its numbers of clients")
	flag.Func("clients", "the `numbers` of clients to try, such as 8,64 (default: each workload's own)", func(s string) (err error) {
		o.clients, err = api.ParseSubregions(s) // the same notation
		return err
	})
	flag.DurationVar(&o.window, "window", 10*time.Minute, "the example query's window")
	flag.DurationVar(&o.each, "each", 2*time.Second, "how long each measurement lasts")
	flag.IntVar(&o.rounds, "rounds", 3, "how many times to measure each system, alternately")
	flag.Uint64Var(&o.seed, "seed", 0, "the seed of the queries (default: a fresh one)")
	flag.Parse()
	o.seed = cmp.Or(o.seed, rand.Uint64N(1e6))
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
	b := bench{options: o, placements: strings.Split(o.storage, ",")}
	if slices.ContainsFunc(b.placements, func(p string) bool { return p != elsewhere && p != same }) {
		return fmt.Errorf("-storage %s: use %s, %s or both", o.storage, elsewhere, same)
	}
	debug.SetGCPercent(800) // the clients make much garbage, and must not be the limit
	scratch, err := os.MkdirTemp("", "levee-postgres-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(scratch)) }()
	if o.up {
		return keepNetwork(ctx, o, chosen[0].condition, scratch)
	}
	if b.cores, err = splitCores(o.cores, o.clientCores); err != nil {
		return err
	}
	if o.postgres != "" {
		b.database, err = startPostgres(ctx, o.postgres, scratch)
		if err != nil {
			return err
		}
		defer b.database.stop()
	}
	b.networks, err = openNetworks(ctx, o, chosen, scratch)
	defer b.networks.stop()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, pin(b.networks.processes(), b.cores.all)) }()

	var failed error
	for i, w := range chosen {
		if err := b.run(ctx, w); err != nil {
			failed = errors.Join(failed, fmt.Errorf("%s: %w", w.name, err))
		}
		if !slices.ContainsFunc(chosen[i+1:], func(later workload) bool { return later.condition == w.condition }) {
			b.networks[w.condition].stop()
		}
	}
	fmt.Printf("Cores %s, seed %d\n", o.cores, o.seed)
	return errors.Join(b.results.print(os.Stdout), b.accounts.print(os.Stdout), failed)
}

type bench struct {
	options    options
	placements []string
	cores      coreSets
	networks   networks
	// database is nil if only Levee is measured.
	database *postgres
	results  report
	accounts accounts
}

// run measures each of a workload's cells, on a new copy of the readings.
func (b *bench) run(ctx context.Context, w workload) error {
	ours, err := b.networks[w.condition].choose(ctx, w.follower)
	if err != nil {
		return err
	}
	defer ours.client.Close()
	data, err := ours.snapshot(ctx, b.options.window, w.condition)
	if err != nil {
		return err
	}
	if w.rate > 0 {
		w.clients = []int{0}
	} else if b.options.clients != nil {
		w.clients = b.options.clients
	}
	if w.replicas {
		return b.compareReplicas(ctx, ours, w, data)
	}
	if w.singly {
		return b.timeSingles(ctx, ours, w, data)
	}
	systems, servers := []system{ours}, []profiled{ours}
	if b.database != nil && w.crowd == nil {
		if err := b.database.load(ctx, data); err != nil {
			return err
		}
		best, err := b.bestOf(ctx, b.database.systems(w, data), w, data)
		if err != nil {
			return err
		}
		systems = append(systems, best)
	}
	if w.roofline && b.options.roofline {
		roof, behindLibrary, err := startRoofline(ctx, ours, w, data)
		if err != nil {
			return err
		}
		defer roof.stop()
		systems, servers = append(systems, roof, behindLibrary), append(servers, behindLibrary)
	}
	for _, storage := range b.placements {
		for round := range uint64(b.options.rounds) {
			for _, s := range systems {
				if err := b.place(s, storage); err != nil {
					return err
				}
				for _, clients := range w.clients {
					b.measure(ctx, ours, &trial{system: s, workload: w, cell: cell{w.name, storage, clients}, data: data, seed: b.options.seed + round})
				}
			}
			slices.Reverse(systems)
		}
		for i := 0; b.options.account && i < len(w.clients); i++ {
			for _, s := range servers {
				err = errors.Join(err, b.takeAccount(ctx, ours, s, &trial{system: s, workload: w, cell: cell{w.name, storage, w.clients[i]}, data: data, seed: b.options.seed}))
			}
		}
	}
	return errors.Join(err, ctx.Err())
}

// place gives a system the measured cores, and takes them from every other.
func (b *bench) place(s system, storage string) error {
	err := errors.Join(pin([]int{os.Getpid()}, b.cores.clients), pin(append(b.networks.processes(), s.processes(same)...), b.cores.network),
		pin(s.processes(storage), b.cores.measured))
	if _, isPostgres := s.(indexed); !isPostgres {
		time.Sleep(time.Second) // until Go's runtime has noticed its cores
	}
	return err
}

// bestOf returns the index with which PostgreSQL answers most, in one trial of each.
func (b *bench) bestOf(ctx context.Context, candidates []system, w workload, data *snapshot) (best system, _ error) {
	most := -1.0
	w.rate = 0
	for _, s := range candidates {
		if err := b.place(s, elsewhere); err != nil {
			return nil, err
		}
		t := trial{system: s, workload: w, cell: cell{w.name, elsewhere, connections}, data: data, seed: b.options.seed}
		r := t.measure(ctx, b.options.each)
		if log.Print("choosing an index: ", r); r.perSecond > most {
			best, most = s, r.perSecond
		}
	}
	return best, nil
}

// try also says how busy the cores were that are not measured.
func (b *bench) try(ctx context.Context, t *trial) result {
	measured := t.system.processes(t.storage)
	t.others = slices.DeleteFunc(b.networks.processes(), func(pid int) bool { return slices.Contains(measured, pid) })
	r := t.measure(ctx, b.options.each)
	r.clientLoad, r.networkLoad = r.clientLoad/float64(b.cores.clients.Count()), r.networkLoad/float64(b.cores.network.Count())
	return r
}

func (b *bench) measure(ctx context.Context, ours *levee, t *trial) {
	disperse := ours.gather(ctx, t.workload.crowd, t.data)
	r := b.try(ctx, t)
	notes, err := disperse()
	if err != nil {
		r.failures, r.firstFailure = r.failures+1, cmp.Or(r.firstFailure, err)
	}
	r.notes = notes
	if t.system == ours {
		r.leads = strconv.Itoa(ours.leads(ctx))
	}
	log.Print(r)
	b.results = append(b.results, r)
}
