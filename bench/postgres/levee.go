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
	"syscall"
	"time"

	gojson "github.com/goccy/go-json"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/run/cluster"
	"example.com/levee/internal/world/scenario"
)

const leveeName = "Levee"

type levee struct {
	client     *client.Client
	info       *deploy.Info
	subregions int
	// nodes is the processes that are measured. field is the rest: the simulated sensors and radio, unless -alone is given.
	nodes, field []int
	stop         func()
}

func (l *levee) name() string     { return leveeName }
func (l *levee) processes() []int { return l.nodes }

func openLevee(ctx context.Context, o options, scratch string) (l *levee, err error) {
	l = &levee{stop: func() {}}
	if o.dir == "" {
		o.dir = filepath.Join(scratch, "levee-data")
		if err := l.start(ctx, o, scratch); err != nil {
			return nil, err
		}
	}
	if err := l.connect(ctx, o); err != nil {
		l.stop()
		return nil, err
	}
	return l, nil
}

func (l *levee) start(ctx context.Context, o options, scratch string) error {
	if o.levee == "" {
		o.levee = filepath.Join(scratch, "levee")
		if out, err := exec.CommandContext(ctx, "go", "build", "-o", o.levee, "example.com/levee/cmd/levee").CombinedOutput(); err != nil {
			return fmt.Errorf("building levee: %w\n%s", err, out)
		}
	}
	sc, err := scenario.Load("calm", scenario.Overrides{Subregions: o.subregions, Set: o.settings})
	if err != nil {
		return err
	}
	log.Print("filling the storage nodes with a window of readings")
	sc.Past = scenario.Past{For: o.window * 3 / 2, Originals: o.window * 3 / 2}
	if _, err := cluster.Create(o.dir, sc, cluster.WithPast(ctx, sc, func(message string) { log.Print(message) })); err != nil {
		return err
	}
	up := exec.CommandContext(context.WithoutCancel(ctx), o.levee, "up", "--dir", o.dir, "--listen", "127.0.0.1:0")
	up.Stderr = os.Stderr
	var ended <-chan struct{}
	l.stop, ended, err = background(up, syscall.SIGTERM)
	if err != nil {
		return err
	}
	err = await(ctx, "levee up", ended, func() error {
		_, err := deploy.ReadInfo(o.dir)
		return err
	})
	if err != nil {
		l.stop()
		return err
	}
	return nil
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

func (l *levee) connect(ctx context.Context, o options) error {
	info, err := deploy.ReadInfo(o.dir)
	if err != nil {
		return err
	}
	for _, p := range info.Processes {
		if p.Role == message.Control && p.Index == 0 || !o.alone && (p.Role == message.Storage || p.Role == message.Control) {
			l.nodes = append(l.nodes, p.PID)
		} else {
			l.field = append(l.field, p.PID)
		}
	}
	l.info, l.subregions = info, info.Subregions
	// With only control 0 to ask, a refusal counts as one.
	l.client, err = client.New(client.Config{Servers: info.Control[:1], Token: info.Token})
	if err != nil {
		return err
	}
	log.Print("waiting until every node is up and has a full window of readings")
	return await(ctx, "levee up", nil, func() error {
		status, err := l.client.Status(ctx)
		if err == nil && (status.Watermark-status.Start < millis(o.window) || slices.ContainsFunc(status.Nodes, func(n api.Node) bool { return n.State != api.StateUp })) {
			err = errors.New("not yet")
		}
		return err
	})
}

// snapshot copies the readings of both kinds, for a window and a half before the watermark.
func (l *levee) snapshot(ctx context.Context, window time.Duration) (*snapshot, error) {
	status, err := l.client.Status(ctx)
	if err != nil {
		return nil, err
	}
	s := &snapshot{window: window, end: status.Watermark, rows: map[string][][]api.Reading{}, highestFirst: map[string][][]api.Reading{}}
	for _, kind := range []string{"pressure", "moisture"} {
		for n := range l.subregions {
			a, err := l.client.Query(ctx, api.Query{Kind: kind, Subregions: api.Span(n, n), From: s.end - millis(window*3/2), To: s.end})
			if err != nil {
				return nil, err
			}
			s.add(kind, a.Readings)
		}
	}
	s.floodAbove = s.above(0.3)
	return s, nil
}

// ask sends the query as an engineer would, with a window that ends now.
func (l *levee) ask(ctx context.Context, q api.Query, format string, _ *snapshot, a *api.Answer) (finish func() error, err error) {
	reply, err := l.client.Export(ctx, q, format)
	return func() error {
		if err := decode(reply, format, a); err != nil {
			return err
		}
		if len(a.Subregions) != len(q.Subregions) {
			return errors.New("the answer lacks a subregion")
		}
		return nil
	}, err
}

// decode reads JSON with a quicker library than the client's, or the benchmark would measure its own decoding.
func decode(reply *client.Reply, format string, a *api.Answer) error {
	if format != "json" {
		return reply.Answer(a)
	}
	return gojson.Unmarshal(reply.Body, a)
}

func millis(d time.Duration) api.Time { return api.Time(d / time.Millisecond) }
