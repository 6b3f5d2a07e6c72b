package pebbledisk

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// A table's checksums are otherwise tested only when it is read, so a rotten
// copy of old readings would count as a copy until the day it was needed.
const (
	// ScrubDelay is when the scrub begins, after Open. It does again scrubEvery after it ended.
	ScrubDelay = 10 * time.Second
	scrubEvery = time.Hour
	// After each table it rests scrubRest times as long as it took.
	scrubRest = 200
)

func (d *Disk) keepScrubbing(ctx context.Context) {
	sleep := func(length time.Duration) bool {
		select {
		case <-time.After(length):
			return true
		case <-ctx.Done():
			return false
		}
	}
	for wait := ScrubDelay; sleep(wait); wait = scrubEvery {
		for _, table := range d.tables() {
			began := time.Now()
			d.scrubTable(table)
			if !sleep(scrubRest * time.Since(began)) {
				return
			}
		}
	}
}

// Scrub tests the checksums of every table, and fails the Disk if one is wrong.
func (d *Disk) Scrub() {
	for _, table := range d.tables() {
		d.scrubTable(table)
	}
}

// tables names the files of the tables in use.
func (d *Disk) tables() (names []string) {
	levels, err := d.db.SSTables()
	d.must(err)
	for _, table := range slices.Concat(levels...) {
		names = append(names, table.BackingSSTNum.String()+".sst")
	}
	return names
}

func (d *Disk) scrubTable(name string) {
	err := d.readTable(name)
	switch {
	case err == nil:
	case errors.Is(err, fs.ErrNotExist) && !slices.Contains(d.tables(), name): // compacted meanwhile
	case blamesMachine(err):
		d.log.Warn("a table could not be checked", "error", err)
	default:
		d.Damaged(fmt.Errorf("%s: %w", name, err))
	}
}

func (s store) readTable(name string) error {
	file, err := s.fs.Open(s.fs.PathJoin(s.dir, name))
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	options := new(pebble.Options)
	options.EnsureDefaults()
	reader, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}
