package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/levee/tools/mutate/mutant"
)

// test is one top-level test, in a binary that holds every mutant.
type test struct {
	binary, dir, name string
	took              time.Duration
	// reaches has the mutants that would have made a difference to its run.
	reaches map[int]bool
}

// run runs the test with one more environment variable.
func (t *test) run(ctx context.Context, limit time.Duration, variable string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	// A mutant may allocate without end, so its memory is bounded too.
	cmd := exec.CommandContext(ctx, "sh", "-c", `ulimit -d 3000000; exec "$0" -test.failfast -test.run "^$1\$"`, t.binary, t.name)
	cmd.Dir, cmd.Env = t.dir, append(os.Environ(), variable, "GOMAXPROCS=1")
	return cmd.CombinedOutput()
}

// kills reports whether the test fails, or takes far too long, with a mutant.
// It must do so twice, so that a busy machine is not taken for a kill.
func (t *test) kills(ctx context.Context, id int) bool {
	for range 2 {
		if _, err := t.run(ctx, 5*t.took+time.Second, fmt.Sprint(mutant.Active, "=", id)); err == nil {
			return false
		}
	}
	return true
}

// trace runs the test without a mutant, to time it and to find those that it reaches.
func (t *test) trace(ctx context.Context, limit time.Duration) error {
	path, began := t.binary+"."+t.name, time.Now()
	out, err := t.run(ctx, limit, mutant.Trace+"="+path)
	t.took = time.Since(began)
	if t.took >= limit {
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

// suite builds the packages' tests into dir and traces them. It returns them quickest first.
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
		names, err := exec.CommandContext(ctx, binary, "-test.list", "^(Test|Fuzz)").Output()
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
	err = group.Wait()
	slices.SortFunc(tests, func(a, b *test) int { return cmp.Compare(a.took, b.took) })
	return tests, err
}
