package cluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.com/levee/internal/proto/message"
)

// BackupDir returns where a process puts the copy of its store that it is sending.
func (d *Directory) BackupDir(who message.Addr) string { return d.fileOf(who, "outgoing") }

// SavePlan copies all that defines the network, and none of its data: the
// plan, the scenario and the keys. Machines' shares can be made again from it.
func (d *Directory) SavePlan(to string) error {
	return d.copyPlan(to, func(string) bool { return true })
}

// CheckRoot fails unless the directory has the CA's key, without which no plan is whole.
func (d *Directory) CheckRoot() error {
	_, err := d.operator()
	return err
}

func (d *Directory) copyPlan(to string, wanted func(name string) bool) error {
	return fs.WalkDir(os.DirFS(d.Path), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && !holdsPlan(name):
			return fs.SkipDir
		case entry.IsDir() || !d.definesNetwork(name) || !wanted(name):
			return nil
		}
		data, err := os.ReadFile(d.file(name))
		if err != nil {
			return err
		}
		return writeFile(filepath.Join(to, name), data)
	})
}

// holdsPlan reports whether a folder is the directory itself, a role's or a process's.
func holdsPlan(folder string) bool {
	parts := strings.Split(folder, "/")
	return folder == "." || len(parts) <= 2 && slices.Contains([]message.Role{message.Control, message.Storage, message.Radio, message.Sensors}, message.Role(parts[0]))
}

// definesNetwork leaves out what belongs to one run. On one machine, cluster.json does.
func (d *Directory) definesNetwork(name string) bool {
	base := filepath.Base(name)
	return !slices.Contains([]string{lockFile, logFile, addressFile}, base) && filepath.Ext(base) != ".new" && (base != infoFile || len(d.Hosts()) > 0)
}

// Restore makes a network in an empty directory, from a plan that SavePlan
// wrote. fill writes one shard's store into a folder. Every replica gets that
// store, and the storage nodes copy their logs back from them once they run.
func (d *Directory) Restore(ctx context.Context, path string, fill func(shard int, dir string) error) (_ *Directory, err error) {
	if entries, _ := os.ReadDir(path); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty: restore into a new directory", path)
	}
	restored, err := d.manifest.at(path)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			entries, _ := os.ReadDir(path)
			for _, entry := range entries {
				err = errors.Join(err, os.RemoveAll(filepath.Join(path, entry.Name())))
			}
		}
	}()
	// The manifest comes last, so that no restore that broke off can be started.
	if err := d.copyPlan(path, func(name string) bool { return !strings.HasPrefix(name, manifestFile) }); err != nil {
		return nil, err
	}
	if len(d.Hosts()) > 0 {
		if err := restored.WriteShares(ctx); err != nil {
			return nil, err
		}
	}
	for index := range d.Plan.Controls() {
		who, root := message.Addr{Role: message.Control, Index: index}, path
		if len(d.Hosts()) > 0 {
			root = restored.SharePath(d.HostOf(who))
		}
		if err := errors.Join(ctx.Err(), fill(index/d.Plan.Replicas, filepath.Join(root, processDir(who), dataDir))); err != nil {
			return nil, err
		}
	}
	return restored, restored.commit()
}
