// Package backup saves a running network in a folder, and makes a network from one.
//
// A control process keeps every log of its shard, so one replica's store for
// each shard, with the plan and the keys, is the whole network.
package backup

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/ops/deploy"
)

const (
	format       = 1
	contentsFile = deploy.BackupContentsFile
	planDir      = deploy.BackupPlanDir
)

func shardDir(shard int) string { return fmt.Sprint("shard-", shard) }

// Contents is backup.json. It is written last, so a folder that has one is whole.
type Contents struct {
	Format  int    `json:"format"`
	Network string `json:"network"`
	// Began is when the backup began. It has all that was confirmed by then,
	// except perhaps in the Unsure subregions.
	Began  api.Time       `json:"began"`
	Unsure api.Subregions `json:"unsure"`
	Bytes  int64          `json:"bytes"`
	// Files has each file's SHA-256, by its path in the folder.
	Files map[string]string `json:"files"`
	// Lacking has the subregions of the shards that a restore found no store for.
	Lacking api.Subregions `json:"-"`
}

// list reads every file in the folder into Files, and makes it durable if asked.
func (c *Contents) list(dir string, sync bool) error {
	c.Files, c.Bytes = map[string]string{}, 0
	return fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || name == contentsFile {
			return err
		}
		file, err := os.Open(filepath.Join(dir, name))
		if err != nil {
			return err
		}
		defer file.Close()
		if !entry.IsDir() {
			sum := sha256.New()
			size, err := io.Copy(sum, file)
			if err != nil {
				return err
			}
			c.Files[name], c.Bytes = hex.EncodeToString(sum.Sum(nil)), c.Bytes+size
		}
		if sync {
			return file.Sync()
		}
		return nil
	})
}

func (c *Contents) write(dir string) error {
	if err := c.list(dir, true); err != nil {
		return err
	}
	text, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(dir, contentsFile), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(append(text, '\n'))
	return errors.Join(err, file.Sync(), file.Close())
}

// storeFiles returns the names of the files in a shard's store.
func (c *Contents) storeFiles(shard int) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.Files)), func(name string) bool { return filepath.Dir(name) != shardDir(shard) })
}

// isEmpty reports whether a file was written with nothing in it. Some copying tools and object stores leave those out.
func (c *Contents) isEmpty(name string) bool {
	nothing := sha256.Sum256(nil)
	return c.Files[name] == hex.EncodeToString(nothing[:])
}

// check returns a folder's contents, if each file that holds anything is as it was written.
func check(dir string) (*Contents, error) {
	text, err := os.ReadFile(filepath.Join(dir, contentsFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s has no %s, so it is not a finished backup", dir, contentsFile)
	} else if err != nil {
		return nil, err
	}
	var written, found Contents
	if err := json.Unmarshal(text, &written); err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", filepath.Join(dir, contentsFile), err)
	}
	if written.Format != format {
		return nil, fmt.Errorf("the backup is in format %d; this version of levee reads format %d", written.Format, format)
	}
	if err := found.list(dir, false); err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(written.Files)) {
		if found.Files[name] != written.Files[name] && (found.Files[name] != "" || !written.isEmpty(name)) {
			return nil, fmt.Errorf("%s is missing or damaged: use another backup", filepath.Join(dir, name))
		}
	}
	return &written, nil
}
