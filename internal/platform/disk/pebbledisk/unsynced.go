package pebbledisk

import "github.com/cockroachdb/pebble/v2/vfs"

// Unsynced is the machine's file system, less its syncs. It is for filling hundreds of stores that count for nothing
// until the caller has closed them and synced the whole file system.
var Unsynced vfs.FS = unsyncedFS{vfs.Default}

type unsyncedFS struct{ vfs.FS }

type unsyncedFile struct{ vfs.File }

func (fs unsyncedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return unsynced(fs.FS.Create(name, category))
}

func (fs unsyncedFS) ReuseForWrite(oldname, newname string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return unsynced(fs.FS.ReuseForWrite(oldname, newname, category))
}

func (fs unsyncedFS) OpenDir(name string) (vfs.File, error) { return unsynced(fs.FS.OpenDir(name)) }

func unsynced(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return unsyncedFile{f}, nil
}

func (unsyncedFile) Sync() error                { return nil }
func (unsyncedFile) SyncData() error            { return nil }
func (unsyncedFile) SyncTo(int64) (bool, error) { return true, nil }
