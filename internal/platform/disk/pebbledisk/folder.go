package pebbledisk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"example.com/levee/internal/platform/files"
)

// A store is the files in its folder, and none of the folders there. Its folder may be a disk's mount point, or a
// link to another disk. Such a one is never renamed or removed, and holds whatever must be on the store's disk.

// unwantedFile is in a folder whose files are being removed or replaced. They are then no store, and Open removes them.
const unwantedFile = "UNWANTED"

// ownDisk reports whether a store's folder is a mount point or a link.
func ownDisk(dir string) bool {
	var own, parent unix.Stat_t
	if unix.Lstat(dir, &own) != nil || unix.Stat(filepath.Dir(dir), &parent) != nil {
		return false
	}
	return own.Mode&unix.S_IFMT == unix.S_IFLNK || own.Dev != parent.Dev || isMountRoot(dir)
}

// Near returns a path with the given name on the disk of the store in dir: beside that folder, or else in it.
func Near(dir, name string) string {
	if ownDisk(dir) {
		return filepath.Join(dir, name)
	}
	return filepath.Join(filepath.Dir(dir), name)
}

// FilesOf lists the files of the store in dir.
func FilesOf(dir string) ([]fs.DirEntry, error) {
	entries, err := os.ReadDir(dir)
	return slices.DeleteFunc(entries, fs.DirEntry.IsDir), err
}

// filesFS is a store's folder without the folders in it.
type filesFS struct {
	fs.FS
	dir string
}

func (f filesFS) ReadDir(string) ([]fs.DirEntry, error) { return FilesOf(f.dir) }

// Remove deletes a store that is not open, if there is one.
func Remove(dir string) error {
	if ownDisk(dir) {
		return refill(dir, func() error { return nil })
	}
	return os.RemoveAll(dir)
}

// Install puts the durable store in from, which is Near dir, in the place of any that is there.
// A crash leaves the old store, none, or all of the new one.
func Install(from, dir string) error {
	if err := errors.Join(os.MkdirAll(dir, 0o700), files.Sync(filepath.Dir(dir))); err != nil {
		return err
	}
	return refill(dir, func() error { return eachFile(from, dir, os.Rename) })
}

// refill removes a store's files, and has fill put others there.
func refill(dir string, fill func() error) error {
	mark := filepath.Join(dir, unwantedFile)
	old, err := FilesOf(dir)
	if err := errors.Join(err, os.WriteFile(mark, nil, 0o600), files.Sync(dir)); err != nil {
		return err
	}
	for _, file := range old {
		if file.Name() != unwantedFile {
			err = errors.Join(err, os.Remove(filepath.Join(dir, file.Name())))
		}
	}
	if err != nil {
		return err
	}
	if err := errors.Join(fill(), files.Sync(dir)); err != nil {
		return err
	}
	return errors.Join(os.Remove(mark), files.Sync(dir))
}

// eachFile moves or links a store's files into another folder.
func eachFile(from, to string, do func(from, to string) error) error {
	all, err := FilesOf(from)
	for _, file := range all {
		err = errors.Join(err, do(filepath.Join(from, file.Name()), filepath.Join(to, file.Name())))
	}
	return err
}

// moveInside moves a store's files into a new folder. They are all there before any is removed.
func moveInside(dir, to string) error {
	if err := os.Mkdir(to, 0o700); err != nil {
		return err
	}
	if err := errors.Join(eachFile(dir, to, os.Link), files.Sync(to)); err != nil {
		return errors.Join(err, os.RemoveAll(to))
	}
	return Remove(dir)
}

// dropUnwanted finishes what a crash has left of refill.
func dropUnwanted(dir string) error {
	if _, err := os.Stat(filepath.Join(dir, unwantedFile)); err != nil {
		return nil //nolint:nilerr // opening the store reports why it cannot be read
	}
	return refill(dir, func() error { return nil })
}
