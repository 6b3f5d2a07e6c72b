package deploy

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.com/levee/internal/platform/files"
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
	return !slices.Contains([]string{lockFile, LogFile, AddressFile}, base) && filepath.Ext(base) != ".new" && (base != InfoFile || len(d.Hosts()) > 0)
}

// contentsOf lists a directory, but for the folder that every new ext4 volume has.
func contentsOf(path string) []os.DirEntry {
	entries, _ := os.ReadDir(path)
	return slices.DeleteFunc(entries, func(e os.DirEntry) bool { return e.Name() == "lost+found" })
}

// Restore makes a network in an empty directory, from a plan that SavePlan
// wrote. fill writes one shard's store into a folder. Every replica gets that
// store, and the storage nodes copy their logs back from them once they run.
func (d *Directory) Restore(ctx context.Context, path string, field FieldReader, fill func(shard int, dir string) error) (_ *Directory, err error) {
	if len(contentsOf(path)) > 0 {
		return nil, fmt.Errorf("%s is not empty: restore into a new directory", path)
	}
	restored, err := d.manifest.at(path)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			for _, entry := range contentsOf(path) {
				err = errors.Join(err, os.RemoveAll(filepath.Join(path, entry.Name())))
			}
		}
	}()
	// The manifest comes last, so that no restore that broke off can be started.
	if err := d.copyPlan(".", path, func(name string) bool { return !strings.HasPrefix(name, ManifestFile) }); err != nil {
		return nil, err
	}
	if err := restored.beginEra(); err != nil {
		return nil, err
	}
	if len(d.Hosts()) > 0 {
		if err := restored.WriteShares(ctx, field); err != nil {
			return nil, err
		}
	}
	for _, index := range d.Plan.ActiveControls() {
		who, root := message.Addr{Role: message.Control, Index: index}, path
		if len(d.Hosts()) > 0 {
			root = restored.SharePath(d.HostOf(who))
		}
		if err := errors.Join(ctx.Err(), fill(d.Plan.Serves(index), filepath.Join(root, ProcessDir(who), StoreDir))); err != nil {
			return nil, err
		}
	}
	return restored, restored.commit()
}
