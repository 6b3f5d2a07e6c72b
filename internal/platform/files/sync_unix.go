//go:build unix && !linux

package files

import "syscall"

// SyncFilesystem makes every write durable on the filesystem that holds dir.
func SyncFilesystem(string) error {
	syscall.Sync()
	return nil
}
