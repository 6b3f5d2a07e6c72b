package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/kept"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

// No replica is asked to catch up for an upgrade, and any may have been hung or cut off. So a shard is
// restored from the store that has the most, together with all that the others have besides.

// replica is a control process's store in a copy.
type replica struct {
	dir   string
	index int
	// upgraded is when its machine was told to upgrade. wasReady says that the process had caught up since it started.
	upgraded api.Time
	wasReady bool
	// batches counts those of its logs, with the expired ones.
	batches uint64
}

// compareReplicas puts the fittest to start from first.
func compareReplicas(a, b replica) int {
	if a.wasReady != b.wasReady {
		if a.wasReady {
			return -1
		}
		return 1
	}
	return cmp.Compare(b.batches, a.batches)
}

// eachLog opens the logs that a control process follows.
func eachLog(plan *roster.Plan, public *keys.Public, store disk.Disk, control int, visit func(*signedlog.Archive) error) error {
	for s := range plan.Followed(control).All {
		for _, office := range []bool{false, true} {
			log, err := signedlog.Open(plan, public, store, signedlog.Log{Subregion: s, Office: office})
			if err == nil {
				err = visit(log)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// count fills in batches, and fails for a store that is damaged.
func (r *replica) count(plan *roster.Plan) error {
	if err := pebbledisk.Hidden(r.dir); err != nil {
		return err
	}
	return pebbledisk.ReadDisk(r.dir, func(store disk.Disk) error {
		return eachLog(plan, new(keys.Public), store, r.index, func(log *signedlog.Archive) error {
			for _, tip := range log.Vector().Highest() {
				r.batches += tip.Seq
			}
			return nil
		})
	})
}

// copyTo leaves the store as it is.
func (r replica) copyTo(ctx context.Context, dir string) error {
	entries, err := pebbledisk.FilesOf(r.dir)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if err := errors.Join(ctx.Err(), copyFile(filepath.Join(r.dir, entry.Name()), filepath.Join(dir, entry.Name()))); err != nil {
			return err
		}
	}
	return r.damage(pebbledisk.Verify(dir))
}

func (r replica) damage(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s is damaged, so move it away and use another replica's, or restore a backup: %w", r.dir, err)
}

// addLogs gives a store the batches and segments that only another replica's has. It returns the subregions
// whose logs could not be joined, since the other has deleted the batches between.
func addLogs(plan *roster.Plan, public *keys.Public, store, other disk.Disk, control int) (apart []int, _ error) {
	segment.Store{Disk: store}.AddFrom(segment.Store{Disk: other})
	err := eachLog(plan, public, store, control, func(log *signedlog.Archive) error {
		theirs, err := signedlog.Open(plan, public, other, log.Log)
		if err != nil {
			return err
		}
		for b := range theirs.Since(log.Vector()) {
			log.Add(b)
		}
		if s := log.Log.Subregion; !log.Vector().Covers(theirs.Vector()) && plan.Owned(control).Contains(s) {
			apart = append(apart, s)
		}
		return nil
	})
	return apart, err
}

// addAnswers gives a store the kept answers of another, of any shard.
func addAnswers(store, other kept.Store) error {
	return store.Compare(other.List, func(ids []string) error {
		for _, id := range ids {
			if record, found := other.Get(id); found {
				store.Put(record)
			}
		}
		return nil
	})
}
