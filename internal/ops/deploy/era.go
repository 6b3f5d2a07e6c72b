package deploy

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/revision"
)

// A restored network has the keys and the addresses of the one that it came from. Either may
// be the real one, so neither's directory may change the other's machines.

// ErrOtherEra means that a directory and the network at its addresses are on different sides of a restore.
var ErrOtherEra = errors.New("this directory is not that of the network which runs at its addresses")

// ErrOtherStore means that a store and the directory that it is in are on different sides of a restore.
var ErrOtherStore = errors.New("the store of a lost network, or of another restore")

// Era returns that of the restore which made the directory, or 0 if none did, or one by 0.3.0 or earlier.
func (d *Directory) Era() revision.Era { return d.manifest.Era }

// KnownEra is Era, or that of the directory's revisions if an earlier release has left the manifest behind them.
// A share with no storage or control process has none.
func (d *Directory) KnownEra() revision.Era { return max(d.manifest.Era, d.keptEra) }

// Practice reports whether the network is a copy that was restored for practice.
func (d *Directory) Practice() bool { return d.manifest.Practice }

// readKeptEra passes over damaged files, which whoever needs them reports.
func (d *Directory) readKeptEra() revision.Era {
	processes := d.On(d.manifest.Share)
	i := slices.IndexFunc(processes, HasStore)
	if d.manifest.Share == "" || i < 0 {
		return eraOf(d.Path)
	}
	k, _ := d.ReadKeys(processes[i])
	return max(eraOf(d.Path), eraOf(d.File(ProcessDir(processes[i]))), revision.LastEra(k.Revisions))
}

// KeptRevisions returns those in a folder, unchecked. A damaged file gives none.
func KeptRevisions(folder string) (kept []revision.Signed) {
	_ = files.ReadJSON(filepath.Join(folder, revisionsFile), &kept)
	return kept
}

// CheckKeptRevisions returns any damage to those in a process's folder. Without its keys, their signatures go unchecked.
func CheckKeptRevisions(folder string) error {
	var kept []revision.Signed
	var k Keys
	path := filepath.Join(folder, revisionsFile)
	if err := files.ReadJSON(path, &kept); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if len(kept) > 0 && files.ReadChecked(filepath.Join(folder, keysFile), &k) == nil && (k.Authority != nil || k.Public != nil) {
		if err := k.emptyBook().Adopt(kept...); err != nil {
			return fmt.Errorf("%s is damaged: %w", path, err)
		}
	}
	return nil
}

func eraOf(folder string) revision.Era { return revision.LastEra(KeptRevisions(folder)) }

// checkEra refuses an update from the other side of a restore.
func (d *Directory) checkEra(u Update) error {
	theirs := u.Era
	if d.KnownEra() == 0 && !slices.ContainsFunc(d.On(d.manifest.Share), HasStore) {
		theirs = u.Manifest.Era
	}
	if theirs != d.KnownEra() {
		return fmt.Errorf("%w: the machine is of era %d, and the directory of era %d. "+
			"If the machine has outlived its network, read it with 'levee salvage', and run its restored share from an empty directory", ErrOtherEra, d.KnownEra(), theirs)
	}
	return nil
}

// checkEra asks the control center before anything is signed or any machine is told. No other
// failure to ask stops the change, since the control processes may be the ones to move.
func (c *HostChange) checkEra(ctx context.Context) error {
	if c.Learn == nil {
		return nil
	}
	if _, err := c.revise(func(r *Root) error { return c.Learn(ctx, r) }); errors.Is(err, ErrOtherEra) {
		return fmt.Errorf("nothing was changed, since %w", err)
	}
	return nil
}

// entering returns the directory without the amendments of a network that was lost before the era.
// A survivor that 0.4.0 let in may still have those.
func (d *Directory) entering(era revision.Era) *Directory {
	if era <= d.manifest.Era {
		return d
	}
	entered := *d
	entered.Plan, entered.manifest.Amendments, entered.manifest.Era = d.Plan.Origin(), nil, era
	return &entered
}
