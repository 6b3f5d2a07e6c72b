//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"example.com/levee/internal/lab/carrier"
)

// site is a running network of levee processes on a carrier.
type site struct {
	options
	scratch string
	network *carrier.Network
	ups     []*exec.Cmd
}

func (s *site) dir() string { return filepath.Join(s.scratch, "levee-data") }

func (s *site) start(ctx context.Context) (err error) {
	if s.scratch, err = os.MkdirTemp("", "levee-link"); err != nil {
		return err
	}
	if s.levee == "" {
		s.levee = filepath.Join(s.scratch, "levee")
		if out, err := exec.CommandContext(ctx, "go", "build", "-o", s.levee, "example.com/levee/cmd/levee").CombinedOutput(); err != nil {
			return fmt.Errorf("building levee: %w\n%s", err, out)
		}
	}
	if s.network, err = carrier.Build(s.subregions); err != nil {
		return err
	}
	text, machines := s.network.Hosts(s.replicas)
	hosts := filepath.Join(s.scratch, "hosts")
	if err := os.WriteFile(hosts, []byte(text), 0o600); err != nil {
		return err
	}
	plan := []string{"init", s.scenario, "--hosts", hosts, "--start-in", "10s", "--subregions", fmt.Sprint(s.subregions), "--set", fmt.Sprint("deployment.replicas=", s.replicas)}
	if err := s.run(io.Discard, append(plan, s.settings...)...); err != nil {
		return err
	}
	for name, m := range machines {
		up := m.Command(s.levee, "up", "--host", name, "--dir", s.dir())
		up.Stderr = os.Stderr
		if err := up.Start(); err != nil {
			return err
		}
		s.ups = append(s.ups, up)
	}
	_, err = s.awaitAvailable(ctx, time.Now(), 0)
	return err
}

// run gives a command at the control site.
func (s *site) run(out io.Writer, args ...string) error {
	cmd := s.network.Site.Command(s.levee, append(args, "--dir", s.dir())...)
	cmd.Stdout, cmd.Stderr = out, os.Stderr
	if err := cmd.Run(); err != nil {
		return fmt.Errorf("levee %s: %w", args[0], err)
	}
	return nil
}

// awaitAvailable asks about every subregion until a run of answers has lasted
// for settle with none unavailable. It returns how long after began the first of those came.
func (s *site) awaitAvailable(ctx context.Context, began time.Time, settle time.Duration) (time.Duration, error) {
	const patience = 2 * time.Minute
	var first time.Time
	for time.Since(began) < patience {
		if !s.available() {
			first = time.Time{}
		} else if first.IsZero() {
			first = time.Now()
		}
		if !first.IsZero() && time.Since(first) >= settle {
			return first.Sub(began), nil
		}
		if err := pause(ctx, 200*time.Millisecond); err != nil {
			return 0, err
		}
	}
	return 0, errors.New("some subregions stay unavailable")
}

func (s *site) available() bool {
	const complete, gapsExplained, suspect = 0, 3, 4
	query := s.network.Site.Command(s.levee, "query", "pressure > 80", "--last", "1m", "--dir", s.dir())
	_ = query.Run() // its exit status is the label
	status := query.ProcessState.ExitCode()
	return status == complete || status == gapsExplained || status == suspect
}

func (s *site) close() {
	for _, up := range s.ups {
		_ = up.Process.Signal(syscall.SIGTERM)
	}
	for _, up := range s.ups {
		_ = up.Wait()
	}
	if s.network != nil {
		s.network.Close()
	}
	_ = os.RemoveAll(s.scratch)
}
