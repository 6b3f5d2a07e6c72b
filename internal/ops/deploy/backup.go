package deploy

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
)

// BackupRevisionsFile is where a backup has the network's revisions, if there are any.
const BackupRevisionsFile = BackupPlanDir + "/" + revisionsFile

// BackupDir returns where a process puts the copy of its store that it is sending.
func (d *Directory) BackupDir(who message.Addr) string {
	return pebbledisk.Near(d.DataDir(who), outgoingDir)
}

// PlanFiles are all that defines a network, and none of its data: the plan, the scenario and the keys,
// by their paths in its directory. Machines' shares can be made again from them.
type PlanFiles map[string][]byte

// publicFiles are the patterns of the PlanFiles that hold no secret. Any other file is taken to hold one.
// The revisions have only the hashes of tokens, and the webhook's address under the Authority's secret.
var publicFiles = []string{ManifestFile, publicFile, revisionsFile, RecoveryFile, oldSalvageFiles}

// Split parts the files that anybody may read from the others.
func (all PlanFiles) Split() (open, secret PlanFiles) {
	open, secret = PlanFiles{}, PlanFiles{}
	for name, content := range all {
		isPublic := slices.ContainsFunc(publicFiles, func(pattern string) bool {
			matches, _ := filepath.Match(pattern, strings.TrimSuffix(name, files.ChecksumSuffix)) // the patterns are valid
			return matches
		})
		if isPublic {
			open[name] = content
		} else {
			secret[name] = content
		}
	}
	return open, secret
}

// Write puts the files in a directory.
func (all PlanFiles) Write(dir string) error {
	for name, content := range all {
		if err := files.Write(filepath.Join(dir, name), content); err != nil {
			return err
		}
	}
	return nil
}

// Unsealed returns a backup's directory with the files that were sealed. They stay in memory until they are restored.
// A name that is not one of a plan's is left out, so none leads out of the directory.
func (d *Directory) Unsealed(secret PlanFiles) *Directory {
	whole := *d
	whole.unsealed = maps.Clone(secret)
	maps.DeleteFunc(whole.unsealed, func(name string, _ []byte) bool { return !d.defines(name) })
	return &whole
}

// PlanFiles reads the directory's.
func (d *Directory) PlanFiles() (PlanFiles, error) {
	all := PlanFiles{}
	err := d.readPlan(".", all)
	maps.Copy(all, d.unsealed)
	return all, err
}

// SavePlan copies the PlanFiles, with their secrets in the clear.
func (d *Directory) SavePlan(to string) error {
	all, err := d.PlanFiles()
	if err != nil {
		return err
	}
	return all.Write(to)
}

// CheckRoot fails unless the directory has the CA's key, without which no plan is whole.
func (d *Directory) CheckRoot() error {
	_, err := d.Operator()
	return err
}

// HasSecrets reports whether a folder has the root or the Authority's secret in the clear.
func HasSecrets(path string) bool {
	return slices.ContainsFunc([]string{operatorFile, authorityFile}, func(name string) bool {
		_, err := os.Stat(filepath.Join(path, name))
		return err == nil
	})
}

// FirstPublicKeys returns those that the network began with. It needs no secret.
func (d *Directory) FirstPublicKeys() (*keys.Public, error) {
	first := new(keys.Public)
	return first, files.ReadJSON(d.File(publicFile), first)
}

// readPlan follows symbolic links, since any folder may have been put on another disk.
func (d *Directory) readPlan(folder string, into PlanFiles) error {
	entries, err := os.ReadDir(d.File(folder))
	if err != nil {
		return err
	}
	for _, entry := range entries {
		name := filepath.Join(folder, entry.Name())
		if !d.defines(name) {
			continue
		}
		info, err := os.Stat(d.File(name))
		switch {
		case errors.Is(err, os.ErrNotExist) && entry.IsDir():
			continue // a running process has just removed it
		case err != nil:
		case info.IsDir():
			err = d.readPlan(name, into)
		case info.Mode().IsRegular():
			into[name], err = os.ReadFile(d.File(name))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
