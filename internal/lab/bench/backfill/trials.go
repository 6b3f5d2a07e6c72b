package backfill

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/world/scenario"
)

// poll returns once done says so.
func poll(ctx context.Context, done func() (bool, error)) error {
	for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		if finished, err := done(); finished || err != nil {
			return err
		}
	}
	return ctx.Err()
}

// awaitSealing waits until no original is left that was due to go when the cluster started.
func (r *run) awaitSealing(ctx context.Context) error {
	plan := r.plan
	due := segment.IntervalAt(plan, 0, plan.PeriodAt(plan.Start.Add(r.Age-plan.SealAfter))).First
	err := poll(ctx, func() (bool, error) {
		status, err := r.client.Status(ctx)
		return err == nil && !slices.ContainsFunc(status.Nodes, func(n api.Node) bool {
			return n.OriginalsFrom == nil || *n.OriginalsFrom < plan.PeriodStart(due-1).Stamp()
		}), err
	})
	r.Report.Sealing = check.Took(time.Since(r.began))
	return err
}

// rebuild starts control 0 with an empty disk, and with nothing of the storage nodes' cached.
func (r *run) rebuild(ctx context.Context) error {
	recent, whole := r.recent(), r.whole()
	if err := errors.Join(r.do(scenario.Wipe, scenario.Control), evict(r.Dir)); err != nil {
		return err
	}
	began := time.Now()
	if err := errors.Join(r.do(scenario.Restart, scenario.Control), r.await(ctx, recent)); err != nil {
		return err
	}
	r.Report.RebuildRecent = check.Took(time.Since(began))
	err := r.await(ctx, whole)
	r.Report.Rebuild = check.Took(time.Since(began))
	return err
}

// restart kills control 0 and starts it with nothing cached. It first lets a
// checkpoint pass, or the restart would repeat the end of the rebuild.
func (r *run) restart(ctx context.Context) error {
	select {
	case <-time.After(35 * time.Second):
	case <-ctx.Done():
		return ctx.Err()
	}
	recent := r.recent()
	if err := errors.Join(r.do(scenario.Kill, scenario.Control), evict(r.Dir)); err != nil {
		return err
	}
	began := time.Now()
	err := errors.Join(r.do(scenario.Restart, scenario.Control), r.await(ctx, recent))
	r.Report.Restart = check.Took(time.Since(began))
	return err
}

// onFirstSegment stops storage 0, visits its copy of its oldest segment, and starts it again.
func (r *run) onFirstSegment(visit func(segment.Store, segment.ID)) error {
	if err := r.do(scenario.Kill, scenario.Storage); err != nil {
		return err
	}
	d, err := openDisk(r.cluster.Directory(), 0)
	if err != nil {
		return err
	}
	store := segment.Store{Disk: d}
	ids := store.In(segment.IntervalAt(r.plan, 0, 0))
	if len(ids) == 0 {
		return errors.Join(errors.New("storage 0 has no segment of its first span"), d.Close())
	}
	visit(store, ids[0])
	d.Sync(1)
	return errors.Join(d.Close(), r.do(scenario.Restart, scenario.Storage))
}

// tamper has storage 0 lower the readings in an old segment and sign it with its own key.
func (r *run) tamper(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	err := r.onFirstSegment(func(store segment.Store, id segment.ID) {
		if seg, err := segment.Decode(store.Get(id)); err == nil {
			for i := range seg.Readings {
				seg.Readings[i].Value = min(seg.Readings[i].Value, roster.ValueOf(60))
			}
			_, forged := seg.Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
			store.Put(id, forged)
		}
	})
	if err != nil {
		return err
	}
	began := time.Now()
	err = poll(ctx, func() (bool, error) {
		list, err := r.client.Alarms(ctx)
		if err != nil {
			return false, err
		}
		for _, a := range list.Alarms {
			if a.Kind == api.Disk && a.Opened.UTC().After(began) {
				r.Report.Tampered, r.Report.Found = a.Reason, check.Took(time.Since(began))
			}
		}
		return r.Report.Tampered != "", nil
	})
	if err != nil {
		return fmt.Errorf("an altered segment raised no alarm: %w", err)
	}
	repaired := false
	err = errors.Join(r.await(ctx, r.window(0, 0, time.Hour)),
		r.onFirstSegment(func(store segment.Store, id segment.ID) { repaired = id.Names(store.Get(id)) }))
	if err == nil && !repaired {
		err = errors.New("an altered segment was not repaired")
	}
	return err
}

func openDisk(dir *deploy.Directory, n int) (*pebbledisk.Disk, error) {
	return pebbledisk.Open(dir.DataDir(message.Addr{Role: message.Storage, Index: n}), pebbledisk.Options{
		Synced: func(uint64) {}, Fail: func(err error) { panic(fmt.Errorf("the disk of storage %d: %w", n, err)) },
	})
}
