package main

import (
	"context"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

//go:embed drills
var drillFiles embed.FS

// A drill's file is a scenario, a line "---", and then a line for each step:
// how long to wait, and the arguments of a levee command or one of these:
//
//	up                       starts the cluster on one machine
//	machines NAME=ROLES...   starts it on these, or moves it to them
//	lose NAME                kills a machine
//	backup, restore          saves the cluster, and later replaces it with that
//	guest                    adds a token of that name, which a client then tries each second
//	acknowledge COMMENT      acknowledges the first open alarm
//	thief                    adds an operator's token of that name
//	thief CONTROL SENSOR     retires a sensor with it, which must be withdrawn after the next heal of a control process
//	try COMMAND              gives a command that may fail
//	refused COMMAND          gives a command that a control process must refuse for now, with 503
//	ready                    waits until every control process is ready
//	meanwhile COMMAND, wait  begins such a command, and later waits for its end
//	end                      does nothing
//
// In place of a control process's number, leader:N and follower:N are those of storage
// node N at that moment, and same is the last that was so named.
//
// The first step starts the cluster, and the load begins after it. The one line
// "as in DRILL" stands for all the steps of that drill.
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
		if other, borrowed := strings.CutPrefix(strings.TrimSpace(script), "as in "); borrowed {
			lender, err := readDrills([]string{other})
			if err != nil {
				return nil, err
			}
			d.steps, script = lender[0].steps, ""
		}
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

// run takes a new cluster through the drill, under load, and leaves the record in home.
func (d *drill) run(ctx context.Context, program, home string, firstPort int) (err error) {
	c := newCluster(program, home, firstPort)
	if err := errors.Join(os.MkdirAll(home, 0o700), os.WriteFile(c.scenario(), []byte(d.scenario), 0o600)); err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(home, recordFile), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	record := &recorder{out: json.NewEncoder(file)}
	defer func() { err = errors.Join(err, c.stop(), record.err, file.Close()) }()
	if err := c.do(ctx, d.steps[0].command); err != nil {
		return err
	}
	users, err := newClients(c, record)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	load.Go(func() { users.run(ctx) })
	give := func(command []string) error {
		sent, command := time.Now(), users.leaders.resolve(users.plan, command)
		failure := c.do(ctx, command)
		record.add(entry{Sent: sent, Command: command}, failure)
		return failure
	}
	var begun sync.WaitGroup
	defer begun.Wait()
	for _, s := range d.steps[1:] {
		if !sleep(ctx, s.after) {
			return ctx.Err()
		}
		switch s.command[0] {
		case "try":
			_ = give(s.command[1:]) // the record has it
		case "refused":
			if failure := give(s.command[1:]); failure == nil || !strings.Contains(failure.Error(), "(HTTP 503)") {
				err = errors.Join(err, fmt.Errorf("%q must be refused with 503", strings.Join(s.command[1:], " ")), failure)
			}
		case "meanwhile":
			begun.Go(func() { _ = give(s.command[1:]) })
		case "wait":
			begun.Wait()
		default:
			err = errors.Join(err, give(s.command))
		}
	}
	return err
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
