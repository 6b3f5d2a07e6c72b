package pebbledisk

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/levee/internal/platform/disk"
)

// A piece is a run of a store's keys and values, each after its length as a varint. It is a stored format.
// Whether a piece ends at a key depends on that entry alone. So a change alters only the piece that it
// falls in, whatever compactions have done to the files, and replicas cut the same history alike.
const (
	meanPiece = 256 << 10
	// A piece also ends where the first bytes of the keys change. Those are mostly a table and a subregion, whose history grows at its end.
	piecePrefix = 3
	// builtTable is the size of the tables that Assemble writes.
	builtTable = 8 << 20
)

func closedStore(dir string) store {
	return store{dir: dir, fs: vfs.Default, log: slog.New(slog.DiscardHandler), fail: func(error) {}}
}

// Cut visits all of a store that nobody has open, as pieces in order. A piece is valid only during the call. It fails if the store is damaged.
func Cut(dir string, visit func(piece []byte) error) error {
	if _, err := closedStore(dir).inspect(); err != nil {
		return err
	}
	var piece, prefix []byte
	var failure error
	end := func() {
		if len(piece) > 0 && failure == nil {
			failure, piece = visit(piece), piece[:0]
		}
	}
	err := Read(dir, func(scan disk.Scanner) error {
		return scan(nil, []byte{0xff}, func(key, value []byte) bool {
			if first := key[:min(len(key), piecePrefix)]; !bytes.Equal(first, prefix) {
				end()
				prefix = append(prefix[:0], first...)
			}
			for _, field := range [...][]byte{key, value} {
				piece = append(binary.AppendUvarint(piece, uint64(len(field))), field...)
			}
			if draw := sha256.Sum256(key); int(binary.BigEndian.Uint32(draw[:])%meanPiece) < len(key)+len(value) {
				end()
			}
			return failure == nil
		})
	})
	if err != nil {
		return err
	}
	end()
	return failure
}

// Assemble makes a store in an empty folder, from all the pieces of one, in order.
func Assemble(dir string, pieces iter.Seq2[[]byte, error]) (err error) {
	options := closedStore(dir).options()
	options.EnsureDefaults()
	db, err := pebble.Open(dir, options)
	if err != nil {
		return err
	}
	var paths []string
	var table *sstable.Writer
	endTable := func() (err error) {
		if table != nil {
			table, err = nil, table.Close()
		}
		return err
	}
	defer func() { err = errors.Join(err, endTable(), db.Close()) }()
	for piece, err := range pieces {
		if err != nil {
			return err
		}
		if table == nil {
			paths = append(paths, filepath.Join(dir, fmt.Sprint("assembled-", len(paths))))
			file, err := vfs.Default.Create(paths[len(paths)-1], vfs.WriteCategoryUnspecified)
			if err != nil {
				return err
			}
			table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options.MakeWriterOptions(0, db.TableFormat()))
		}
		if err = writePiece(table, piece); err == nil && table.Raw().EstimatedSize() >= builtTable {
			err = endTable()
		}
		if err != nil {
			return err
		}
	}
	if err := endTable(); err != nil {
		return err
	}
	return db.Ingest(context.Background(), paths)
}

func writePiece(table *sstable.Writer, piece []byte) error {
	for len(piece) > 0 {
		var fields [2][]byte
		for i := range fields {
			size, n := binary.Uvarint(piece)
			if n <= 0 || size > uint64(len(piece)-n) {
				return fmt.Errorf("%w: a piece is cut short", ErrDamaged)
			}
			fields[i], piece = piece[n:][:size], piece[n:][size:]
		}
		if err := table.Set(fields[0], fields[1]); err != nil {
			return err
		}
	}
	return nil
}
