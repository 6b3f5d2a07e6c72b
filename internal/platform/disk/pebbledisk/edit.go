package pebbledisk

import (
	"errors"

	"example.com/levee/internal/platform/disk"
)

// Edit changes a store that nobody has open, and makes that durable. It fails if the store is damaged.
func Edit(dir string, change func(disk.Disk) error) error {
	var damage error
	store, err := Open(dir, Options{Synced: func(uint64) {}, Fail: func(err error) { panic(err) }, SetAside: func(err error, _ string) { damage = err }})
	if err != nil {
		return err
	}
	err = change(store)
	store.Sync(1)
	return errors.Join(err, damage, store.Close())
}
