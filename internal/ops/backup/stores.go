package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/proto/revision"
)

// Stores is what anybody can read of a backup: its readings, instruments and kept answers. It needs no key.
type Stores struct {
	*Contents
	// Directory has the plan, but perhaps none of its secrets.
	Directory *deploy.Directory
	path      string
}

// OpenStores does not refuse a backup that is damaged, since most of it may still be read.
func OpenStores(path string) (*Stores, error) {
	contents, err := readContents(path)
	if err != nil {
		return nil, err
	}
	plan, err := deploy.Open(filepath.Join(path, planDir))
	if err != nil {
		return nil, err
	}
	contents.findLacking(plan.Plan)
	return &Stores{Contents: contents, Directory: plan, path: path}, nil
}

// Revisions returns what was in force, with no signature checked. If their file is damaged, it returns that too, and a state with nothing in it.
func (s *Stores) Revisions() (*revision.State, error) {
	var kept []revision.Signed
	damage := s.checkFile(s.path, deploy.BackupRevisionsFile)
	if damage == nil {
		kept = deploy.KeptRevisions(s.Directory.Path)
	}
	state, err := revision.Unchecked(kept)
	return state, errors.Join(damage, err)
}

// Read makes a shard's store in a new folder under scratch, for as long as use takes.
// It leaves out the files that are damaged, and returns what they were.
func (s *Stores) Read(ctx context.Context, shard int, scratch string, use func(store string) error) (damage, err error) {
	names := slices.DeleteFunc(s.storeFiles(shard), func(name string) bool {
		err := s.checkFile(s.path, name)
		damage = errors.Join(damage, err)
		return err != nil
	})
	if len(names) == 0 {
		return errors.Join(damage, fmt.Errorf("the backup has no store for subregions %v", ownedBy(s.Directory.Plan, shard))), nil
	}
	store, err := os.MkdirTemp(scratch, "levee-store-")
	if err != nil {
		return damage, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(store)) }()
	if err := s.fillStore(ctx, s.path, names, store); err != nil {
		return damage, err
	}
	return damage, use(store)
}
