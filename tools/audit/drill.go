package main

import (
	"context"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

//go:embed drills
var drillFiles embed.FS

// A drill's file is a scenario, a line "---", and then a line for each step:
// how long to wait, and the arguments of a levee command. Two commands are
// special: "restore" replaces the cluster with the last "backup", and "end" does nothing.
type drill struct {
	name, scenario string
	steps          []step
}

type step struct {
	after   time.Duration
	command []string
}

// readDrills returns the named drills, or all of them.
func readDrills(names []string) (drills []drill, _ error) {
	if len(names) == 0 {
		names, _ = fs.Glob(drillFiles, "drills/*") // the pattern is valid
	}
	for _, name := range names {
		d := drill{name: strings.TrimSuffix(path.Base(name), ".txt")}
		text, err := drillFiles.ReadFile("drills/" + d.name + ".txt")
		if err != nil {
			return nil, err
		}
		var script string
		d.scenario, script, _ = strings.Cut(string(text), "\n---\n")
		for line := range strings.Lines(script) {
			words := strings.Fields(line)
			if len(words) < 2 || words[0] == "#" {
				continue
			}
			after, err := time.ParseDuration(words[0])
			if err != nil {
				return nil, fmt.Errorf("%s: %w", d.name, err)
			}
			d.steps = append(d.steps, step{after, words[1:]})
		}
		drills = append(drills, d)
	}
	return drills, nil
}

// A cluster is one drill's `levee up`. It runs in home/cluster.
type cluster struct {
	program, home string
	up            *exec.Cmd
}

func (c *cluster) dir() string { return filepath.Join(c.home, "cluster") }

// run takes a new cluster through the drill, under load, and leaves the record in home.
func (d *drill) run(ctx context.Context, program, home string) (err error) {
	scenario := filepath.Join(home, "scenario.yaml")
	if err := errors.Join(os.MkdirAll(home, 0o700), os.WriteFile(scenario, []byte(d.scenario), 0o600)); err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(home, recordFile), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	record, c := &recorder{out: json.NewEncoder(file)}, &cluster{program: program, home: home}
	defer func() { err = errors.Join(err, c.stop(), record.err, file.Close()) }()
	if err := c.start(ctx, scenario); err != nil {
		return err
	}
	p, err := readPlan(c.dir())
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	load.Go(func() { (&clients{dir: c.dir(), plan: p, record: record}).run(ctx) })
	for _, s := range d.steps {
		if !sleep(ctx, s.after) {
			return ctx.Err()
		}
		sent := time.Now()
		failure := c.do(ctx, s.command)
		record.add(entry{Sent: sent, Command: s.command}, failure)
		err = errors.Join(err, failure)
	}
	return err
}

// start returns once the cluster is ready.
func (c *cluster) start(ctx context.Context, scenario ...string) error {
	log, err := os.OpenFile(filepath.Join(c.home, "up.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	up := exec.Command(c.program, append([]string{"up", "--record", "--listen", "127.0.0.1:0", "--dir", c.dir()}, scenario...)...)
	up.Stdout, up.Stderr = log, log
	if err := up.Start(); err != nil {
		return err
	}
	c.up = up
	for began := time.Now(); time.Since(began) < 2*time.Minute && sleep(ctx, 100*time.Millisecond); {
		if _, err := readAccess(c.dir()); err == nil {
			return nil
		}
	}
	return fmt.Errorf("the cluster did not start: see %s", log.Name())
}

func (c *cluster) stop() error {
	up := c.up
	if up == nil {
		return nil
	}
	c.up = nil
	return errors.Join(up.Process.Signal(syscall.SIGTERM), up.Wait())
}

func (c *cluster) do(ctx context.Context, command []string) error {
	backup := filepath.Join(c.home, "backup")
	switch command[0] {
	case "end":
		return nil
	case "backup":
		return c.levee(ctx, "backup", backup)
	case "restore":
		if err := errors.Join(c.stop(), os.Rename(c.dir(), filepath.Join(c.home, "lost")), c.levee(ctx, "restore", backup)); err != nil {
			return err
		}
		return c.start(ctx)
	}
	return c.levee(ctx, command...)
}

func (c *cluster) levee(ctx context.Context, args ...string) error {
	if out, err := exec.CommandContext(ctx, c.program, slices.Concat(args, []string{"--dir", c.dir()})...).CombinedOutput(); err != nil {
		return fmt.Errorf("levee %s: %w: %s", strings.Join(args, " "), err, out)
	}
	return nil
}

// sleep reports whether it was allowed to finish.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
