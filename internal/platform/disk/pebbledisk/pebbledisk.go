package pebbledisk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/levee/internal/platform/disk"
)

// Options configure a Disk.
type Options struct {
	// NoteOrigin keeps the origin in a file beside the store too, so that a former store which is put back gets a new one.
	// It is off because it writes outside the store. Turn it on for a control process: see journal/bugs/w02-short-lists-look-whole.md.
	NoteOrigin bool
	// Synced is called, on a goroutine of its own, when a Sync is done.
	Synced func(ticket uint64)
	// Fail is called on any error, and must not return. If the error is
	// ErrDamaged, the next Open sets the store aside.
	Fail func(error)
	// Interfere, if set, is called before each write to a file and each sync.
	// It may delay the operation, or fail it.
	Interfere func(sync bool) error
	// Small halves the memory, for a store that is written and read at a few kilobytes a second. It also leaves out the
	// warning of a slow disk, whose timers wake an idle process more often than its writes do. It is off because a busier
	// store needs that memory. Turn it on for a storage node, which reports a stalled disk itself: see journal/switches.md.
	Small bool
	// Queue is how many bytes of writes may wait in memory, so that Write need not wait for a slow disk: see journal/background-work.md.
	// It is off by default, since it costs that memory and a copy of each write. Set it if others wait for the writer.
	Queue int
	// Large gathers 16 times as many writes in memory. Those of hundreds of logs that fill at once are then rewritten far
	// less often. It is off since it takes up to 96 MB. Turn it on for a control process: see journal/empty-replica.md.
	Large bool
	// Few makes that 4 times, which saves memory. It is off because a full shard's writes would be rewritten more often.
	// Turn it on for a small one, of which one machine may run dozens: see journal/switches.md.
	Few bool
	// FS defaults to the machine's.
	FS vfs.FS
	// SetAside, if set, is told why and where Open has put a damaged store.
	SetAside func(damage error, path string)
	// Log may be nil.
	Log *slog.Logger
}

// Disk implements disk.Disk.
type Disk struct {
	store
	db     *pebble.DB
	origin uint64
	synced *syncedMark

	// queue may be nil.
	queue *queue
	// writing keeps writes in the order of their numbers.
	writing   sync.Mutex
	lastWrite uint64

	// wanted is the newest ticket. One sync serves all that asked before it began.
	wanted     atomic.Uint64
	wake       chan struct{}
	stopScrub  context.CancelFunc
	background sync.WaitGroup
}

// store is a directory that Pebble may or may not have open.
type store struct {
	dir  string
	fs   vfs.FS
	log  *slog.Logger
	fail func(error)
	// onSetAside may be nil.
	onSetAside func(damage error, path string)
}

// Open opens or creates the store in dir. If that is damaged, Open sets it
// aside and creates an empty one. What it finds is durable when it returns:
// Pebble writes the log it replays into synced tables.
func Open(dir string, o Options) (*Disk, error) {
	s := store{dir, cmp.Or(o.FS, vfs.Default), cmp.Or(o.Log, slog.New(slog.DiscardHandler)), o.Fail, o.SetAside}
	if o.FS == nil {
		if err := errors.Join(s.discardCopies(), dropUnwanted(dir), dropCopiedOrigin(dir)); err != nil {
			return nil, fmt.Errorf("opening %s: %w", dir, err)
		}
	}
	d, err := s.open(func(options *pebble.Options) {
		if o.Interfere != nil {
			options.FS = interfering(options.FS, o.Interfere)
		}
		if o.Small {
			options.CacheSize, options.MemTableSize = options.CacheSize/2, options.MemTableSize/2
		}
		if o.Large {
			options.MemTableSize *= 16
			options.CacheSize += 5 * int64(options.MemTableSize) // memtables count against it, and the rest is for queries about the past
			if o.Few {
				options.MemTableSize /= 4
			} else {
				compactInParallel(options)
			}
		}
		if !o.Small {
			options.WithFSDefaults() // watches for slow writes
		}
	})
	if err != nil {
		return nil, err
	}
	if o.FS == nil {
		if d.origin, err = originOf(dir); err == nil && o.NoteOrigin {
			d.origin, err = noteOrigin(dir, d.origin, s.log)
		}
		if err == nil {
			d.synced, err = openSyncedMark(dir, d.lastWrite-1)
		}
		if err := errors.Join(err, d.synced.set(d.lastWrite)); err != nil {
			return nil, fmt.Errorf("opening %s: %w", dir, errors.Join(err, d.Close()))
		}
	}
	if o.Queue > 0 {
		d.queue = newQueue(o.Queue)
		d.background.Go(func() { d.queue.feed(d.commit) })
	}
	ctx, cancel := context.WithCancel(context.Background())
	d.stopScrub = cancel
	d.background.Go(func() { d.keepSyncing(o.Synced) })
	d.background.Go(func() { d.keepScrubbing(ctx) })
	return d, nil
}

func interfering(fs vfs.FS, interfere func(sync bool) error) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		sync := op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
		if sync || op.Kind == errorfs.OpFileWrite {
			return interfere(sync)
		}
		return nil
	}))
}

func (s store) open(adjust func(*pebble.Options)) (*Disk, error) {
	lastWrite, err := s.prepare()
	if err != nil {
		return nil, fmt.Errorf("opening %s: %w", s.dir, err)
	}
	options := s.options()
	adjust(options)
	db, err := pebble.Open(s.dir, options)
	if err != nil {
		return nil, fmt.Errorf("opening %s: %w", s.dir, err)
	}
	d := &Disk{store: s, db: db, lastWrite: lastWrite, wake: make(chan struct{}, 1), stopScrub: func() {}}
	// With the log never empty, tables that the manifest forgets always leave a hole.
	d.Write()
	d.syncLog()
	return d, nil
}

func (s store) options() *pebble.Options {
	options := &pebble.Options{
		FS: s.fs, FormatMajorVersion: pebble.FormatTableFormatV6,
		CacheSize: 3 << 20, MemTableSize: 1 << 20, MemTableStopWritesThreshold: 4, MaxOpenFiles: 128,
		Logger: logger{s},
		EventListener: &pebble.EventListener{
			BackgroundError: s.must,
			// The read that met the corruption returns it too.
			DataCorruption: func(pebble.DataCorruptionInfo) {},
			// Pebble forbids I/O here, since it may be as slow, and would stop the watch.
			DiskSlow: func(info pebble.DiskSlowInfo) { go s.log.Warn("the disk is slow", "detail", info.String()) },
		},
	}
	options.Experimental.FileCacheShards, options.Experimental.CompactionScheduler = 1, new(oneAtATime)
	return options
}

// Close waits for the last Sync. The Disk must not be in use.
func (d *Disk) Close() error {
	d.stopScrub()
	if close(d.wake); d.queue != nil {
		d.queue.close()
	}
	d.background.Wait()
	return errors.Join(d.db.Close(), d.synced.close())
}

// Get implements disk.Disk.
func (d *Disk) Get(key []byte) []byte {
	if value, decided := d.queue.get(key); decided {
		return value
	}
	value, closer, err := d.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	d.must(err)
	value = append([]byte{}, value...)
	d.must(closer.Close())
	return value
}

// Scan implements disk.Disk.
func (d *Disk) Scan(from, to []byte, visit func(key, value []byte) bool) {
	if d.queue != nil && bytes.Compare(from, to) < 0 {
		d.must(d.queue.scan(d.db, from, to, visit))
	} else {
		d.must(scan(d.db, from, to, visit))
	}
}

func scan(db *pebble.DB, from, to []byte, visit func(key, value []byte) bool) error {
	if bytes.Compare(from, to) >= 0 {
		return nil
	}
	it, err := db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	if err != nil {
		return err
	}
	return iterate(it, visit)
}

// iterate closes the iterator.
func iterate(it *pebble.Iterator, visit func(key, value []byte) bool) (err error) {
	defer func() { err = cmp.Or(err, it.Close()) }()
	for it.First(); it.Valid(); it.Next() {
		value, err := it.ValueAndErr()
		if err != nil || !visit(it.Key(), value) {
			return err
		}
	}
	return nil
}

// Write implements disk.Disk.
func (d *Disk) Write(changes ...disk.Change) {
	if d.queue != nil {
		d.queue.add(changes)
	} else {
		d.commit(changes)
	}
}

func (d *Disk) commit(changes []disk.Change) {
	batch := d.db.NewBatch()
	for _, c := range changes {
		switch {
		case c.End == nil:
			d.must(batch.Set(c.Key, c.Value, nil))
		case c.DeletesOne(): // after each new range, the next read sorts all those in memory again
			d.must(batch.Delete(c.Key, nil))
		case bytes.Compare(c.Key, c.End) < 0:
			d.must(batch.DeleteRange(c.Key, c.End, nil))
		}
	}
	d.writing.Lock()
	defer d.writing.Unlock()
	d.lastWrite++
	d.must(number(batch, d.lastWrite))
	d.must(batch.Commit(pebble.NoSync))
	d.must(batch.Close())
}

// Sync implements disk.Disk.
func (d *Disk) Sync(ticket uint64) {
	d.wanted.Store(ticket)
	select {
	case d.wake <- struct{}{}:
	default:
	}
}

func (d *Disk) keepSyncing(synced func(ticket uint64)) {
	for range d.wake {
		ticket := d.wanted.Load()
		d.queue.drain()
		d.syncLog()
		synced(ticket)
	}
}

// syncLog appends a synced, empty record to the write-ahead log. That covers
// every earlier write: they precede it in this log file, or are in an older
// one, which Pebble syncs before it opens the next.
func (d *Disk) syncLog() {
	d.writing.Lock()
	covered := d.lastWrite
	d.writing.Unlock()
	d.must(d.db.LogData(nil, pebble.Sync))
	d.must(d.synced.set(covered))
}

// Snapshot copies the store, as of now, into a directory that does not exist yet.
func (d *Disk) Snapshot(dir string) error {
	d.queue.drain()
	return d.db.Checkpoint(dir, pebble.WithFlushedWAL())
}

// Purge rewrites the files that hold a key's former values, so that no later Snapshot has those.
func (d *Disk) Purge(key []byte) {
	d.queue.drain()
	d.must(d.db.Compact(context.Background(), key, disk.Delete(key).End, false))
}

// Space returns the bytes that the store may still take, and the size of its
// file system. Both are 0 if that cannot be told.
func (d *Disk) Space() (free, size int64) {
	usage, _ := d.fs.GetDiskUsage(d.dir)
	return int64(usage.AvailBytes), int64(usage.TotalBytes)
}

type logger struct{ store store }

func (logger) Infof(string, ...any) {}

func (l logger) Errorf(format string, args ...any) {
	l.store.log.Error("Pebble reports a problem", "detail", fmt.Sprintf(format, args...))
}

// Fatalf keeps an error among the arguments, which tells a full disk from a damaged one.
func (l logger) Fatalf(format string, args ...any) {
	for _, arg := range args {
		if err, ok := arg.(error); ok {
			l.store.must(err)
		}
	}
	l.store.fail(fmt.Errorf(format, args...))
}
