package deploy

import (
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"example.com/levee/internal/platform/files"
)

// A network's directory belongs to the user who runs it, also when an operator gives a command there as root.

// makeFolder makes one in a network's directory, for that directory's owner.
func makeFolder(dir, name string) error {
	if err := os.MkdirAll(filepath.Join(dir, name), 0o700); err != nil {
		return err
	}
	for ; name != "."; name = filepath.Dir(name) {
		files.Cede(filepath.Join(dir, name), dir)
	}
	return nil
}

// openLock opens a lock's file, or makes it.
func openLock(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	files.Cede(path, path, filepath.Dir(path))
	return file, err
}

// lockChanges lets one command at a time change the network from a directory.
func lockChanges(dir string) (io.Closer, error) {
	if err := makeFolder(dir, applyLockDir); err != nil {
		return nil, err
	}
	return Lock(filepath.Join(dir, applyLockDir))
}

// RefuseRoot keeps root from running stores that another user has run last, who could then not open them again.
// A store makes its log anew at each start.
func RefuseRoot(dir string) error {
	logs, _ := fs.Glob(os.DirFS(dir), "*/*/"+StoreDir+"/*.log") // the pattern is valid
	owner := func(name string) int {
		user, _ := files.Owner(filepath.Join(dir, name))
		return user
	}
	if os.Geteuid() != 0 || len(logs) == 0 || slices.ContainsFunc(logs, func(name string) bool { return owner(name) == 0 }) || owner(lockFile) == 0 {
		return nil
	}
	return fmt.Errorf("user %d runs the network in %s, and could not start it again after root: use \"sudo -u '#%[1]d'\", or first 'chown -R root: %[2]s'", owner(logs[0]), dir)
}
