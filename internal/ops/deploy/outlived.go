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
	// outlivedFile marks a folder that is to be set aside once its process has stopped.
	outlivedFile = "outlived"
)

// Outlived is a storage node's folder that has been set aside.
type Outlived struct {
	Node int
	// Path is relative to the machine's directory.
	Path string
	// Joined is set if the node ran on it in the restored network.
	Joined bool
}

// markOutlived must be called before the manifest enters an era, with the processes that the machine has in that.
func (d *Directory) markOutlived(staying []message.Addr) (err error) {
	for _, who := range slices.Concat(d.On(d.manifest.Share), d.LeftBehind()) {
		if who.Role == message.Storage && !slices.Contains(staying, who) && exists(d.DataDir(who)) {
			err = errors.Join(err, files.Write(d.FileOf(who, outlivedFile), nil))
		}
	}
	return err
}

// SetAsideOutlived must be called once the processes that run elsewhere have stopped, and before any folder is discarded.
func (d *Directory) SetAsideOutlived(era revision.Era) error {
	for _, who := range d.LeftBehind() {
		folder := d.File(ProcessDir(who))
		// A share that was copied over the directory has marked nothing. A store that came for a move has no log.
		neverJoined := exists(d.FileOf(who, LogFile)) && eraOf(folder) < era
		if who.Role != message.Storage || !exists(d.DataDir(who)) || !neverJoined && !exists(d.FileOf(who, outlivedFile)) {
			continue
		}
		aside := filepath.Join(d.Path, outlivedDir, fmt.Sprint(era), strconv.Itoa(who.Index))
		if err := errors.Join(os.MkdirAll(filepath.Dir(aside), 0o700), os.Rename(folder, aside), files.SyncFilesystem(d.Path)); err != nil {
			return fmt.Errorf("cannot set aside the lost network's store of %s: %w", who, err)
		}
	}
	return nil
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
