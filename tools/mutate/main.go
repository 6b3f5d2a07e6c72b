// Command mutate finds the checks that no test guards. It forces each term of
// each condition to true and to false, moves each comparison's boundary, and
// removes each call and assignment, one at a time. A mutant that passes every
// test is a survivor. From the repository's root:
//
//	go run ./tools/mutate internal/ledger internal/shard/control/verdict.go
//
// All mutants are compiled once, through an overlay, and each runs only the
// tests that reach it. Those in harmless.txt are not tried. The exit status is 1
// if any other survives, or if harmless.txt names one that the code no longer has.
package main

import (
	"context"
	_ "embed"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/levee/tools/mutate/mutant"
)

//go:embed harmless.txt
var harmlessText string

var harmless = namesIn(harmlessText)

// tested is the packages whose tests bear on labels, storage and proofs.
const tested = "./internal/proto/... ./internal/net/... ./internal/sensor/... ./internal/storage/... ./internal/ledger/... " +
	"./internal/alarm/... ./internal/shard/... ./internal/gateway/... ./internal/serve/... ./internal/daemon ./internal/run/sim"

type options struct {
	tests, run, only string
	workers          int
	slowest, budget  time.Duration
}

func main() {
	var o options
	flag.StringVar(&o.tests, "tests", tested, "the `packages` whose tests run")
	flag.StringVar(&o.run, "run", "^(Test|Fuzz)", "run only the tests whose names match this `pattern`")
	flag.DurationVar(&o.budget, "budget", time.Hour, "the CPU time of the tests that one mutant gets")
	flag.StringVar(&o.only, "only", "", "try only the mutants in this `file`, the output of an earlier run")
	flag.IntVar(&o.workers, "workers", runtime.GOMAXPROCS(0), "tests side by side")
	flag.DurationVar(&o.slowest, "slowest", 3*time.Second, "leave out tests that take longer")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := o.mutate(ctx, flag.Args())
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "mutate:", err)
		os.Exit(1)
	}
}

// sources returns the named Go files, and those in the named directories, but no tests.
func sources(paths []string) ([]string, error) {
	var files []string
	for _, path := range paths {
		if filepath.Ext(path) != ".go" {
			path = filepath.Join(path, "*.go")
		}
		found, _ := filepath.Glob(path)
		if len(found) == 0 {
			return nil, fmt.Errorf("there is no %s", path)
		}
		files = append(files, found...)
	}
	return slices.DeleteFunc(files, func(f string) bool { return strings.HasSuffix(f, "_test.go") }), nil
}

var lineNumbers = regexp.MustCompile(`\.go:\d+`)

// namesIn returns the mutants that a list names, one a line.
func namesIn(list string) map[string]bool {
	names := map[string]bool{}
	for line := range strings.Lines(lineNumbers.ReplaceAllString(list, ".go")) {
		names[strings.TrimSpace(line)] = true
	}
	return names
}

// chosen returns the numbers of the mutants to count.
func (o *options) chosen(changes []change) (ids []int, err error) {
	var earlier []byte
	if o.only != "" {
		earlier, err = os.ReadFile(o.only)
	}
	listed := namesIn(string(earlier))
	for i, c := range changes {
		if o.only == "" || listed[c.name()] {
			ids = append(ids, i+1)
		}
	}
	return ids, err
}

// checkHarmless fails if harmless.txt names a mutant that these files no longer have.
func checkHarmless(files []string, changes []change) error {
	stale := maps.Clone(harmless)
	maps.DeleteFunc(stale, func(name string, _ bool) bool {
		file, _, _ := strings.Cut(name, " ")
		return !slices.Contains(files, file)
	})
	for _, c := range changes {
		delete(stale, c.name())
	}
	if len(stale) > 0 {
		return fmt.Errorf("harmless.txt names mutants that no longer exist:\n%s", strings.Join(slices.Sorted(maps.Keys(stale)), "\n"))
	}
	return nil
}

func (o *options) mutate(ctx context.Context, paths []string) error {
	files, err := sources(paths)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "mutate")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	path, changes, err := overlay(dir, files)
	if err != nil {
		return err
	} else if len(changes) == 0 || len(changes) > mutant.Most {
		return fmt.Errorf("%d mutants: name files or packages with 1 to %d", len(changes), mutant.Most)
	}
	ids, err := o.chosen(changes)
	if err != nil {
		return err
	}
	tests, err := o.suite(ctx, dir, path)
	if err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "%d mutants, %d tests\n", len(ids), len(tests))

	killed := make([]bool, len(changes)+1)
	hunt := newHunt(tests, o.budget)
	var group errgroup.Group
	group.SetLimit(o.workers)
	for _, id := range ids {
		c := changes[id-1]
		if harmless[c.name()] {
			continue
		}
		group.Go(func() error {
			killed[id] = hunt.kill(ctx, id, c)
			if !killed[id] {
				fmt.Printf("%s:%d %s: %s\n", c.file, c.line, c.function, c.what)
			}
			return ctx.Err()
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return errors.Join(summarise(changes, ids, killed), checkHarmless(files, changes))
}

// summarise prints each package's counts, and fails if a survivor is not known to be harmless.
func summarise(changes []change, ids []int, killed []bool) error {
	type counts struct{ killed, harmless, left int }
	var packages []string
	byPackage, left := map[string]counts{}, 0
	for _, id := range ids {
		c := changes[id-1]
		pkg := filepath.Dir(c.file)
		n, known := byPackage[pkg]
		if !known {
			packages = append(packages, pkg)
		}
		switch {
		case killed[id]:
			n.killed++
		case harmless[c.name()]:
			n.harmless++
		default:
			n.left++
			left++
		}
		byPackage[pkg] = n
	}
	for _, pkg := range packages {
		n := byPackage[pkg]
		fmt.Fprintf(os.Stderr, "%-36s %4d killed, %3d harmless, %3d others survive\n", pkg, n.killed, n.harmless, n.left)
	}
	if left > 0 {
		return fmt.Errorf("%d survivors need a test, or a reason in tools/mutate/harmless.txt", left)
	}
	return nil
}
