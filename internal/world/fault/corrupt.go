package fault

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/levee/internal/world/damage"
	"example.com/levee/internal/world/scenario"
)

// Corrupt harms one file of the store in dir. What the fault leaves open is drawn.
func Corrupt(f scenario.Fault, files vfs.FS, dir string, random *rand.Rand) (damage.Harm, error) {
	names, err := damage.Files(files, dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return damage.Harm{}, err
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		matches, _ := path.Match(f.File, name) // Fault.Check has read the pattern
		return f.File != "" && !matches
	})
	switch {
	case len(names) == 0:
		return damage.Harm{}, fmt.Errorf("%s %w: it is stopped, but its store has no such file", f, ErrRefused)
	case f.File == "" && f.Harm == "":
		return damage.Store(files, dir, random)
	}
	// Files are numbered as they are made, so the last is the newest.
	h := damage.Harm{File: names[len(names)-1], Kind: f.Harm, At: random.Float64()}
	if f.File == "" {
		h.File = names[random.IntN(len(names))]
	}
	if f.Harm == "" {
		h.Kind = damage.Kinds[random.IntN(len(damage.Kinds))]
	}
	return h, h.Do(files, dir)
}
