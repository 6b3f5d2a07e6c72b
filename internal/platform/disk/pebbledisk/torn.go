package pebbledisk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// Torn fails if the newest log breaks off in a write, and no syncedFile shows that this write was never durable, as in
// a store that 0.5.0 had open last. A power cut leaves such a log too, but so does a loss of confirmed writes.
func Torn(dir string) error {
	s := store{dir: dir, fs: readerFS{vfs.Default}, log: slog.New(slog.DiscardHandler), fail: func(error) {}}
	last, err := s.inspect()
	if err != nil || last > 0 && lastSynced(dir) == last {
		return err
	}
	logs, err := wal.Scan(wal.Dir{FS: vfs.Default, Dirname: dir})
	if err != nil || len(logs) == 0 {
		return err // Hidden reports a missing log
	}
	newest := logs[len(logs)-1]
	_, path := newest.SegmentLocation(0)
	log, err := os.ReadFile(path)
	if err == nil && breaksOff(newest, log) {
		err = fmt.Errorf("%w: %s breaks off in a write, so it may have lost its end", ErrDamaged, filepath.Base(path))
	}
	return err
}

// A log is in blocks, whose last few bytes may be padding. Each piece of a record has a header that ends with the log's number.
const logBlockSize, logHeaderSize = 32 << 10, 11

// breaksOff tells a record that is not whole from the rest of an older log, whose file Pebble has used again.
func breaksOff(log wal.LogicalLog, content []byte) bool {
	records := log.OpenForRead()
	defer func() { _ = records.Close() }()
	_, at, err := records.NextRecord()
	for err == nil {
		_, at, err = records.NextRecord()
	}
	if errors.Is(err, io.EOF) {
		return len(content) == 0 // a log is made for a write
	}
	end := int(at.Physical)
	if padding := logBlockSize - end%logBlockSize; padding < logHeaderSize {
		end += padding
	}
	return end+logHeaderSize > len(content) || binary.LittleEndian.Uint32(content[end+logHeaderSize-4:]) == uint32(log.Num)
}
