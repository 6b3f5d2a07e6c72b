// Package damage harms a store's files, as a failing disk or a careless hand
// would. It serves faults and tests; no node imports it.
package damage

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Kind is one way to harm a file.
type Kind string

// The kinds of harm.
const (
	Remove   Kind = "remove"   // the file is gone
	Empty    Kind = "empty"    // it has no bytes left
	Tear     Kind = "tear"     // it lacks its last byte
	Truncate Kind = "truncate" // it ends at Harm.At
	Flip     Kind = "flip"     // one bit of the byte at Harm.At is wrong
	Blank    Kind = "blank"    // a sector from Harm.At reads as zeros
)

// Kinds lists them all.
var Kinds = []Kind{Remove, Empty, Tear, Truncate, Flip, Blank}

const sector = 512

// Harm is what is done to one file.
type Harm struct {
	File string
	Kind Kind
	// At is the place, as a share of the file's length, in [0, 1).
	At float64
}

func (h Harm) String() string { return fmt.Sprintf("%s %s at %.0f%%", h.Kind, h.File, 100*h.At) }

// Store harms one file of the store in dir, drawn at random, and says what it
// did. Every class of file (manifest, log, table and so on) is as likely as
// any other. The store may be open.
func Store(fs vfs.FS, dir string, random *rand.Rand) (Harm, error) {
	files, err := Files(fs, dir)
	if err != nil {
		return Harm{}, err
	}
	if len(files) == 0 {
		return Harm{}, fmt.Errorf("%s holds no store", dir)
	}
	var classes []string
	byClass := map[string][]string{}
	for _, name := range files {
		class := strings.Trim(name, "0123456789-.")
		if byClass[class] == nil {
			classes = append(classes, class)
		}
		byClass[class] = append(byClass[class], name)
	}
	h := Harm{File: pick(random, byClass[pick(random, classes)]), Kind: pick(random, Kinds), At: random.Float64()}
	return h, h.Do(fs, dir)
}

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

// Files lists, in order, the files of a store that hold anything of it.
func Files(fs vfs.FS, dir string) ([]string, error) {
	names, err := fs.List(dir)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return slices.Contains([]string{"LOCK", "ORIGIN", "SYNCED", "CUT"}, name) }), err
}

// Do harms the file, durably. A file with no bytes can only be removed.
func (h Harm) Do(fs vfs.FS, dir string) error {
	path := fs.PathJoin(dir, h.File)
	data, err := read(fs, path)
	if err != nil {
		return err
	}
	at := int(h.At * float64(len(data)))
	switch {
	case h.Kind == Remove || len(data) == 0:
		err = fs.Remove(path)
	case h.Kind == Empty:
		err = replace(fs, path, nil)
	case h.Kind == Tear:
		err = replace(fs, path, data[:len(data)-1])
	case h.Kind == Truncate:
		err = replace(fs, path, data[:at])
	case h.Kind == Flip:
		err = overwrite(fs, path, at, []byte{data[at] ^ 1})
	case h.Kind == Blank:
		err = overwrite(fs, path, at, make([]byte, min(sector, len(data)-at)))
	default:
		err = fmt.Errorf("unknown kind of harm %q", h.Kind)
	}
	if err != nil {
		return err
	}
	directory, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func read(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	return data, errors.Join(err, file.Close())
}

// replace makes a new file, so a process that has the old one open keeps that.
func replace(fs vfs.FS, path string, data []byte) error {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close())
}

func overwrite(fs vfs.FS, path string, at int, data []byte) error {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, int64(at))
	return errors.Join(err, file.Sync(), file.Close())
}
