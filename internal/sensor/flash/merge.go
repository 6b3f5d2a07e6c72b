package flash

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"

	"example.com/levee/internal/proto/roster"
)

// Holdings are what the sensors have kept in a File, by owner.
type Holdings map[uint64]holding

type holding struct {
	readings map[roster.Period]Reading
	// generations has those of the rekeyed nodes' keys.
	generations map[int]int
	dropped     uint64
	installed   bool
}

// roomy is a size at which no chip drops anything. Its sensor does that, and counts it, if it then has too many pages.
const roomy = math.MaxUint16 * PageSize

// ReadHoldings reads a file that no process has open. It tidies the file, as a sensor's start does.
func ReadHoldings(path string) (Holdings, error) {
	all := Holdings{}
	return all, withFile(path, func(f *File) {
		for _, owner := range slices.Collect(maps.Keys(f.found)) {
			all[owner] = holdingOf(f.Chip(owner, roomy))
		}
	})
}

func holdingOf(chip Chip) holding {
	b := Open(chip)
	h := holding{readings: map[roster.Period]Reading{}, generations: map[int]int{}, dropped: b.Dropped(), installed: Installed(chip)}
	for q := range b.Queues() {
		for r := range q.Oldest() {
			h.readings[r.Period] = r
		}
	}
	for _, r := range b.rekeys {
		h.generations[int(r.node)] = int(r.generation)
	}
	return h
}

// Remove takes out what other holdings have too, and the owners that are left with nothing.
func (all Holdings) Remove(other Holdings) {
	for owner, h := range all {
		has := other[owner]
		for period := range has.readings {
			delete(h.readings, period)
		}
		maps.DeleteFunc(h.generations, func(node, generation int) bool { return generation <= has.generations[node] })
		if h.dropped <= has.dropped {
			h.dropped = 0
		}
		h.installed = h.installed && !has.installed
		if all[owner] = h; len(h.readings)+len(h.generations) == 0 && h.dropped == 0 && !h.installed {
			delete(all, owner)
		}
	}
}

// AddTo puts them in a file that no process has open. The readings go in as ones that no node has heard of.
func (all Holdings) AddTo(path string) error {
	return withFile(path, func(f *File) {
		for owner, h := range all {
			h.addTo(f.Chip(owner, roomy))
		}
	})
}

func (h holding) addTo(chip Chip) {
	if h.installed {
		MarkInstalled(chip)
	}
	b := Open(chip)
	for _, r := range slices.SortedFunc(maps.Values(h.readings), func(a, b Reading) int { return cmp.Compare(a.Period, b.Period) }) {
		b.Add(Reading{Period: r.Period, Subregion: r.Subregion, X: r.X, Y: r.Y, Value: r.Value, Alarming: r.Alarming})
	}
	for node, generation := range h.generations {
		b.KeepGeneration(node, generation)
	}
	// A flash and its copy drop the same readings first, so their counts do not add up.
	b.dropped.add(chip, int(h.dropped)-int(b.Dropped()))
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
