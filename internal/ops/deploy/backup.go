package deploy

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/platform/logs"
	"example.com/levee/internal/proto/message"
)

// BackupDir returns where a process puts the copy of its store that it is sending.
func (d *Directory) BackupDir(who message.Addr) string { return d.FileOf(who, "outgoing") }

// SavePlan copies all that defines the network, and none of its data: the
// plan, the scenario and the keys. Machines' shares can be made again from it.
func (d *Directory) SavePlan(to string) error {
	return d.copyPlan(".", to, func(string) bool { return true })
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
		if !d.definesNetwork(name) || !wanted(name) {
			continue
		}
		info, err := os.Stat(d.File(name))
		switch {
		case errors.Is(err, os.ErrNotExist) && entry.IsDir():
			continue // a running process has just removed it
		case err != nil:
		case info.IsDir() && holdsPlan(name):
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

// holdsPlan reports whether a folder is a role's or a process's.
func holdsPlan(folder string) bool {
	parts := strings.Split(folder, "/")
	return len(parts) <= 2 && slices.Contains([]message.Role{message.Control, message.Storage, message.Radio, message.Sensors}, message.Role(parts[0]))
}

// definesNetwork leaves out what belongs to one run. On one machine, cluster.json does.
func (d *Directory) definesNetwork(name string) bool {
	base := filepath.Base(name)
	return !slices.Contains([]string{lockFile, LogFile, LogFile + logs.OlderSuffix, AddressFile}, base) && filepath.Ext(base) != ".new" && (base != InfoFile || len(d.Hosts()) > 0)
}
