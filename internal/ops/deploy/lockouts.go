package deploy

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"

	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/revision"
)

// A copy of the root's directory may lack a rotation or rekey that another copy has signed. Its own then gives out the
// secrets that are in use already. Only the network's revisions can show that, so each stays on a list until they have been read.

// uncheckedFile has the generation of each lock-out that was signed here and has yet to be checked, by what it locks out.
const uncheckedFile = "unchecked.json"

func (r *Root) uncheckedLockouts() (map[string]int, error) {
	unchecked := map[string]int{}
	if err := files.ReadJSON(r.File(uncheckedFile), &unchecked); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w. Delete it, and repeat any rotation or rekey that did not succeed", err)
	}
	return unchecked, nil
}

// HasUncheckedLockouts reports whether a rotation or rekey that was signed here may have yet to be confirmed.
func (r *Root) HasUncheckedLockouts() bool {
	unchecked, err := r.uncheckedLockouts()
	return err != nil || len(unchecked) > 0
}

// noteLockouts must be called before a change is signed.
func (r *Root) noteLockouts(change revision.Change) error {
	lockouts := change.Lockouts()
	if len(lockouts) == 0 {
		return nil
	}
	unchecked, err := r.uncheckedLockouts()
	if err != nil {
		return err
	}
	maps.Copy(unchecked, lockouts)
	return r.writeUnchecked(unchecked)
}

func (r *Root) writeUnchecked(unchecked map[string]int) error {
	if len(unchecked) == 0 {
		return os.Remove(r.File(uncheckedFile))
	}
	return errors.Join(files.WriteJSON(r.File(uncheckedFile), unchecked), files.Sync(r.Path))
}

// CheckLockouts fails if a rotation or rekey that was signed here has replaced nothing. It must be called once
// the root's revisions are published, and has learn read the network's.
func (r *Root) CheckLockouts(learn func() error) error {
	unchecked, err := r.uncheckedLockouts()
	if len(unchecked) == 0 {
		return err
	}
	if err := learn(); err != nil {
		return fmt.Errorf("the change is published, but could not be checked: confirm it with 'levee revisions publish'\n%w", err)
	}
	maps.DeleteFunc(unchecked, func(name string, generation int) bool { return !r.State().Collides(name, generation) })
	err = r.writeUnchecked(unchecked)
	for _, name := range slices.Sorted(maps.Keys(unchecked)) {
		command := "rekey"
		if name == revision.OperatorToken || name == revision.ViewerToken {
			command = "tokens rotate"
		}
		err = errors.Join(err, fmt.Errorf("'levee %[1]s %[2]s' may have locked nobody out, since another copy of this directory has given out the same secret: give 'levee %[1]s %[2]s' again", command, name))
	}
	return err
}
