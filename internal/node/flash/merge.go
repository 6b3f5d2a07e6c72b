package flash

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"

	"example.com/levee/internal/proto/roster"
)

// Holdings are the readings in a File, by owner and period.
type Holdings map[uint64]map[roster.Period]Reading

// roomy is a size at which no chip drops anything. Its sensor does that, and counts it, if it then has too many pages.
const roomy = math.MaxUint16 * PageSize

// ReadHoldings reads a file that no process has open. It tidies the file, as a sensor's start does.
func ReadHoldings(path string) (Holdings, error) {
	all := Holdings{}
	return all, withFile(path, func(f *File) {
		for _, owner := range slices.Collect(maps.Keys(f.found)) {
			for q := range Open(f.Chip(owner, roomy)).Queues() {
				for r := range q.Oldest() {
					if all[owner] == nil {
						all[owner] = map[roster.Period]Reading{}
					}
					all[owner][r.Period] = r
				}
			}
		}
	})
}

// Remove takes out the readings that other holdings have too.
func (h Holdings) Remove(other Holdings) {
	for owner, readings := range other {
		for period := range readings {
			delete(h[owner], period)
		}
		if len(h[owner]) == 0 {
			delete(h, owner)
		}
	}
}

// AddTo puts the readings in a file that no process has open, as ones that no node has heard of.
func (h Holdings) AddTo(path string) error {
	return withFile(path, func(f *File) {
		for owner, readings := range h {
			backlog := Open(f.Chip(owner, roomy))
			for _, r := range slices.SortedFunc(maps.Values(readings), func(a, b Reading) int { return cmp.Compare(a.Period, b.Period) }) {
				backlog.Add(Reading{Period: r.Period, Subregion: r.Subregion, X: r.X, Y: r.Y, Value: r.Value, Alarming: r.Alarming})
			}
		}
	})
}

// fileFailure ends withFile, since a File's fail must not return.
type fileFailure struct{ error }

func withFile(path string, use func(*File)) (err error) {
	f, err := OpenFile(path, func(err error) { panic(fileFailure{err}) })
	if err != nil {
		return err
	}
	defer func() {
		switch failure := recover().(type) {
		case nil:
		case fileFailure:
			err = failure.error
		default:
			panic(failure)
		}
		err = errors.Join(err, f.file.Sync(), f.Close())
	}()
	use(f)
	return nil
}
