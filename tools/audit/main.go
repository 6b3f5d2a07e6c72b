// Command audit records what clients get from real clusters while nodes fail,
// and holds the record against the promises. It was written from the documents,
// and imports no other package of Levee, so it shares no verdict with the system
// or its checker.
//
//	go run ./tools/audit [-levee PROGRAM] [-dir D] [-judge] [DRILL...]
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"sync"
	"syscall"
)

func main() {
	log.SetFlags(0)
	program := flag.String("levee", "", "the `program` to check, instead of one built from this tree")
	dir := flag.String("dir", "", "keep the clusters and records in this `directory`")
	judgeOnly := flag.Bool("judge", false, "run nothing: judge the records in -dir again")
	flag.Parse()
	if err := audit(*program, *dir, *judgeOnly, flag.Args()); err != nil {
		log.Fatal(err)
	}
}

// audit runs the drills side by side, and fails unless each keeps every promise.
func audit(program, dir string, judgeOnly bool, names []string) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	drills, err := readDrills(names)
	if err != nil {
		return err
	}
	if dir == "" {
		if dir, err = os.MkdirTemp("", "levee-audit"); err != nil {
			return err
		}
		defer func() {
			if err != nil {
				err = fmt.Errorf("%w\nthe clusters and records are kept in %s", err, dir)
			} else {
				err = os.RemoveAll(dir)
			}
		}()
	}
	if program == "" && !judgeOnly {
		program = filepath.Join(dir, "levee")
		if out, err := exec.CommandContext(ctx, "go", "build", "-o", program, "example.com/levee/cmd/levee").CombinedOutput(); err != nil {
			return fmt.Errorf("building levee: %w\n%s", err, out)
		}
	}
	failures := make([]error, len(drills))
	verdicts := make([]*verdict, len(drills))
	firstPort := lowestPort + rand.N(highestPort-lowestPort-len(drills)*portsEach)
	var running sync.WaitGroup
	for i, d := range drills {
		running.Go(func() {
			var err error
			home := filepath.Join(dir, d.name)
			if !judgeOnly {
				err = d.run(ctx, program, home, firstPort+i*portsEach)
			}
			v, failure := report(d.name, home)
			verdicts[i] = v
			if err := errors.Join(err, failure); err != nil {
				failures[i] = fmt.Errorf("%s: %w", d.name, err)
			}
		})
	}
	running.Wait()
	fmt.Printf("all drills\n%s", total(verdicts))
	return errors.Join(failures...)
}

// report judges one drill's record, and then doctored copies of its answers.
func report(name, home string) (*verdict, error) {
	entries, err := readLines[entry](filepath.Join(home, recordFile))
	if err != nil {
		return newVerdict(), err
	}
	w, err := readWorld(home, entries)
	if err != nil {
		return newVerdict(), err
	}
	v, replies := judge(w, entries)
	doctored := doctor(w, replies)
	fmt.Printf("%s\n%s%s", name, v, doctored)
	switch {
	case len(v.broken) > 0:
		return v, errors.New("promises were broken")
	case doctored.missed():
		return v, errors.New("the judge passed a doctored answer")
	}
	return v, nil
}
