package backup

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/ops/recovery"
	"example.com/levee/internal/platform/disk/transfer"
)

// secretsFile is a tar archive of the plan's secret files, sealed to the recovery key.
const secretsFile = "secrets.tar.age"

// ErrNoKey means that a backup is sealed, and that its key was not among those that were given.
var ErrNoKey = errors.New("it opens only with the recovery key")

// sealPlan writes a directory's plan into a backup. No secret reaches the backup's disk in the clear, even for a moment.
func sealPlan(d *deploy.Directory, public, to string) error {
	all, err := d.PlanFiles()
	if err != nil {
		return err
	}
	open, secret := all.Split()
	var packed bytes.Buffer
	archive := tar.NewWriter(&packed)
	for _, name := range slices.Sorted(maps.Keys(secret)) {
		if err := transfer.AddFile(archive, name, secret[name]); err != nil {
			return err
		}
	}
	if err := errors.Join(archive.Close(), open.Write(filepath.Join(to, planDir))); err != nil {
		return err
	}
	return recovery.Seal(filepath.Join(to, secretsFile), packed.Bytes(), public)
}

// unseal returns the secret files of the backup in a folder. One of an earlier format has them in its plan.
func (c *Contents) unseal(dir string, keys recovery.Keys) (deploy.PlanFiles, error) {
	if c.Format < sealedFormat {
		return deploy.PlanFiles{}, nil
	}
	if len(keys) == 0 {
		return nil, fmt.Errorf("%s is sealed, and %w %s", dir, ErrNoKey, c.RecoveryKey)
	}
	if err := c.checkFile(dir, secretsFile); err != nil {
		return nil, err
	}
	packed, err := keys.Open(filepath.Join(dir, secretsFile))
	if err != nil && keys.Only(c.RecoveryKey) == nil {
		return nil, fmt.Errorf("%s is sealed, and %w %s\nYou gave %s", dir, ErrNoKey, c.RecoveryKey, strings.Join(keys.Publics(), " and "))
	} else if err != nil {
		return nil, err
	}
	secret := deploy.PlanFiles{}
	for archive := tar.NewReader(bytes.NewReader(packed)); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return secret, nil
		} else if err != nil {
			return nil, err
		}
		if secret[header.Name], err = io.ReadAll(archive); err != nil {
			return nil, err
		}
	}
}

// SealedTo returns the public half of the key that opens a backup, or "" if it needs none.
func SealedTo(path string) (public string, _ error) {
	contents, err := readContents(path)
	if err != nil {
		return "", err
	}
	return contents.RecoveryKey, nil
}

// KeysBeside lists the files next to a backup that have the private half of its key.
func KeysBeside(backup, public string) (paths []string) {
	folder := filepath.Dir(filepath.Clean(backup))
	entries, _ := os.ReadDir(folder) // one that may only be written has none
	for _, entry := range entries {
		if !entry.Type().IsRegular() {
			continue
		}
		path := filepath.Join(folder, entry.Name())
		if keys, _ := recovery.ReadFile(path); keys.Only(public) != nil { // most files have no key
			paths = append(paths, path)
		}
	}
	return paths
}

// InTheClear lists the backups beside some others, finished or not and of any network, that have their secrets in the clear.
func InTheClear(beside ...string) (paths []string) {
	for _, backup := range beside {
		if backup == "" {
			continue
		}
		folder := filepath.Dir(filepath.Clean(backup))
		entries, _ := os.ReadDir(folder) // one that may only be written has none
		for _, entry := range entries {
			if path := filepath.Join(folder, entry.Name()); isInTheClear(path) {
				paths = append(paths, path)
			}
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

// isInTheClear also wants a store, since a live network's own directory may be named like a backup's plan.
func isInTheClear(path string) bool {
	stores, _ := fs.Glob(os.DirFS(path), "shard-*") // the pattern is valid
	return len(stores) > 0 && deploy.HasSecrets(filepath.Join(path, planDir))
}
