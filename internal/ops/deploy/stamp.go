package deploy

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/shard/office"
)

// Stamp says which network a store belongs to, of those that have the same keys. It is a stored format.
// It is kept in the store, since any file beside that can be left behind or copied over.
type Stamp struct {
	Era      revision.Era `json:"era"`
	Practice bool         `json:"practice,omitempty"`
}

func (d *Directory) stamp() Stamp { return Stamp{d.KnownEra(), d.Practice()} }

// StampStore must be called before a node is given a store. One with no stamp must have passed CheckStore.
func (d *Directory) StampStore(store disk.Disk) error {
	own, _ := json.Marshal(d.stamp()) // numbers always encode
	if found := store.Get(disk.StampKey); found == nil {
		store.Write(disk.Change{Key: disk.StampKey, Value: own})
	} else if !bytes.Equal(found, own) {
		return ErrOtherStore
	}
	return nil
}

// ReadStamp returns a store's stamp. It returns nil if there is none, as in those of 0.4.0 and before.
func ReadStamp(scan disk.Scanner) (stamp *Stamp, err error) {
	err = scan(disk.StampKey, disk.End(disk.StampKey), func(_, value []byte) bool { return json.Unmarshal(value, &stamp) != nil })
	return stamp, err
}

// CheckStore refuses a process's store that is of another era, and so must not be opened, overwritten or deleted.
// One that cannot be read passes, since its process only sets it aside.
func (d *Directory) CheckStore(who message.Addr) error {
	if !exists(d.DataDir(who)) {
		return nil
	}
	var stamp *Stamp
	used := false
	err := pebbledisk.Read(d.DataDir(who), func(scan disk.Scanner) (err error) {
		if stamp, err = ReadStamp(scan); err != nil {
			return err
		}
		return scan(disk.OwnerKey, disk.End(disk.OwnerKey), func(_, _ []byte) bool { used = true; return false })
	})
	own := err != nil || !used
	switch folder := d.File(ProcessDir(who)); {
	case errors.Is(err, pebbledisk.ErrInUse):
		return fmt.Errorf("%s: %w", d.DataDir(who), err)
	case stamp != nil:
		own = *stamp == d.stamp()
	case !own && !d.manifest.Stamped: // a folder that has never run has only what a restore or a move gave it
		own = !exists(filepath.Join(folder, LogFile)) || eraOf(folder) == d.KnownEra()
	}
	if own {
		return nil
	}
	return fmt.Errorf("%s is %w, and is left as it is: read it with 'levee salvage', and run this machine's share from an empty directory",
		d.DataDir(who), ErrOtherStore)
}

// CheckSpent is CheckStore for a store that is about to be deleted or overwritten since its process runs elsewhere.
// Release 0.4.0 let a surviving store join a restored network. That one may run on, but no other need have its readings.
func (d *Directory) CheckSpent(who message.Addr) error {
	if err := d.CheckStore(who); err != nil || !d.survived(who) {
		return err
	}
	return fmt.Errorf("%s is %w, and is left as it is: read it with 'levee salvage' and 'levee import', and then delete %s",
		d.DataDir(who), ErrOtherStore, d.File(ProcessDir(who)))
}

// survived reports whether a storage node's folder is from before a restore by 0.4.0, which has yet to sort out the machine's folders.
// Its keys are then the lost network's, or else it was marked when a share was copied over them.
func (d *Directory) survived(who message.Addr) bool {
	era := d.KnownEra()
	if who.Role != message.Storage || d.manifest.Stamped || !exists(d.DataDir(who)) || !exists(d.FileOf(who, keysFile)) ||
		exists(d.File(fmt.Sprintf("lost-network/%d/sorted", era))) {
		return false
	}
	k, _ := d.ReadKeys(who) // damaged ones count as the lost network's
	return revision.LastEra(k.Revisions) < era || exists(d.FileOf(who, fmt.Sprintf("before-era-%d", era)))
}

// restamp makes a backup's store this directory's.
func (d *Directory) restamp(dir string, undated bool) error {
	return pebbledisk.Edit(dir, func(store disk.Disk) error {
		store.Write(disk.Delete(disk.StampKey))
		if undated {
			store.Write(office.ForgetBackup())
		}
		return d.StampStore(store)
	})
}
