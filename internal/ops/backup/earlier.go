package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"example.com/levee/api"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/proto/keys"
)

// earlier is a finished backup of the same network and era. Any of its files may be damaged.
type earlier struct {
	path     string
	began    api.Time
	contents func() (*Contents, error)
}

// findEarlier returns the backup that is named, or else those in a folder, the newest first.
func findEarlier(d *deploy.Directory, named, folder string) (all []earlier, _ error) {
	if named != "" {
		e, err := openEarlier(d, named)
		if err != nil {
			return nil, fmt.Errorf("%s cannot be added to: %w", named, err)
		}
		return []earlier{e}, nil
	}
	entries, _ := os.ReadDir(folder) // one that may only be written has none
	for _, entry := range entries {
		if e, err := openEarlier(d, filepath.Join(folder, entry.Name())); err == nil {
			all = append(all, e)
		}
	}
	slices.SortFunc(all, func(a, b earlier) int { return cmp.Compare(b.began, a.began) })
	return all, nil
}

// openEarlier reads backup.json only as far as the date, since the list of files is long.
func openEarlier(d *deploy.Directory, path string) (earlier, error) {
	e := earlier{path: path, contents: sync.OnceValues(func() (*Contents, error) { return readContents(path) })}
	text, err := os.Open(filepath.Join(path, contentsFile))
	if err != nil {
		return e, err
	}
	defer text.Close()
	saved, err := deploy.Open(filepath.Join(path, planDir))
	if err != nil {
		return e, err
	}
	if saved.Plan.ID() != d.Plan.ID() || saved.KnownEra() != d.KnownEra() {
		return e, errors.New("it is of another network, or from before a restore")
	}
	for fields := json.NewDecoder(text); ; {
		if name, err := fields.Token(); err != nil {
			return e, err
		} else if name == "began" {
			err = fields.Decode(&e.began)
			return e, err
		}
	}
}

// pieces returns where the newest backup that has any of a shard's has them, by hash.
func pieces(all []earlier, shard int) map[string]string {
	paths := map[string]string{}
	for i := 0; i < len(all) && len(paths) == 0; i++ {
		contents, err := all[i].contents()
		if err != nil {
			continue
		}
		for _, name := range contents.storeFiles(shard) {
			if hash, _ := hex.DecodeString(contents.Files[name]); len(hash) == sha256.Size && filepath.Ext(name) == pieceSuffix {
				paths[hex.EncodeToString(hash)] = filepath.Join(all[i].path, name)
			}
		}
	}
	return paths
}

// keep takes a shard's store from the newest backup that has it whole. It returns the store's date, or 0 if none has.
func (f *fetch) keep(ctx context.Context, all []earlier, shard int, owned api.Subregions, authority keys.Authority) (began api.Time, _ error) {
	for _, e := range all {
		contents, err := e.contents()
		if err != nil || len(contents.storeFiles(shard)) == 0 {
			continue
		}
		var store []file
		err = os.Mkdir(f.dir, 0o700)
		for _, name := range contents.storeFiles(shard) {
			kept := file{name: filepath.Base(name), hash: contents.Files[name], from: filepath.Join(e.path, name)}
			if contents.isEmpty(name) {
				kept.from, err = "", errors.Join(err, os.WriteFile(filepath.Join(f.dir, kept.name), nil, 0o600))
			}
			store = append(store, kept)
		}
		if err = cmp.Or(err, f.complete(ctx, store, f.dir)); !errors.Is(err, errEarlierDamaged) {
			f.store, f.unsure = store, slices.DeleteFunc(slices.Clone(contents.Unsure), func(s int) bool { return !slices.Contains(owned, s) })
			if err == nil && contents.Format < sealedFormat {
				err = f.recut(ctx, contents, shard, authority)
			}
			return contents.dateOf(shard), err
		}
		if err := os.RemoveAll(f.dir); err != nil {
			return 0, err
		}
	}
	return 0, nil
}

// linkFile makes a hard link, which takes no room and outlasts the first name. Not every pair of folders can have one.
func linkFile(from, to string) error {
	if target, err := filepath.EvalSymlinks(from); err == nil && os.Link(target, to) == nil {
		return nil
	}
	return copyFile(from, to)
}

func copyFile(from, to string) error {
	content, err := os.Open(from)
	if err != nil {
		return err
	}
	defer content.Close()
	return pebbledisk.CreateFile(to, content)
}
