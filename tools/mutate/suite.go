package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/levee/tools/mutate/mutant"
)

// test is one top-level test, in a binary that holds every mutant.
type test struct {
	binary, dir, name string
	// took is the CPU time of a run without a mutant.
	took time.Duration
	// reaches has the mutants that would have made a difference to its run.
	reaches map[int]bool
}

// run runs the test with one more environment variable, and returns the CPU time that it took.
// The limit is of CPU time too, so that a busy machine is not taken for a hang.
func (t *test) run(ctx context.Context, limit time.Duration, variable string) (out []byte, took time.Duration, err error) {
	ctx, cancel := context.WithTimeout(ctx, 10*limit)
	defer cancel()
	// A mutant may allocate without end, so its memory is bounded too.
	const script = `ulimit -d 3000000; ulimit -t $2; exec "$0" -test.failfast -test.run "^$1\$"`
	cmd := exec.CommandContext(ctx, "sh", "-c", script, t.binary, t.name, fmt.Sprint(math.Ceil(limit.Seconds())))
	cmd.Dir, cmd.Env = t.dir, append(os.Environ(), variable, "GOMAXPROCS=1", "GOGC=400", "RAPID_NOFAILFILE=1")
	out, err = cmd.CombinedOutput()
	if cmd.ProcessState != nil {
		took = cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	}
	return out, took, err
}

// kills reports whether the test fails, or takes far too long, with a mutant.
// It must do so twice, so that a test which depends on real time kills nothing by chance.
func (t *test) kills(ctx context.Context, id int) bool {
	for range 2 {
		if _, _, err := t.run(ctx, 4*t.took+time.Second/2, fmt.Sprint(mutant.Active, "=", id)); err == nil {
			return false
		}
	}
	return true
}

// trace runs the test without a mutant, to time it and to find those that it reaches.
func (t *test) trace(ctx context.Context, limit time.Duration) error {
	path := t.binary + "." + t.name
	out, took, err := t.run(ctx, limit+time.Second, mutant.Trace+"="+path)
	t.took = took
	if took >= limit {
		return nil // too slow to run for each mutant, so it reaches none
	} else if err != nil {
		return fmt.Errorf("%s %s fails without a mutant: %w\n%s", t.dir, t.name, err, out)
	}
	ids, _ := os.ReadFile(path) // there is none if the binary holds no mutant
	for text := range strings.FieldsSeq(string(ids)) {
		id, _ := strconv.Atoi(text)
		t.reaches[id] = true
	}
	return nil
}

// overlay writes the files with their mutants into dir, and returns the path for go's -overlay.
func overlay(dir string, files []string) (path string, changes []change, err error) {
	replace := map[string]string{}
	for i, file := range files {
		var source string
		source, changes, err = instrument(file, changes)
		if err != nil {
			return "", nil, err
		}
		replace[file] = filepath.Join(dir, fmt.Sprint(i, ".go"))
		if err := os.WriteFile(replace[file], []byte(source), 0o600); err != nil {
			return "", nil, err
		}
	}
	text, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", nil, err
	}
	path = filepath.Join(dir, "overlay.json")
	return path, changes, os.WriteFile(path, text, 0o600)
}

// suite builds the packages' tests into dir and traces them.
func (o *options) suite(ctx context.Context, dir, overlay string) ([]*test, error) {
	list := append([]string{"list", "-f", "{{if or .TestGoFiles .XTestGoFiles}}{{.Dir}}{{end}}"}, strings.Fields(o.tests)...)
	packages, err := exec.CommandContext(ctx, "go", list...).Output()
	if err != nil {
		return nil, fmt.Errorf("cannot list the packages %s: %w", o.tests, err)
	}
	var tests []*test
	for i, pkg := range strings.FieldsFunc(string(packages), func(r rune) bool { return r == '\n' }) {
		binary := filepath.Join(dir, fmt.Sprint(i, ".test"))
		if out, err := exec.CommandContext(ctx, "go", "test", "-c", "-vet=off", "-overlay", overlay, "-o", binary, pkg).CombinedOutput(); err != nil {
			return nil, fmt.Errorf("%s: %w\n%s", pkg, err, out)
		}
		names, err := exec.CommandContext(ctx, binary, "-test.list", o.run).Output()
		if err != nil {
			return nil, fmt.Errorf("cannot list the tests of %s: %w", pkg, err)
		}
		for name := range strings.FieldsSeq(string(names)) {
			tests = append(tests, &test{binary: binary, dir: pkg, name: name, reaches: map[int]bool{}})
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(o.workers)
	for _, t := range tests {
		group.Go(func() error { return t.trace(ctx, o.slowest) })
	}
	return tests, group.Wait()
}
