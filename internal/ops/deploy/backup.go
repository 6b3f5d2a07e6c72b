package deploy

import (
	"errors"
	"os"
	"path/filepath"

	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/message"
)

// BackupDir returns where a process puts the copy of its store that it is sending.
func (d *Directory) BackupDir(who message.Addr) string {
	return pebbledisk.Near(d.DataDir(who), outgoingDir)
}

// SavePlan copies all that defines the network, and none of its data: the
// plan, the scenario and the keys. Machines' shares can be made again from it.
func (d *Directory) SavePlan(to string) error {
	return d.copyPlan(".", to, d.defines)
}

// CheckRoot fails unless the directory has the CA's key, without which no plan is whole.
func (d *Directory) CheckRoot() error {
	_, err := d.Operator()
	return err
}

// copyPlan follows symbolic links, since any folder may have been put on another disk.
func (d *Directory) copyPlan(folder, to string, wanted func(name string) bool) error {
	entries, err := os.ReadDir(d.File(folder))
	if err != nil {
		return err
	}
	for _, entry := range entries {
		name := filepath.Join(folder, entry.Name())
		if !wanted(name) {
			continue
		}
		info, err := os.Stat(d.File(name))
		switch {
		case errors.Is(err, os.ErrNotExist) && entry.IsDir():
			continue // a running process has just removed it
		case err != nil:
		case info.IsDir():
			err = d.copyPlan(name, to, wanted)
		case info.Mode().IsRegular():
			err = copyFile(d.File(name), filepath.Join(to, name))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func copyFile(from, to string) error {
	data, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	return files.Write(to, data)
}
