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
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/roster"
)

const (
	// In format 1, a store is always Pebble's own files. Since then it is pieces, unless a backup of format 2 kept it from such a one.
	format = 3
	// sealedFormat is the first whose plan has no secret.
	sealedFormat = 3
	pieceSuffix  = ".piece"
	contentsFile = deploy.BackupContentsFile
	planDir      = deploy.BackupPlanDir
)

func shardDir(shard int) string { return fmt.Sprint("shard-", shard) }

func pieceName(place int) string { return fmt.Sprintf("%09d%s", place, pieceSuffix) }

// Contents is backup.json. It is written last, so a folder that has one is whole.
type Contents struct {
	Format  int    `json:"format"`
	Network string `json:"network"`
	// Began is when the backup began. It has all that was confirmed by then,
	// except in the Missed shards, and perhaps in the Unsure subregions.
	Began  api.Time       `json:"began"`
	Unsure api.Subregions `json:"unsure"`
	Missed []Missed       `json:"missed,omitempty"`
	// RecoveryKey is the public half of the key that opens the secrets.
	RecoveryKey string `json:"recovery_key,omitempty"`
	// PostsAlarms says that the network has a webhook, which a sealed plan does not show.
	PostsAlarms bool  `json:"posts_alarms,omitempty"`
	Bytes       int64 `json:"bytes"`
	// Reused is how many of the Bytes came from an earlier backup.
	Reused int64 `json:"reused,omitempty"`
	// Files has each file's SHA-256, by its path in the folder.
	Files map[string]string `json:"files"`
	// Lacking has the subregions of the shards that a restore found no store for.
	Lacking api.Subregions `json:"-"`
}

// Missed is a shard of which no process sent its store.
type Missed struct {
	Shard      int            `json:"shard"`
	Subregions api.Subregions `json:"subregions"`
	Why        string         `json:"why"`
	// Kept is the date of the earlier store that stands in, or 0 if there is none.
	Kept api.Time `json:"kept,omitzero"`
}

func (c *Contents) dateOf(shard int) api.Time {
	if i := slices.IndexFunc(c.Missed, func(m Missed) bool { return m.Shard == shard }); i >= 0 {
		return c.Missed[i].Kept
	}
	return c.Began
}

// readBack returns a file's SHA-256 and size, and makes it durable if asked.
func readBack(path string, sync bool) (hash string, size int64, err error) {
	file, err := os.Open(path)
	if err != nil {
		return "", 0, err
	}
	defer file.Close()
	sum := sha256.New()
	if size, err = io.Copy(sum, file); err == nil && sync {
		err = file.Sync()
	}
	return hex.EncodeToString(sum.Sum(nil)), size, err
}

// write adds the files in the folder that are not yet listed, and makes it all durable.
func (c *Contents) write(dir string) error {
	if c.Files == nil {
		c.Files = map[string]string{}
	}
	if err := fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || c.Files[name] != "" {
			return err
		} else if entry.IsDir() {
			return files.Sync(filepath.Join(dir, name))
		}
		hash, size, err := readBack(filepath.Join(dir, name), true)
		c.Files[name], c.Bytes = hash, c.Bytes+size
		return err
	}); err != nil {
		return err
	}
	text, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return err
	}
	return errors.Join(files.Write(filepath.Join(dir, contentsFile), append(text, '\n')), files.Sync(dir))
}

// storeFiles returns the names of the files in a shard's store.
func (c *Contents) storeFiles(shard int) (names []string) {
	folder := shardDir(shard)
	for name := range c.Files {
		if filepath.Dir(name) == folder {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func (c *Contents) findLacking(plan *roster.Plan) {
	for shard := range plan.Shards() {
		if len(c.storeFiles(shard)) == 0 {
			c.Lacking = append(c.Lacking, ownedBy(plan, shard)...)
		}
	}
}

// isEmpty reports whether a file was written with nothing in it. Some copying tools and object stores leave those out.
func (c *Contents) isEmpty(name string) bool {
	nothing := sha256.Sum256(nil)
	return c.Files[name] == hex.EncodeToString(nothing[:])
}

func readContents(dir string) (*Contents, error) {
	var written Contents
	err := files.ReadJSON(filepath.Join(dir, contentsFile), &written)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s has no %s, so it is not a finished backup", dir, contentsFile)
	} else if err != nil {
		return nil, err
	}
	if written.Format < 1 || written.Format > format {
		return nil, fmt.Errorf("the backup is in format %d; this version of levee reads formats 1 to %d", written.Format, format)
	}
	// Nothing in the other pieces shows that one is missing.
	present, _ := fs.Glob(os.DirFS(dir), "shard-*/[0-9]*"+pieceSuffix) // the pattern is valid
	for _, name := range present {
		if written.Files[name] == "" {
			return nil, fmt.Errorf("%s is damaged, since it does not list %s: use another backup", filepath.Join(dir, contentsFile), name)
		}
	}
	return &written, nil
}

// check fails unless each file in a folder that holds anything is as it was written.
func (c *Contents) check(dir string) error {
	for _, name := range slices.Sorted(maps.Keys(c.Files)) {
		if err := c.checkFile(dir, name); err != nil {
			return err
		}
	}
	return nil
}

func (c *Contents) checkFile(dir, name string) error {
	hash, _, err := readBack(filepath.Join(dir, name), false)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if hash != c.Files[name] && (err == nil || !c.isEmpty(name)) {
		return fmt.Errorf("%s is missing or damaged: use another backup", filepath.Join(dir, name))
	}
	return nil
}
