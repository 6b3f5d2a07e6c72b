package deploy

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
)

// A machine that outlived its network may have the store of a node that runs elsewhere in the restored one. That
// node's copies say nothing of what the store has, so it is set aside, and only an operator deletes it. Nor is it
// taken to the node unasked: the node would vouch for whatever a captured machine had put in it.

const (
	// outlivedDir has the folders that have been set aside, as ERA/N.
	outlivedDir = "lost-network"
	// sortedFile, in ERA, says that every folder has been looked at. A node that stayed may keep its old keys, and is moved like any other.
	sortedFile = "sorted"
	// outlivedPrefix, followed by an era, names a file that marks a folder as being from before that.
	outlivedPrefix = "before-era-"
)

// Outlived is a storage node's folder that has been set aside.
type Outlived struct {
	Node int
	// Path is relative to the machine's directory.
	Path string
	// Joined is set if the node ran on it in the restored network.
	Joined bool
}

// SetAsideOutlived must be called once the processes that run elsewhere have stopped, and before any folder is discarded.
func (d *Directory) SetAsideOutlived(era revision.Era) error {
	aside := filepath.Join(d.Path, outlivedDir, fmt.Sprint(era))
	if era == 0 || !d.Spread() {
		return nil
	}
	left, sorted, survivor := d.LeftBehind(), exists(filepath.Join(aside, sortedFile)), false
	for _, who := range slices.Concat(left, d.On(d.manifest.Share)) {
		if who.Role != message.Storage || !exists(d.DataDir(who)) || !exists(d.FileOf(who, keysFile)) {
			continue
		}
		// A node that the lost network had added is in the plan only once the restored one has grown as far.
		if !d.ranBefore(who, era) || sorted && (!slices.Contains(left, who) || !d.neverJoined(who, era)) {
			continue
		}
		survivor = true
		err := os.MkdirAll(aside, 0o700)
		if err == nil && slices.Contains(left, who) {
			err = os.Rename(d.File(ProcessDir(who)), filepath.Join(aside, strconv.Itoa(who.Index)))
		}
		if err != nil {
			return fmt.Errorf("cannot set aside the lost network's store of %s: %w", who, err)
		}
	}
	if !survivor {
		return nil
	}
	if err := files.SyncFilesystem(d.Path); err != nil {
		return err
	}
	return files.Write(filepath.Join(aside, sortedFile), nil)
}

// MarkOutlived must be called before any process starts. A share that is copied over a survivor's directory brings new keys,
// and its nodes then learn of the restore. After that nothing else would tell their folders from restored ones.
func (d *Directory) MarkOutlived() (err error) {
	for _, who := range slices.Concat(d.LeftBehind(), d.On(d.manifest.Share)) {
		mark := d.FileOf(who, fmt.Sprint(outlivedPrefix, d.Era()))
		if who.Role == message.Storage && d.Spread() && exists(d.DataDir(who)) && !exists(mark) && d.ranBefore(who, d.Era()) {
			err = errors.Join(err, files.Write(mark, nil), files.Sync(d.File(ProcessDir(who))))
		}
	}
	return err
}

// ranBefore reports whether a folder has outlived its network. A damaged file counts as one of era 0.
func (d *Directory) ranBefore(who message.Addr, era revision.Era) bool {
	k, _ := d.ReadKeys(who)
	return revision.LastEra(k.Revisions) < era || d.neverJoined(who, era) || exists(d.FileOf(who, fmt.Sprint(outlivedPrefix, era)))
}

// neverJoined reports whether a folder's node has run, and not in an era. A store that came for a move has no log.
func (d *Directory) neverJoined(who message.Addr, era revision.Era) bool {
	return exists(d.FileOf(who, LogFile)) && eraOf(d.File(ProcessDir(who))) < era
}

// Outlived returns the folders that have been set aside.
func (d *Directory) Outlived() (all []Outlived) {
	paths, _ := fs.Glob(os.DirFS(d.Path), outlivedDir+"/*/*") // the pattern is good
	for _, path := range paths {
		var era revision.Era
		o := Outlived{Path: path}
		if _, err := fmt.Sscanf(path, outlivedDir+"/%d/%d", &era, &o.Node); err == nil && exists(d.File(filepath.Join(path, StoreDir))) {
			o.Joined = eraOf(d.File(path)) >= era
			all = append(all, o)
		}
	}
	return all
}

// eraOf returns that of the revisions in a process's folder. A damaged file gives 0.
func eraOf(folder string) revision.Era {
	var kept []revision.Signed
	_ = files.ReadJSON(filepath.Join(folder, revisionsFile), &kept)
	return revision.LastEra(kept)
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// checkOutlived tells of the folders that machines have set aside, and fails for those that have never been read.
func (c *HostChange) checkOutlived(ctx context.Context, w shareWriter, hosts []Host) (err error) {
	if w.issuer.book.State().Era == 0 {
		return nil
	}
	var found sync.Map
	c.callEach(w, hosts, map[string][]message.Addr{}, func(machine remote) ([]message.Addr, error) {
		all, err := machine.outlived(ctx)
		found.Store(machine.name, all)
		return nil, err
	})
	for _, h := range hosts {
		value, _ := found.Load(h.Name)
		all, _ := value.([]Outlived)
		for _, o := range all {
			who := message.StorageAddr(o.Node)
			if !w.Has(who) {
				continue
			}
			steps := fmt.Sprintf("stop 'levee up' on %s, put %s from %s in place of its %s, and start it again",
				w.HostOf(who), filepath.Join(o.Path, StoreDir), h.Name, filepath.Join(ProcessDir(who), StoreDir))
			if o.Joined {
				c.Report("%s keeps the lost network's store of %s. If readings that it had are missing, %s. Otherwise delete %s there.", h.Name, who, steps, o.Path)
				continue
			}
			err = errors.Join(err, fmt.Errorf("%s has the lost network's store of %s, which could not join, and may have the only copies of some readings. "+
				"To get them, %s. Once it is up with all its copies, delete %s on %s, and %w", h.Name, who, steps, o.Path, h.Name, ErrUnfinished))
		}
	}
	return err
}
