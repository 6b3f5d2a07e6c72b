package deploy

import (
	"errors"
	"io/fs"
	"os"

	"example.com/levee/internal/platform/files"
)

// fillingFile says that the directory's stores are being filled, and belong to no network yet. It goes before the manifest is written.
const fillingFile = "unfinished-past"

func (d *Directory) fill(write func(*Directory) error) error {
	if err := files.Write(d.File(fillingFile), nil); err != nil {
		return err
	}
	if err := write(d); err != nil {
		return errors.Join(err, d.dropUnfilled())
	}
	return os.Remove(d.File(fillingFile))
}

// dropUnfilled deletes the stores of a filling that broke off, if there was one.
func (d *Directory) dropUnfilled() error {
	if _, err := os.Stat(d.File(fillingFile)); err != nil {
		return nil //nolint:nilerr // no filling has left its mark
	}
	stores, _ := fs.Glob(os.DirFS(d.Path), "storage/*/"+StoreDir) // the pattern is sound
	for _, store := range stores {
		if err := os.RemoveAll(d.File(store)); err != nil {
			return err
		}
	}
	return os.Remove(d.File(fillingFile))
}
