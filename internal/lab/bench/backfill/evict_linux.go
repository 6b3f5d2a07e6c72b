package backfill

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// evict drops the files under dir from the kernel's page cache.
func evict(dir string) error {
	return eachFile(dir, func(path string, _ int64) error {
		f, err := os.Open(path)
		if err != nil {
			return err
		}
		return errors.Join(unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED), f.Close())
	})
}
