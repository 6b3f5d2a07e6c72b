package pebbledisk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrDamaged marks the errors that say a store's files are not what was written.
var ErrDamaged = errors.New("the store is damaged")

const (
	// damageNote is a file in a damaged store that says what was found.
	damageNote = "DAMAGED"
	// asideSuffix and a number follow the name of a store that was set aside.
	asideSuffix = ".damaged-"
)

// damageErrnos say that a file is gone or unreadable. The last is a failed checksum.
var damageErrnos = []syscall.Errno{syscall.ENOENT, syscall.EIO, syscall.EBADMSG}

// blamesMachine reports whether an error says nothing about the store's
// contents: the disk is full or read-only, say, or too many files are open.
func blamesMachine(err error) bool {
	errno, ok := errors.AsType[syscall.Errno](err)
	return ok && !slices.Contains(damageErrnos, errno) || errors.Is(err, fs.ErrPermission)
}

// unreadable reports whether an error is that of a bad sector.
func unreadable(err error) bool {
	failed, ok := errors.AsType[*fs.PathError](err)
	return ok && failed.Op == "read" && slices.ContainsFunc(damageErrnos, func(errno syscall.Errno) bool { return errors.Is(failed, errno) })
}

// must stops the node on any error from an open store. A failed write condemns
// nothing, but a failed read does: the next start would only meet it again.
func (s store) must(err error) {
	switch {
	case err == nil:
	case pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) || unreadable(err):
		s.Damaged(err)
	default:
		s.fail(err)
	}
}

// Damaged implements disk.Disk. If the note cannot be written, the damage is found again.
func (s store) Damaged(cause error) {
	s.fail(errors.Join(fmt.Errorf("%w: %w", ErrDamaged, cause), s.writeNote(cause)))
}

func (s store) writeNote(cause error) error {
	file, err := s.fs.Create(s.fs.PathJoin(s.dir, damageNote), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, cause)
	return errors.Join(err, file.Sync(), file.Close(), s.syncDir(s.dir))
}

func (s store) readNote() (string, error) {
	file, err := s.fs.Open(s.fs.PathJoin(s.dir, damageNote))
	if err != nil {
		return "", err
	}
	note, _ := io.ReadAll(file) // that it exists is what counts
	return strings.TrimSpace(string(note)), file.Close()
}

func (s store) syncDir(dir string) error {
	file, err := s.fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// asideIn returns the folder that takes damaged stores.
func (s store) asideIn() string {
	if s.fs == vfs.Default && ownDisk(s.dir) {
		return s.dir
	}
	return s.fs.PathDir(s.dir)
}

// setAside moves the store away. Only a person deletes it, since other copies may be gone too.
func (s store) setAside(damage error) error {
	aside, taken := "", s.SetAside()
	for n := 1; aside == "" || slices.Contains(taken, aside); n++ {
		aside = s.fs.PathBase(s.dir) + asideSuffix + strconv.Itoa(n)
	}
	parent, move := s.asideIn(), s.fs.Rename
	if parent == s.dir {
		move = moveInside
	}
	aside = s.fs.PathJoin(parent, aside)
	if err := move(s.dir, aside); err != nil {
		return fmt.Errorf("%w, and cannot be set aside (%w): move it away to have it rebuilt", damage, err)
	}
	if s.onSetAside != nil {
		s.onSetAside(damage, aside)
	}
	return s.syncDir(parent)
}

// SetAside names the damaged stores that lie Near this one.
func (s store) SetAside() []string {
	names, _ := s.fs.List(s.asideIn())
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, s.fs.PathBase(s.dir)+asideSuffix) })
}

// SetAsideNear returns the paths of the damaged stores that were once in dir.
func SetAsideNear(dir string) (paths []string) {
	for _, name := range (store{dir: dir, fs: vfs.Default}).SetAside() {
		paths = append(paths, Near(dir, name))
	}
	return paths
}
