package deploy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
)

// A restored network has the keys and the addresses of the one that it came from. Either may
// be the real one, so neither's directory may change the other's machines.

// ErrOtherEra means that a directory and the network at its addresses are on different sides of a restore.
var ErrOtherEra = errors.New("this directory is not that of the network which runs at its addresses")

// Era returns that of the restore which made the directory, or 0 if none did or an earlier release's did.
func (d *Directory) Era() revision.Era { return d.manifest.Era }

// KnownEra is Era, or else that of the directory's revisions, which an earlier release's restore has written too.
// A share with no storage or control process has none.
func (d *Directory) KnownEra() revision.Era { return cmp.Or(d.manifest.Era, d.keptEra) }

// readKeptEra passes over damaged files, which whoever needs them reports.
func (d *Directory) readKeptEra() (era revision.Era) {
	paths := []string{d.File(revisionsFile)}
	if processes := d.On(d.manifest.Share); d.manifest.Share != "" {
		if i := slices.IndexFunc(processes, HasStore); i >= 0 {
			k, _ := d.ReadKeys(processes[i])
			era, paths = revision.LastEra(k.Revisions), append(paths, d.FileOf(processes[i], revisionsFile))
		}
	}
	for _, path := range paths {
		var kept []revision.Signed
		_ = files.ReadJSON(path, &kept)
		era = max(era, revision.LastEra(kept))
	}
	return era
}

// Descent returns the eras through which the directory has come, or nil if it does not say.
func (d *Directory) Descent() revision.Descent { return d.manifest.Descent }

// joinedEra returns the latest era that a share's processes know of, if any of them keeps revisions, or the first that is late enough. It is
// later than the share's own if they outlived their network, and have joined the restored one. One that has moved since the restore cannot.
func (d *Directory) joinedEra(enough revision.Era) (era revision.Era, known bool) {
	for _, who := range slices.DeleteFunc(d.On(d.manifest.Share), func(who message.Addr) bool { return !HasStore(who) }) {
		k, err := d.ReadKeys(who)
		if err != nil {
			continue
		}
		book := k.emptyBook()
		addKept(book, d.FileOf(who, revisionsFile))
		addKept(book, d.File(revisionsFile))
		_ = book.Adopt(k.Revisions...)
		if era, known = max(era, book.State().Era), true; era >= enough {
			break
		}
	}
	return era, known
}

// NoteFirstEra returns the era that a storage node was in when this release first ran it. It must be called before the
// node's book is opened, which may learn of a restore at once. Nothing else tells a survivor's store from one of a
// network that an earlier release restored, and only the latter's horizons bind.
func (d *Directory) NoteFirstEra(who message.Addr) (era revision.Era, _ error) {
	path := d.FileOf(who, firstEraFile)
	if err := files.ReadJSON(path, &era); !errors.Is(err, fs.ErrNotExist) {
		return era, nil //nolint:nilerr // a damaged file gives 0, and a node that passes for a survivor deletes nothing
	}
	era = eraOf(d.File(ProcessDir(who)))
	return era, errors.Join(files.Write(path, fmt.Appendln(nil, era)), files.Sync(filepath.Dir(path)))
}

// checkEra refuses an update from the other side of a restore.
func (d *Directory) checkEra(u Update) error {
	joined, known := d.joinedEra(u.Era)
	own, theirs := max(d.manifest.Era, joined), u.Era
	if !known {
		theirs = u.Manifest.Era
	}
	switch {
	case theirs > own:
		return fmt.Errorf("%w: the machine is still part of the network that it was restored from. If that is lost, give the machine its restored share", ErrOtherEra)
	case theirs < own:
		return fmt.Errorf("%w: the machine is part of a later restore, so use the directory which that made", ErrOtherEra)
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
func (d *Directory) entering(era revision.Era) *Directory {
	if era <= d.manifest.Era {
		return d
	}
	entered := *d
	entered.Plan, entered.manifest.Amendments, entered.manifest.Era = d.Plan.Origin(), nil, era
	entered.manifest.Descent = nil
	return &entered
}

// CheckOwnStore refuses a control process's folder that has been brought over from the lost network. The
// process would take that store's horizons for the backup's, and have all that was restored deleted again.
func (d *Directory) CheckOwnStore(who message.Addr, k Keys) error {
	if who.Role != message.Control {
		return nil
	}
	kept := k.emptyBook()
	addKept(kept, d.FileOf(who, revisionsFile))
	state := kept.State()
	// A restored folder has no revisions either until it has run. The other has old keys or, if the share was copied over it, a mark.
	unrevised := revision.LastEra(k.Revisions) < d.manifest.Era || exists(d.FileOf(who, unrevisedFile))
	if state.Era < d.manifest.Era && (state.Number > 0 || unrevised && len(contentsOf(d.DataDir(who))) > 0) {
		return fmt.Errorf("%s is from before this network was restored: put back the folder that 'levee restore' made", d.File(ProcessDir(who)))
	}
	return nil
}

// NoteRevisions marks the folder of a control process that starts with none, for CheckOwnStore. A restore is a revision.
func (d *Directory) NoteRevisions(who message.Addr, s *revision.State) error {
	switch path := d.FileOf(who, unrevisedFile); {
	case who.Role != message.Control || exists(path) == (s.Number == 0):
		return nil
	case s.Number > 0:
		return os.Remove(path)
	default:
		return errors.Join(files.Write(path, nil), files.Sync(filepath.Dir(path)))
	}
}
