package check

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/world/truth"
)

// Files are the parts of a recorded run.
type Files struct {
	Truth, Exchanges, Observations []string
}

// Find lists what `levee up --record` and `levee load` left in the directories.
func Find(dirs ...string) (Files, error) {
	var f Files
	for _, dir := range dirs {
		if _, err := os.Stat(dir); err != nil {
			return f, err
		}
		for _, kind := range []struct {
			list           *[]string
			folder, suffix string
		}{{&f.Truth, "truth", ".jsonl"}, {&f.Exchanges, loadgen.Folder, loadgen.ExchangesSuffix}, {&f.Observations, loadgen.Folder, loadgen.ObservationsSuffix}} {
			entries, err := os.ReadDir(filepath.Join(dir, kind.folder))
			if err != nil && !errors.Is(err, os.ErrNotExist) {
				return f, err
			}
			for _, e := range entries {
				if strings.HasSuffix(e.Name(), kind.suffix) {
					*kind.list = append(*kind.list, filepath.Join(dir, kind.folder, e.Name()))
				}
			}
		}
	}
	switch where := strings.Join(dirs, ", "); {
	case len(f.Truth) == 0:
		return f, fmt.Errorf("no truth log in %s: start the cluster with 'levee up --record'", where)
	case len(f.Exchanges) == 0:
		return f, fmt.Errorf("no recorded answers in %s: run 'levee load' on the cluster first", where)
	}
	return f, nil
}

// Recorded checks a recorded run in one pass, holding only as much truth as
// its queries reach. The recordings set o's Subregions, Period, Keep and OwnLoad.
func Recorded(ctx context.Context, files Files, o Options) (*Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	var sources []*source
	o.OwnLoad, o.AllCores = true, true
	for _, path := range slices.Concat(files.Exchanges, files.Observations) {
		h, err := readHeader(path)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if slices.ContainsFunc(o.Added, func(a Addition) bool { return a.First == h.Subregions }) { // it has grown since
			h.Subregions = o.Added[len(o.Added)-1].Last + 1
		}
		if o.Subregions != 0 && o.Subregions != h.Subregions {
			return nil, fmt.Errorf("%s is of a network of %d subregions, not %d", path, h.Subregions, o.Subregions)
		}
		o.Subregions, o.Period, o.Keep = h.Subregions, h.Period, max(o.Keep, h.LongestWindow)
		o.OwnLoad = o.OwnLoad && h.Stretch
		sources = append(sources, openSource(ctx, group, path, readEntries))
	}
	// The run may still be going on. Truth opened last covers every answer.
	for _, path := range files.Truth {
		sources = append(sources, openSource(ctx, group, path, readTruth))
	}
	if o.Scope != nil && o.Scope.Last >= o.Subregions {
		return nil, fmt.Errorf("there is no subregion %d, only 0 to %d", o.Scope.Last, o.Subregions-1)
	}
	c := New(o)
	for _, path := range files.Observations {
		for it := range merged(0, openSource(ctx, group, path, readEntries)) {
			if it.Observation != nil {
				for _, action := range it.Observation.Actions {
					c.Action(action)
				}
			}
		}
	}
	for it := range merged(c.history.skew, sources...) {
		switch {
		case it.Exchange != nil:
			c.Exchange(it.Exchange)
			it.Exchange.Release()
		case it.Streamed != nil:
			c.Streamed(it.Streamed)
		case it.Call != nil:
			c.Call(it.Call)
		case it.Observation != nil:
			c.Observe(*it.Observation)
		default:
			c.Record(*it.event)
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return c.Result(), nil
}

func readHeader(path string) (loadgen.Header, error) {
	file, err := os.Open(path)
	if err != nil {
		return loadgen.Header{}, err
	}
	defer func() { _ = file.Close() }() // only read
	p, err := loadgen.NewPlayback(file)
	if err != nil {
		return loadgen.Header{}, err
	}
	return p.Header, nil
}

// item is a truth event or a recording's entry, and when to feed it.
type item struct {
	loadgen.Entry
	event *truth.Event
	at    api.Time
}

type reader func(io.Reader) (next func() (item, error), err error)

func readTruth(in io.Reader) (func() (item, error), error) {
	r := truth.NewReader(in)
	return func() (item, error) {
		e, err := r.Next()
		// Truth goes ahead of answers, and a reading ahead of its fate.
		return item{event: &e, at: e.When() - 10 - 10*api.Time(count(e.Event == truth.Produced))}, err
	}, nil
}

func readEntries(in io.Reader) (func() (item, error), error) {
	p, err := loadgen.NewPlayback(bufio.NewReader(in))
	return func() (item, error) {
		e, err := p.Next()
		if err != nil {
			return item{}, err
		}
		return item{Entry: e, at: e.When().Stamp()}, nil
	}, err
}
