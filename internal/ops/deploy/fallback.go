package deploy

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/platform/files"
)

// The fallback is a directory as it was when an upgrade stopped its stores, with the program that ran it.
// The stores' tables never change, so it has hard links to those, and copies only the small rest.
const (
	// FallbackDir is whole or absent.
	FallbackDir     = "before-upgrade"
	nextFallback    = FallbackDir + ".new"
	earlierFallback = FallbackDir + ".old"
	programFile     = "levee"
	// farFallback begins the name of the copy of a store on another disk. That stays on its disk, and the fallback has a link to it.
	farFallback = StoreDir + "." + FallbackDir + "-"
	// fallbackMarkFile tells a fallback from a directory that may run, wherever it is moved.
	fallbackMarkFile = "only-for-restore"
)

// FallbackMark is what a restore needs to know of a fallback. It is a stored format.
type FallbackMark struct {
	At api.Time `json:"at"`
	// CaughtUp lists the control processes that had caught up since they started. Any may have fallen behind again.
	CaughtUp []int `json:"caught_up"`
}

// IsFallback reports whether a folder is one.
func IsFallback(path string) bool { return exists(filepath.Join(path, fallbackMarkFile)) }

// ReadFallbackMark needs the directory to be a fallback.
func (d *Directory) ReadFallbackMark() (mark FallbackMark, err error) {
	err = files.ReadJSON(d.File(fallbackMarkFile), &mark)
	return mark, err
}

// RefuseFallback keeps one from running or giving orders.
func RefuseFallback(path string) error {
	if !IsFallback(path) {
		return nil
	}
	return fmt.Errorf("%s is a copy from before an upgrade, and knows nothing of the sensors and orders since: "+
		"make a network from it with 'levee restore', as under Going back in docs/runbooks.md", path)
}

// FallbackProgram returns the path of the program that ran before the last upgrade.
func (d *Directory) FallbackProgram() string { return filepath.Join(d.Path, FallbackDir, programFile) }

func isTable(name string) bool { return filepath.Ext(name) == ".sst" }

// fallbackFiles lists what a fallback holds, by folder.
func (d *Directory) fallbackFiles() (map[string][]fs.FileInfo, error) {
	folders := []string{"."}
	for _, who := range d.On(d.manifest.Share) {
		folders = append(folders, string(who.Role), ProcessDir(who), filepath.Join(ProcessDir(who), StoreDir))
	}
	all := map[string][]fs.FileInfo{}
	for _, folder := range slices.Compact(slices.Sorted(slices.Values(folders))) {
		entries, err := os.ReadDir(d.File(folder))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		all[folder] = nil
		for _, entry := range entries {
			wanted := KindOf(folder) == Data || KindOf(filepath.Join(folder, entry.Name())) == Defining && entry.Name() != InfoFile
			info, err := os.Stat(filepath.Join(d.Path, folder, entry.Name()))
			switch {
			case !wanted || errors.Is(err, fs.ErrNotExist): // a store that runs deletes files
			case err != nil:
				return nil, err
			case info.Mode().IsRegular():
				all[folder] = append(all[folder], info)
			}
		}
	}
	return all, nil
}

// PrepareFallback copies the program, and checks that the rest can follow. The stores may be running.
func (d *Directory) PrepareFallback(program string, caughtUp []int) error {
	all, err := d.fallbackFiles()
	if err := errors.Join(err, d.TidyFallback(), os.Mkdir(d.File(nextFallback), 0o700)); err != nil {
		return err
	}
	copied := filepath.Join(d.Path, nextFallback, programFile)
	needed := int64(256 << 20) // for the program, and to leave the stores some
	for folder, infos := range all {
		for _, info := range infos {
			if isTable(info.Name()) {
				needed += info.Size() / 10 // a link takes space once the store has rewritten that table
			} else {
				needed += info.Size()
			}
		}
		if i := slices.IndexFunc(infos, func(info fs.FileInfo) bool { return isTable(info.Name()) }); i >= 0 {
			probe := pebbledisk.Near(d.File(folder), farFallback)
			if err := tryLink(filepath.Join(d.Path, folder, infos[i].Name()), probe); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("the copy to go back to needs hard links: %w", err)
			}
		}
	}
	space, err := vfs.Default.GetDiskUsage(d.Path)
	if err != nil {
		return err
	}
	if int64(space.AvailBytes) < needed {
		return fmt.Errorf("the copy to go back to needs %d MB free in %s, which has %d", needed/1e6, d.Path, space.AvailBytes/1e6)
	}
	if err := vfs.Copy(vfs.Default, program, copied); err != nil {
		return err
	}
	mark := filepath.Join(d.Path, nextFallback, fallbackMarkFile)
	return errors.Join(os.Chmod(copied, 0o700), files.WriteJSON(mark, FallbackMark{api.TimeOf(time.Now()), caughtUp}), files.Sync(mark))
}

// KeepFallback finishes the one that was prepared, in place of any earlier one. No store may be running.
func (d *Directory) KeepFallback() error {
	all, err := d.fallbackFiles()
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(256) // syncs that wait together share the disk's flushes
	for folder, infos := range all {
		from, to := d.File(folder), filepath.Join(d.Path, nextFallback, folder)
		err = errors.Join(err, d.makeFallbackFolder(from, to, infos))
		for _, info := range infos {
			group.Go(func() error {
				from, to := filepath.Join(from, info.Name()), filepath.Join(to, info.Name())
				if isTable(from) {
					return os.Link(from, to)
				}
				return vfs.Copy(vfs.Default, from, to)
			})
		}
	}
	if err := errors.Join(err, group.Wait()); err != nil {
		return err
	}
	for folder := range all {
		group.Go(func() error { return files.Sync(filepath.Join(d.Path, nextFallback, folder)) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return d.installFallback()
}

// keepRootFallback is for the directory from which several machines are managed. It has no store and no program,
// but a restore needs its root, and an earlier release refuses the directory itself once its format is raised.
func (d *Directory) keepRootFallback() error {
	next := d.File(nextFallback)
	if err := errors.Join(d.TidyFallback(), d.SavePlan(next)); err != nil {
		return err
	}
	if err := errors.Join(files.WriteJSON(filepath.Join(next, fallbackMarkFile), FallbackMark{At: api.TimeOf(time.Now())}), files.Sync(next)); err != nil {
		return err
	}
	if err := d.installFallback(); err != nil {
		return err
	}
	return d.TidyFallback()
}

// installFallback puts a finished one in place of any earlier one.
func (d *Directory) installFallback() error {
	if err := os.Rename(d.File(FallbackDir), d.File(earlierFallback)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return errors.Join(os.Rename(d.File(nextFallback), d.File(FallbackDir)), files.Sync(d.Path))
}

// makeFallbackFolder makes a folder in which another's tables can be linked.
func (d *Directory) makeFallbackFolder(from, to string, infos []fs.FileInfo) error {
	if err := os.MkdirAll(filepath.Dir(to), 0o700); err != nil {
		return err
	}
	i := slices.IndexFunc(infos, func(info fs.FileInfo) bool { return isTable(info.Name()) })
	if i < 0 || tryLink(filepath.Join(from, infos[i].Name()), to) == nil {
		return os.MkdirAll(to, 0o700)
	}
	far := pebbledisk.Near(from, farFallback+rand.Text())
	way, err := d.lastingWay(filepath.Dir(to), filepath.Dir(far))
	if err != nil {
		return err
	}
	return errors.Join(os.Symlink(filepath.Join(way, filepath.Base(far)), to), files.MakeDir(far))
}

// lastingWay returns what a link in one folder must say to lead to another, also once the process has moved or the directory is renamed.
// So it passes through no other link, and is relative if it leads to a mount point in the directory.
func (d *Directory) lastingWay(from, to string) (string, error) {
	top, errTop := realPath(d.Path)
	from, errFrom := realPath(from)
	to, errTo := realPath(to)
	if err := errors.Join(errTop, errFrom, errTo); err != nil || !strings.HasPrefix(to, top+"/") {
		return to, err
	}
	return filepath.Rel(from, to)
}

func realPath(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}

func isFarFallback(path string) bool { return strings.HasPrefix(filepath.Base(path), farFallback) }

// tryLink leaves no link.
func tryLink(from, to string) error { return errors.Join(os.Link(from, to), os.RemoveAll(to)) }

// TidyFallback removes one that was not finished or has been replaced, which may take a while.
func (d *Directory) TidyFallback() error {
	return errors.Join(removeFallback(d.File(nextFallback)), removeFallback(d.File(earlierFallback)))
}

func removeFallback(path string) error {
	stores, _ := fs.Glob(os.DirFS(path), "*/*/"+StoreDir) // the pattern is valid
	for _, store := range stores {
		if far, _ := filepath.EvalSymlinks(filepath.Join(path, store)); isFarFallback(far) {
			if err := os.RemoveAll(far); err != nil {
				return err
			}
		}
	}
	return os.RemoveAll(path)
}

// DiscardFallback removes the fallback, if there is one.
func (d *Directory) DiscardFallback() error {
	if err := d.TidyFallback(); err != nil || !exists(d.File(FallbackDir)) {
		return err
	}
	return errors.Join(os.Rename(d.File(FallbackDir), d.File(earlierFallback)), d.TidyFallback())
}
