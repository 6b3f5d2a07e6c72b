package files

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// Cede gives a file that root has made to the owner of the first of some others that is not root's. So a
// command that is given with sudo leaves nothing that a service's own user cannot read.
func Cede(path string, like ...string) {
	if os.Geteuid() != 0 {
		return
	}
	for _, other := range like {
		if user, group := Owner(other); user != 0 {
			_ = os.Lchown(path, user, group) // some file systems have no owners
			return
		}
	}
}

// MakeCededDir is os.MkdirAll for private directories. Each that root makes goes to the owner of its parent.
func MakeCededDir(path string) error {
	path = filepath.Clean(path)
	parent := filepath.Dir(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || path == parent {
		return os.MkdirAll(path, 0o700)
	}
	if err := cmp.Or(MakeCededDir(parent), os.MkdirAll(path, 0o700)); err != nil {
		return err
	}
	Cede(path, parent)
	return nil
}

// CedeAll gives everything in a directory that root has just filled to the directory's owner.
func CedeAll(dir string) error {
	user, group := Owner(dir)
	if os.Geteuid() != 0 || user == 0 {
		return nil
	}
	root, err := os.OpenRoot(dir) // no link leads out of it
	if err != nil {
		return err
	}
	err = fs.WalkDir(root.FS(), ".", func(name string, _ fs.DirEntry, err error) error {
		_ = root.Lchown(name, user, group) // some file systems have no owners
		return err
	})
	return errors.Join(err, root.Close())
}
