package files

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// SyncFilesystem makes every write durable on the filesystem that holds dir.
func SyncFilesystem(dir string) error {
	file, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(unix.Syncfs(int(file.Fd())), file.Close())
}
