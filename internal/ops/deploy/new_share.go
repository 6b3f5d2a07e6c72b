package deploy

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/revision"
)

// This is a machine's side of a replacement of the root. It saves its new share in one file, and installs that at its
// next start, while nothing runs. The file goes last, so after a power cut the next start does it all again.

const (
	newShareFile = "new-share.json"
	// takenFile has the Taken of the machine's last replacement. No call of the root writes it.
	takenFile = "root-taken.json"
)

// NewShare is a machine's share under a new root. On one machine its Update has only the Keys.
type NewShare struct {
	Update
	// Signers has every key that has signed for the Authority, the new one last.
	Signers []ed25519.PublicKey
	// Revisions names those that the new keys have signed.
	Revisions []revision.ID
}

// Taken is what a machine remembers of the last replacement that it has installed. It is a stored format.
type Taken struct {
	// Signer is the Authority's under that root. It is nil if the machine has installed none.
	Signer ed25519.PublicKey `json:"signer,omitempty"`
	// LeftOut has the revisions that the machine had then, and that its new share lacked.
	LeftOut []revision.Signed `json:"left_out,omitempty"`
}

// Known is a machine's word on its root. None of its revisions has been checked.
type Known struct {
	Taken
	Revisions []revision.Signed
}

// follows reports whether some signers include the machine's. If not, what it has signed since would no longer be genuine.
func (t Taken) follows(signers []ed25519.PublicKey) bool {
	return t.Signer == nil || slices.ContainsFunc(signers, func(key ed25519.PublicKey) bool { return key.Equal(t.Signer) })
}

var errUnknownRoot = errors.New("has a root that this directory does not know of")

func (d *Directory) readTaken() (t Taken, _ error) {
	if err := files.ReadJSON(d.File(takenFile), &t); !errors.Is(err, fs.ErrNotExist) {
		return t, err
	}
	return t, nil
}

// revisionFolders returns those of the processes that keep revisions here, or have left some.
func (d *Directory) revisionFolders() (folders []string) {
	for _, role := range Roles {
		found, _ := fs.Glob(os.DirFS(d.Path), string(role)+"/*/"+revisionsFile) // the pattern is valid
		for _, name := range found {
			folders = append(folders, d.File(filepath.Dir(name)))
		}
	}
	return folders
}

// keptBeyond returns the revisions that any process keeps here, but for those named.
func (d *Directory) keptBeyond(have []revision.ID) (all []revision.Signed) {
	for _, folder := range d.revisionFolders() {
		all = append(all, revision.Without(KeptRevisions(folder), slices.Concat(have, revision.IDsOf(all)))...)
	}
	return all
}

// Known returns the machine's word, without the revisions that the caller has.
func (d *Directory) Known(have []revision.ID) (Known, error) {
	taken, err := d.readTaken()
	return Known{taken, d.keptBeyond(have)}, err
}

// SaveNewShare has the machine install a share at its next start. Only the master key's holder may ask for that.
func (d *Directory) SaveNewShare(s NewShare) error {
	taken, err := d.readTaken()
	switch {
	case err != nil:
		return err
	case d.Spread() && s.Manifest.Share != d.Share():
		return fmt.Errorf("this is the share of %s, not of %s", d.Share(), s.Manifest.Share)
	case !taken.follows(s.Signers):
		return fmt.Errorf("it %w: use the directory that last replaced the root, or add --anew", errUnknownRoot)
	}
	return errors.Join(files.WriteJSON(d.File(newShareFile), s), files.Sync(d.Path))
}

// HasNewShare reports whether one waits for the next start.
func (d *Directory) HasNewShare() bool { return exists(d.File(newShareFile)) }

// InstallNewShare installs any that has been saved in a directory. The caller has its lock, and has started nothing.
// It rests on none of the files that the old root could write.
func InstallNewShare(path string) (installed bool, _ error) {
	if exists(filepath.Join(path, newRootFile)) { // on one machine, opening the root makes the share
		d, err := Open(path)
		if err == nil {
			err = d.WithRoot(func(*Root) error { return nil })
		}
		if err != nil {
			return false, err
		}
	}
	d := &Directory{Path: path}
	var s NewShare
	if err := files.ReadJSON(d.File(newShareFile), &s); errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if err := d.noteTaken(s); err != nil {
		return false, err
	}
	if err := d.replaceProcessFiles(s.Keys); err != nil {
		return false, err
	}
	if s.Manifest.Share != "" {
		err := errors.Join(files.RewriteChecked(d.File(machineFile), s.Machine), files.Write(d.File(ScenarioFile), s.Scenario), files.RewriteChecked(d.File(ManifestFile), s.Manifest))
		if err != nil {
			return false, err
		}
	}
	if err := files.Sync(path); err != nil {
		return false, err
	}
	return true, errors.Join(os.Remove(d.File(newShareFile)), files.Sync(path))
}

// noteTaken must come before any revision is deleted. An installation that is done again keeps what the first try found.
func (d *Directory) noteTaken(s NewShare) error {
	signer := s.Signers[len(s.Signers)-1]
	if earlier, err := d.readTaken(); err != nil || signer.Equal(earlier.Signer) {
		return err
	}
	return errors.Join(files.WriteJSON(d.File(takenFile), Taken{signer, d.keptBeyond(s.Revisions)}), files.Sync(d.Path))
}

// replaceProcessFiles gives the processes their new keys. Those bring all the revisions, so the old ones are deleted.
func (d *Directory) replaceProcessFiles(all []Keys) error {
	for _, folder := range d.revisionFolders() {
		if err := os.Remove(filepath.Join(folder, revisionsFile)); err != nil {
			return err
		}
	}
	var group errgroup.Group
	group.SetLimit(machinesAtOnce) // syncs that wait together share the disk's flushes
	for _, k := range all {
		group.Go(func() error {
			who, err := k.Identity.Names()
			if err != nil {
				return err
			}
			return errors.Join(makeFolder(d.Path, ProcessDir(who)), files.RewriteChecked(d.FileOf(who, keysFile), k), files.Sync(d.File(ProcessDir(who))))
		})
	}
	return group.Wait()
}
