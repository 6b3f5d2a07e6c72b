package pebbledisk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"example.com/levee/internal/platform/disk"
)

// Pebble takes a damaged end of its manifest for a write cut short, and a
// missing log for one that was never made. It then opens with some old writes
// and some new ones, and nothing of those between.
//
// So each write stores its own number and deletes the one before, and the
// first also stores firstWriteKey. Any prefix of the writes leaves that key and
// one number. A hole leaves the number before it as well, or lacks the key.
// Checking costs the same however much is stored.
var (
	firstWriteKey = []byte("!first")
	writePrefix   = []byte("!write")
)

func writeKey(n uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, len(writePrefix)+8), writePrefix...), n)
}

// number makes the batch write n, counting from 1.
func number(batch *pebble.Batch, n uint64) error {
	if n == 1 {
		return errors.Join(batch.Set(firstWriteKey, nil, nil), batch.Set(writeKey(n), nil, nil))
	}
	// Each number is set once, so its deletion can cancel it and leave no tombstone.
	return errors.Join(batch.SingleDelete(writeKey(n-1), nil), batch.Set(writeKey(n), nil, nil))
}

// lastWrite returns the number of the newest write, or 0 if none has a
// number. It fails if an earlier one is missing.
func lastWrite(db *pebble.DB) (uint64, error) {
	var numbers []uint64
	began := false
	err := errors.Join(
		scan(db, firstWriteKey, disk.End(firstWriteKey), func(_, _ []byte) bool {
			began = true
			return false
		}),
		scan(db, writePrefix, disk.End(writePrefix), func(key, _ []byte) bool {
			numbers = append(numbers, binary.BigEndian.Uint64(key[len(writePrefix):]))
			return true
		}))
	switch {
	case err != nil || !began && len(numbers) == 0:
		return 0, err
	case !began:
		return 0, errors.New("its first writes are missing")
	case len(numbers) != 1:
		return 0, fmt.Errorf("writes are missing between numbers %v", numbers)
	}
	return numbers[0], nil
}

// writtenAfter reports whether a log's bytes have a later write than n, which shows as two numbers in a row.
func writtenAfter(log []byte, n uint64) bool {
	var before uint64
	for _, rest := range bytes.Split(log, writePrefix)[1:] {
		if len(rest) < 8 {
			continue
		}
		next := binary.BigEndian.Uint64(rest)
		if next > n && next == before+1 {
			return true
		}
		before = next
	}
	return false
}

// beginNumbering gives a store of format 1 its first numbered write. That goes
// into a table, and the next Open deletes its log. The manifest then cannot
// forget an unnumbered write without forgetting this one too.
func (s store) beginNumbering() error {
	options := s.options()
	options.DisableAutomaticCompactions, options.DisableTableStats = true, true
	db, err := pebble.Open(s.dir, options)
	if err != nil {
		return err
	}
	batch := db.NewBatch()
	return errors.Join(number(batch, 1), batch.Commit(pebble.Sync), batch.Close(), db.Flush(), db.Close())
}
