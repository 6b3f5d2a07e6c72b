//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/levee/api"
	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/run/cluster"
	"example.com/levee/internal/world/attack"
	"example.com/levee/internal/world/field"
	"example.com/levee/internal/world/scenario"
)

// condition is what has been done to a network.
type condition string

const (
	calm condition = "calm"
	// encrypted serves its API with TLS.
	encrypted condition = "encrypted"
	// thinned has lost deadShare of every subregion's sensors, which gives the example answer about 200 gaps.
	thinned condition = "thinned"
	// stricken has a dead storage node, and another that hides readings.
	stricken condition = "stricken"
	// flooded has had 95% of its pressures above 80 kPa since it began, which gives the example answer 30,000 rows.
	flooded condition = "flooded"

	deadShare = 0.09
)

func deadNode(subregions int) int  { return subregions / 4 }
func lyingNode(subregions int) int { return subregions * 3 / 4 }

// network is a running cluster.
type network struct {
	dir  string
	stop func()
	// settledAt is when its condition will show in full.
	settledAt time.Time
}

type networks map[condition]*network

// openNetworks starts them all at once, since most of a start is waiting. The caller stops them, even after an error.
func openNetworks(ctx context.Context, o options, chosen []workload, scratch string) (networks, error) {
	all := networks{}
	starting, startCtx := errgroup.WithContext(ctx)
	for _, w := range chosen {
		if all[w.condition] != nil {
			continue
		}
		n := &network{dir: o.dir, stop: func() {}}
		if all[w.condition] = n; o.dir == "" {
			n.dir = filepath.Join(scratch, string(w.condition))
			starting.Go(func() error { return n.start(startCtx, o, w.condition, scratch) })
		}
	}
	return all, starting.Wait()
}

func keepNetwork(ctx context.Context, o options, c condition, scratch string) error {
	if o.dir == "" {
		return errors.New("-up needs a new directory: name one with -dir")
	}
	n := &network{dir: o.dir, stop: func() {}}
	defer func() { n.stop() }()
	if err := n.start(ctx, o, c, scratch); err != nil {
		return err
	}
	sleep(ctx, time.Until(n.settledAt))
	log.Printf("ready: measure with -dir %s", o.dir)
	<-ctx.Done()
	return nil
}

func (all networks) stop() {
	var stopping sync.WaitGroup
	for _, n := range all {
		stopping.Go(n.stop)
	}
	stopping.Wait()
}

func (all networks) processes() (pids []int) {
	for _, n := range all {
		pids = append(pids, n.processes(func(deploy.ProcessInfo) bool { return true })...)
	}
	return pids
}

// processes returns none once the network has stopped.
func (n *network) processes(wanted func(deploy.ProcessInfo) bool) (pids []int) {
	if info, err := deploy.ReadInfo(n.dir); err == nil {
		for _, p := range info.Processes {
			if p.PID != 0 && wanted(p) {
				pids = append(pids, p.PID)
			}
		}
	}
	return pids
}

func (n *network) start(ctx context.Context, o options, c condition, scratch string) (err error) {
	if o.levee == "" {
		o.levee = filepath.Join(scratch, "levee-"+string(c))
		if out, err := exec.CommandContext(ctx, "go", "build", "-o", o.levee, "example.com/levee/cmd/levee").CombinedOutput(); err != nil {
			return fmt.Errorf("building levee: %w\n%s", err, out)
		}
	}
	log.Printf("%s: filling the storage nodes with a window of readings", c)
	if err := n.fill(ctx, o, c); err != nil {
		return err
	}
	up := exec.CommandContext(context.WithoutCancel(ctx), o.levee, "up", "--dir", n.dir, "--listen", "127.0.0.1:0")
	up.Stderr = os.Stderr
	if c == encrypted {
		up.Args = append(up.Args, "--tls-cert", filepath.Join(n.dir, certificateFile), "--tls-key", filepath.Join(n.dir, keyFile))
		if err := writeCertificate(n.dir); err != nil {
			return err
		}
	}
	stop, ended, err := background(up, syscall.SIGTERM)
	if err != nil {
		return err
	}
	n.stop = stop
	if err := await(ctx, "levee up", ended, func() error { return n.allUp(ctx) }); err != nil {
		return err
	}
	err = n.strike(ctx, c, o.subregions)
	n.settledAt = time.Now().Add(50 * time.Second) // a period, in which the sensors also find their routes, and the lag
	return err
}

func (n *network) fill(ctx context.Context, o options, c condition) error {
	sc, err := scenario.Load("calm", scenario.Overrides{Subregions: o.subregions, Set: o.settings})
	if err != nil {
		return err
	}
	sc.Past = scenario.CalmPast(o.window * 3 / 2)
	sc.Past.Originals = sc.Past.For
	if c == flooded {
		const spreadsAbove = 1.645 // which leaves 5% below
		sc.Values.Pressure.Mean = 80 + spreadsAbove*sc.Values.Pressure.Spread
	}
	if c == stricken {
		sc.Attackers = []scenario.Attacker{{Config: attack.Config{Kind: attack.Hide}, Subregions: field.ListOf(lyingNode(o.subregions))}}
	}
	_, err = cluster.Create(n.dir, sc, cluster.WithPast(ctx, sc, func(string) {}))
	return err
}

func (n *network) allUp(ctx context.Context) error {
	for replica := range 2 {
		l, err := n.connect(ctx, replica)
		if err != nil {
			return err
		}
		status, err := l.client.Status(ctx)
		if l.client.Close(); err != nil {
			return err
		}
		if slices.ContainsFunc(status.Nodes, func(n api.Node) bool { return n.State != api.StateUp }) {
			return errors.New("a storage node is not up")
		}
	}
	return nil
}

// strike causes the condition's faults.
func (n *network) strike(ctx context.Context, c condition, subregions int) (err error) {
	inject := func(what scenario.Action, role scenario.Role, index int, share float64) {
		err = errors.Join(err, cluster.Inject(ctx, n.dir, scenario.Fault{What: what, Who: scenario.Target{Role: role, Index: index}, Share: share}))
	}
	switch c {
	case thinned:
		for s := range subregions {
			inject(scenario.Kill, scenario.Subregion, s, deadShare)
		}
	case stricken:
		inject(scenario.Kill, scenario.Storage, deadNode(subregions), 0)
	}
	return err
}

const authorityFile, certificateFile, keyFile = "bench-ca.pem", "bench-cert.pem", "bench-key.pem"

// writeCertificate makes one for loopback, of the kind that a network issues to itself.
func writeCertificate(dir string) error {
	ca, err := transport.NewCA()
	if err != nil {
		return err
	}
	id, err := ca.IssueServer("127.0.0.1")
	for name, text := range map[string]string{authorityFile: id.CA, certificateFile: id.Certificate, keyFile: id.Key} {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	return err
}

// background starts a program, which gets the signal on stop or if this one dies.
func background(cmd *exec.Cmd, signal syscall.Signal) (stop func(), ended <-chan struct{}, err error) {
	if cmd.SysProcAttr == nil {
		cmd.SysProcAttr = new(syscall.SysProcAttr)
	}
	cmd.SysProcAttr.Pdeathsig = signal
	if err := cmd.Start(); err != nil {
		return nil, nil, err
	}
	done := make(chan struct{})
	go func() {
		_ = cmd.Wait()
		close(done)
	}()
	return func() {
		_ = cmd.Process.Signal(signal)
		<-done
	}, done, nil
}

// await polls until a program that is starting is ready.
func await(ctx context.Context, name string, ended <-chan struct{}, ready func() error) error {
	for {
		err := ready()
		if err == nil {
			return nil
		}
		select {
		case <-ended:
			return fmt.Errorf("%s ended before it was ready: %w", name, err)
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(200 * time.Millisecond):
		}
	}
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
