package deploy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// restoringDir is the first thing that a restore makes and the last that it removes.
// It has the lock that the restore holds meanwhile.
const restoringDir = "restoring"

// Restoring says how to make a network from a backup.
type Restoring struct {
	Field FieldReader
	// Fill writes one shard's store into a folder. Every replica gets that store, and the storage nodes copy their logs back from them.
	Fill func(shard int, dir string) error
	// Lacking has the subregions of the shards that have none.
	Lacking []int
	// Practice makes a copy: see Directory.Practice.
	Practice bool
	// Retention replaces the plan's, unless it is 0.
	Retention time.Duration
	// Revisions are those that the stores' processes knew, if the plan may lack some.
	Revisions []revision.Signed
	// Undated says that the stores went on after any backup whose date they bear.
	Undated bool
}

// Restore makes a network in an empty directory, from a backup's plan.
// A restore that breaks off cannot be started, and is finished by making it again.
func (d *Directory) Restore(ctx context.Context, path string, how Restoring) (*Directory, error) {
	return d.restorePlan(path, func(restored *Directory) error {
		if err := restored.WithRoot(how.beginEra); err != nil {
			return err
		}
		fillStores := func() error {
			for _, index := range restored.Plan.ActiveControls() {
				who := message.ControlAddr(index)
				store := filepath.Join(restored.HomeOf(who), ProcessDir(who), StoreDir)
				if err := errors.Join(ctx.Err(), how.Fill(restored.Plan.Serves(index), store)); err != nil {
					return err
				}
				if err := errors.Join(restored.restamp(store, how.Undated), files.CedeAll(filepath.Dir(store))); err != nil {
					return err
				}
			}
			return nil
		}
		// Every process starts under this plan, whatever the directory that was saved had seen of its growth and its rekeys.
		restored.manifest.Keyed = len(restored.Plan.Growth)
		if restored.Spread() {
			return restored.writeShares(ctx, how.Field, fillStores)
		}
		if err := restored.renewKeys(); err != nil {
			return err
		}
		return fillStores()
	})
}

// RestoreAuthority makes again, in the same era, only the directory from which a network on several machines is run.
func (d *Directory) RestoreAuthority(path string) (*Directory, error) {
	if !d.Spread() {
		return nil, errors.New("the network ran on one machine, whose directory has its stores too, so it can only be restored as a whole")
	}
	return d.restorePlan(path, func(*Directory) error { return nil })
}

// restorePlan copies the plan into an empty directory, has finish add to it, and writes the manifest last.
func (d *Directory) restorePlan(path string, finish func(*Directory) error) (_ *Directory, err error) {
	restored, err := d.manifest.at(path)
	if err != nil {
		return nil, err
	}
	held, err := beginRestore(path)
	if err != nil {
		return nil, err
	}
	defer func() {
		var left error
		if err != nil {
			left = clearRestore(path)
		}
		if left == nil {
			left = errors.Join(os.RemoveAll(filepath.Join(path, restoringDir)), files.Sync(path))
		}
		err = errors.Join(err, left, held.Close())
	}()
	plan, err := d.PlanFiles()
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(plan, func(name string, _ []byte) bool { return strings.HasPrefix(name, ManifestFile) })
	if err := plan.Write(path); err != nil {
		return nil, err
	}
	if err := finish(restored); err != nil {
		return nil, err
	}
	return restored, restored.commit()
}

// beginEra tells a restored network from the lost one, and from what that did after the backup.
func (how Restoring) beginEra(r *Root) error {
	if err := r.Learn(how.Revisions); err != nil {
		return err
	}
	now := api.TimeOf(time.Now())
	change := revision.NewRestore(r.State(), now)
	change.Restore.Lacking = how.Lacking
	r.manifest.Era, r.manifest.Stamped, r.manifest.Practice = change.Restore.Era, true, r.Practice() || how.Practice
	if err := r.Revise(nil, change); err != nil {
		return err
	}
	if how.Practice { // a request that names no era must not reach the real network with the copy's token
		if _, err := r.Rotate(nil, revision.OperatorToken, revision.ViewerToken); err != nil {
			return err
		}
	}
	if how.Retention == 0 {
		return nil
	}
	action := &api.Action{At: now, What: api.VerbSettings, Subject: fmt.Sprintf("retention from %v to %v", api.Duration(r.Plan.Retention), api.Duration(how.Retention)),
		By: "restore", Comment: "keeps the readings of an old backup until an operator decides"}
	return r.Revise(action, revision.Change{Amend: &roster.Amendment{Edition: r.Plan.Edition() + 1, Retention: how.Retention}})
}

// PostsTo returns where a saved plan has the network's alarms posted, or "" if it does not say.
func (d *Directory) PostsTo() (address string) {
	if from, err := d.issuer(); err == nil {
		amended, _ := from.authority.OpenWebhook(d.Plan.Webhook()) // with none there is none
		revised, _ := from.authority.OpenWebhook(from.book.State().Webhook())
		_ = files.ReadChecked(d.File(WebhookFile), &address)
		address = cmp.Or(amended, revised, address)
	}
	return address
}

// DistrictsPostTo returns where it has those of each district posted.
func (d *Directory) DistrictsPostTo() (addresses []string) {
	if from, err := d.issuer(); err == nil {
		for _, district := range d.Plan.DistrictIDs() {
			address, _ := from.authority.OpenWebhook(d.Plan.WebhookOf(district)) // with none there is none
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// renewKeys writes every process's keys anew, on one machine.
func (d *Directory) renewKeys() error {
	from, err := d.issuer()
	if err != nil {
		return err
	}
	return d.writeKeys(from, d.On(""))
}

// beginRestore takes a directory that is empty, or has only a restore that broke off and of which nothing has run.
func beginRestore(path string) (io.Closer, error) {
	started, _ := filepath.Glob(filepath.Join(path, sharesDir, "*", lockFile))
	if len(contentsOf(path)) > 0 && (checkRestored(path) == nil || len(started) > 0) {
		return nil, fmt.Errorf("%s is not empty: restore into a new directory", path)
	}
	held, err := Lock(filepath.Join(path, restoringDir))
	if err != nil {
		return nil, err
	}
	if err := errors.Join(files.Sync(path), clearRestore(path)); err != nil {
		return nil, errors.Join(err, held.Close())
	}
	return held, nil
}

// clearRestore removes all that a restore has written. The shares' manifests go first, so that no share outlasts its store.
func clearRestore(path string) (err error) {
	manifests, _ := filepath.Glob(filepath.Join(path, sharesDir, "*", ManifestFile))
	for _, manifest := range manifests {
		if err := errors.Join(os.Remove(manifest), files.Sync(filepath.Dir(manifest))); err != nil {
			return err
		}
	}
	for _, entry := range contentsOf(path) {
		if entry.Name() != restoringDir {
			err = errors.Join(err, os.RemoveAll(filepath.Join(path, entry.Name())))
		}
	}
	return err
}

// checkRestored fails for a directory that a restore has begun and not finished.
func checkRestored(path string) error {
	if _, err := os.Stat(filepath.Join(path, restoringDir, lockFile)); err != nil {
		return nil //nolint:nilerr // no restore has left its mark
	}
	return fmt.Errorf("the restore into %s is not finished: if it has broken off, give 'levee restore' again", path)
}

// contentsOf lists a directory, but for the folder that every new ext4 volume has.
func contentsOf(path string) []os.DirEntry {
	entries, _ := os.ReadDir(path)
	return slices.DeleteFunc(entries, func(e os.DirEntry) bool { return e.Name() == "lost+found" })
}

// restoredStore returns a store of a control process's shard from a restored share that is not running, or "".
// Until storage has copied its logs back, such stores are the only copies. Later they are as good as any old disk.
func (w shareWriter) restoredStore(who message.Addr) string {
	if who.Role != message.Control || w.issuer.book.State().Era == 0 {
		return ""
	}
	for index := range w.Plan.Controls() {
		stores, _ := filepath.Glob(filepath.Join(w.SharePath("*"), ProcessDir(message.ControlAddr(index)), StoreDir))
		for _, store := range stores {
			if w.Plan.Serves(index) == w.Plan.Serves(who.Index) && idle(filepath.Join(store, "..", "..", "..")) {
				return store
			}
		}
	}
	return ""
}

// idle reports whether a folder has a whole share, from which no supervisor runs.
func idle(share string) bool {
	if _, err := Open(share); err != nil {
		return false
	}
	held, err := Lock(share)
	return err == nil && held.Close() == nil
}
