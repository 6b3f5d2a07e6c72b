package past

import (
	"context"
	"crypto/ed25519"
	"runtime"

	"golang.org/x/sync/errgroup"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/storage"
)

// author is the incarnation that is said to have written it all.
const author signedlog.Incarnation = 1

// Stores are the empty disks of a network's storage nodes, and the keys that it takes to fill them.
type Stores struct {
	// Authority must be safe for concurrent use.
	Authority keys.Authority
	Public    *keys.Public
	Keys      []keys.Storage
	Disks     []disk.Disk
}

// Writer puts a past on the storage nodes' disks, on all cores. It syncs nothing.
type Writer struct {
	*Past
	Stores
	signer ed25519.PrivateKey
	// logs and offices are each subregion's, in the order of Plan.Holders.
	logs, offices [][]*signedlog.Archive
	// logged is the time before which every reading has been written, and overheard has each subregion's last digests.
	logged    roster.Time
	overheard [][]report.Digest
}

// Write writes the past up to a time. From any goroutine, it tells progress each share of the whole that it has done.
func (p *Past) Write(ctx context.Context, stores Stores, until roster.Time, progress func(share float64)) (*Writer, error) {
	w := &Writer{Past: p, Stores: stores, signer: stores.Authority.Signer(), logged: p.plan.PeriodStart(p.sealed), overheard: make([][]report.Digest, len(stores.Disks))}
	if err := w.open(); err != nil {
		return nil, err
	}
	// The work is counted in sealed periods of one subregion. An alarm takes as long as 500 sealed readings.
	const originalCost = 100
	first, alarms := p.firstKept(until), 500*float64(len(p.events.Alarms)*p.plan.Subregions())/float64(p.plan.Enrolled())
	total := alarms + float64(p.plan.Subregions())*(float64(p.sealed-first)+originalCost*float64(p.plan.PeriodAt(until)+1-p.sealed))
	if err := w.seal(ctx, first, func(periods int) { progress(float64(periods) / total) }); err != nil {
		return nil, err
	}
	if err := w.writeAlarms(ctx, func(share float64) { progress(share * alarms / total) }); err != nil {
		return nil, err
	}
	return w, w.log(ctx, until, func(periods int) { progress(originalCost * float64(periods) / total) })
}

// firstKept returns the first period of the oldest interval that has not expired at a time.
func (p *Past) firstKept(now roster.Time) roster.Period {
	oldest := min(p.sealed, max(0, p.plan.PeriodAt(now.Add(-p.plan.Retention))))
	return oldest - oldest%p.plan.IntervalPeriods()
}

// Bytes estimates, on the high side, what the past up to a time takes on all disks together.
func (p *Past) Bytes(until roster.Time) int64 {
	const (
		copies = 3
		// What a reading takes in a storage node's segment, in a control process's history, and as an original in either.
		stored, indexed, original = 3, 8, 80
		// What a segment or an alarm takes besides.
		record = 1000
	)
	sealed, unsealed := float64(p.sealed-p.firstKept(until)), float64(p.plan.PeriodAt(until)+1-p.sealed)
	holders := float64(copies + p.plan.Replicas)
	readings := float64(p.plan.Enrolled()) * (sealed*(float64(copies*stored+p.plan.Replicas*indexed)+p.lostShare*holders*original) + unsealed*holders*original)
	records := sealed/float64(p.plan.IntervalPeriods())*float64(p.plan.Subregions()) + float64(len(p.events.Alarms))
	return int64(readings + records*holders*record)
}

func (w *Writer) open() error {
	for n, d := range w.Disks {
		// A node marks its disk as its own when it first opens it.
		if _, err := storage.Open(w.plan.Start, storage.Options{Plan: w.plan, Index: n, Keys: w.Keys[n], Public: w.Public, Disk: d}); err != nil {
			return err
		}
	}
	w.logs, w.offices = make([][]*signedlog.Archive, len(w.Disks)), make([][]*signedlog.Archive, len(w.Disks))
	for s := range w.Disks {
		for _, n := range w.plan.Holders(s) {
			log, err := signedlog.Open(w.plan, w.Public, w.Disks[n], signedlog.Log{Subregion: s})
			if err != nil {
				return err
			}
			office, err := signedlog.Open(w.plan, w.Public, w.Disks[n], signedlog.Log{Subregion: s, Office: true})
			if err != nil {
				return err
			}
			w.logs[s], w.offices[s] = append(w.logs[s], log), append(w.offices[s], office)
		}
	}
	return nil
}

// appendTo adds one batch to each copy of a log. A batch knows who has signed it, so no copy checks that again.
func appendTo(copies []*signedlog.Archive, key ed25519.PrivateKey, chain signedlog.Incarnation, entries ...[]byte) signedlog.Head {
	b := copies[0].Append(key, chain, entries)
	for _, log := range copies[1:] {
		if log.Add(b) != signedlog.Added {
			panic("a copy has refused a batch of the past")
		}
	}
	return b.Head
}

// inParallel does the jobs from 0 to before n, on all cores, unless ctx ends.
func inParallel(ctx context.Context, n int, job func(int)) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := 0; i < n && ctx.Err() == nil; i++ {
		group.Go(func() error {
			job(i)
			return nil
		})
	}
	_ = group.Wait() // no job fails
	return ctx.Err()
}
