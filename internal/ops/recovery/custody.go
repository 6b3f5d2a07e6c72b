package recovery

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"filippo.io/age"

	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/platform/files"
)

// State says how far a key has come.
type State string

// The states.
const (
	// Unused has sealed no backup yet.
	Unused State = "unused"
	// Unconfirmed has sealed backups, and may exist only on this machine.
	Unconfirmed State = "unconfirmed"
	// Confirmed is known to be kept somewhere else.
	Confirmed State = "confirmed"
)

// Record is recovery.json: the key to which the next backup is sealed. It is a stored format.
type Record struct {
	Public string `json:"public"`
	State  State  `json:"state"`
}

// Read returns a directory's record. That has no Public if no key has been made.
func Read(dir string) (record Record, _ error) {
	err := files.ReadChecked(filepath.Join(dir, deploy.RecoveryFile), &record)
	if errors.Is(err, fs.ErrNotExist) {
		return Record{}, nil
	} else if err != nil {
		return Record{}, fmt.Errorf("%w\n'levee recovery-key new' replaces it", err)
	}
	return record, nil
}

// Ensure returns the network's record, and makes its first key if it has none.
// Like all that changes the record, it takes the root, so that commands take turns.
func Ensure(root *deploy.Root) (Record, error) {
	record, err := Read(root.Path)
	if err != nil || record.Public != "" {
		return record, err
	}
	return Renew(root)
}

// Renew makes a key, to which backups are sealed from now on.
func Renew(root *deploy.Root) (Record, error) {
	key, err := age.GenerateX25519Identity()
	if err != nil {
		return Record{}, err
	}
	// The private half is durable first, so that nothing is ever sealed to a key that nobody has.
	if err := keep(root.Directory, Keys{key}); err != nil {
		return Record{}, err
	}
	record := Record{Public: key.Recipient().String(), State: Unused}
	return record, record.write(root)
}

// Adopt has backups sealed to a key that was made elsewhere, and whose private half stays there.
func Adopt(root *deploy.Root, public string) (Record, error) {
	public, err := ParsePublic(public)
	if err != nil {
		return Record{}, err
	}
	record := Record{Public: public, State: Confirmed}
	if own, _ := Here(root.Directory); own.Only(public) != nil { // it was made here, so naming it shows no copy
		record.State = Unconfirmed
	}
	return record, record.write(root)
}

// Use returns the public half to which a backup is to be sealed. Until a copy elsewhere is confirmed, it sees to a spare.
func Use(root *deploy.Root) (public string, _ error) {
	record, err := Ensure(root)
	if err != nil || record.State == Confirmed {
		return record.Public, err
	}
	if keys, _ := Here(root.Directory); keys.Only(record.Public) != nil && Spare(record.Public) == nil {
		_ = writeSpare(record.Public, keys, root.Plan.ID()) // a service's user may have no home, and Places then lists no spare
	}
	if record.State == Unconfirmed {
		return record.Public, nil
	}
	record.State = Unconfirmed
	return record.Public, record.write(root)
}

// Confirm takes the operator's copy as proof that the key is kept elsewhere, and removes this user's spare.
func Confirm(root *deploy.Root, copied Keys) (Record, error) {
	record, err := Ensure(root)
	if err != nil {
		return record, err
	}
	if copied.Only(record.Public) == nil {
		return record, fmt.Errorf("that is the key %s, but backups are sealed to %s: save what 'levee recovery-key show' prints",
			strings.Join(copied.Publics(), " and "), record.Public)
	}
	record.State = Confirmed
	if err := record.write(root); err != nil {
		return record, err
	}
	return record, removeSpare(record.Public)
}

// Inherit gives a restored directory the key that opened its backup, unless that is known to be kept elsewhere.
// Its only other copy may be in the lost network's directory, which is about to be deleted.
func Inherit(restored *deploy.Directory, keys Keys) error {
	record, err := Read(restored.Path)
	if err != nil || record.State == Confirmed || keys.Only(record.Public) == nil {
		return err
	}
	return keep(restored, keys.Only(record.Public))
}

// Here returns the private halves that this machine has: the directory's, and this user's spare of the present one.
func Here(d *deploy.Directory) (Keys, error) {
	keys, err := readKeys(d.File(deploy.RecoveryKeyFile))
	record, unread := Read(d.Path)
	return keys.with(Spare(record.Public)), errors.Join(err, unread)
}

// Places lists the files on this machine that are known to have a key's private half.
func Places(dir, public string) (paths []string) {
	spare, _ := SparePath(public) // no file has an empty name
	for _, path := range []string{filepath.Join(dir, deploy.RecoveryKeyFile), spare} {
		if keys, _ := ReadFile(path); keys.Only(public) != nil {
			paths = append(paths, path)
		}
	}
	return paths
}

// keep adds to the directory's keys. It does not write over a file that it cannot read.
func keep(d *deploy.Directory, more Keys) error {
	path := d.File(deploy.RecoveryKeyFile)
	keys, err := readKeys(path)
	if err != nil {
		return fmt.Errorf("%w\nMend that file from your copy, or move it away", err)
	}
	return writeKeys(path, keys.with(more), d.Plan.ID())
}

func (r Record) write(root *deploy.Root) error {
	return errors.Join(files.RewriteChecked(root.File(deploy.RecoveryFile), r), files.Sync(root.Path))
}
