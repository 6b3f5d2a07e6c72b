package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/levee/api"
)

// Files are written only roughly in order, so a source sorts this many items
// ahead. Answers are large, and one out of order does no harm.
const (
	eventsAhead  = 2048
	entriesAhead = 32
	// So many batches may wait, so that decoding and judging seldom wait for each other.
	batchesAhead = 4
)

// source decodes one file on a goroutine of its own.
type source struct {
	batches chan []item
	batch   []item
}

// openSource reads what the file holds at the time of the call.
func openSource(ctx context.Context, group *errgroup.Group, path string, read reader) *source {
	s := &source{batches: make(chan []item, batchesAhead)}
	info, err := os.Stat(path)
	group.Go(func() error {
		defer close(s.batches)
		if err == nil {
			err = s.fill(ctx, path, info.Size(), read)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		return nil
	})
	return s
}

func (s *source) fill(ctx context.Context, path string, size int64, read reader) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // only read
	next, err := read(io.LimitReader(file, size))
	var ahead []item
	for err == nil {
		var it item
		if it, err = next(); err == nil {
			ahead = append(ahead, it)
			if len(ahead) < eventsAhead && (it.event != nil || len(ahead) < entriesAhead) {
				continue
			}
		}
		slices.SortStableFunc(ahead, func(a, b item) int { return cmp.Compare(a.at, b.at) })
		n := len(ahead)
		if err == nil {
			n /= 2
		}
		select {
		case s.batches <- slices.Clone(ahead[:n]):
			ahead = slices.Delete(ahead, 0, n)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// ready reports whether there is another item, which is then batch[0].
func (s *source) ready() bool {
	for open := true; open && len(s.batch) == 0; {
		s.batch, open = <-s.batches
	}
	return len(s.batch) > 0
}

// merged yields the sources' items in order of time, with truth early by skew.
func merged(skew api.Time, sources ...*source) iter.Seq[*item] {
	due := func(s *source) api.Time { return s.batch[0].at - skew*api.Time(count(s.batch[0].event != nil)) }
	return func(yield func(*item) bool) {
		// queue is sorted latest first, so the busy sources stay near its end.
		var queue []*source
		enqueue := func(s *source) {
			if s.ready() {
				i, _ := slices.BinarySearchFunc(queue, due(s), func(o *source, t api.Time) int { return cmp.Compare(t, due(o)) })
				queue = slices.Insert(queue, i, s)
			}
		}
		for _, s := range sources {
			enqueue(s)
		}
		for len(queue) > 0 {
			s := queue[len(queue)-1]
			queue = queue[:len(queue)-1]
			if !yield(&s.batch[0]) {
				return
			}
			s.batch = s.batch[1:]
			enqueue(s)
		}
	}
}
