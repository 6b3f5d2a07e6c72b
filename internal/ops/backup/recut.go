package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/shard/local"
)

// recut replaces a store that was kept from an unsealed backup with new pieces. Until 0.6.0, a store had
// the webhook's address in the clear. Pieces have only present values, so no trace of it is left in them.
func (f *fetch) recut(ctx context.Context, from *Contents, shard int, authority keys.Authority) (err error) {
	scratch := f.dir + ".new"
	defer func() { err = errors.Join(err, os.RemoveAll(scratch)) }()
	if err := from.fillStore(ctx, filepath.Dir(f.dir), from.storeFiles(shard), scratch); err != nil {
		return err
	}
	err = pebbledisk.Edit(scratch, func(store disk.Disk) error {
		local.SealOldAddress(store, authority.SealWebhook, func([]byte) {})
		return nil
	})
	if err := errors.Join(err, os.RemoveAll(f.dir), os.Mkdir(f.dir, 0o700)); err != nil {
		return err
	}
	f.store = nil
	err = pebbledisk.Cut(scratch, func(content []byte) error {
		sum := sha256.Sum256(content)
		piece := file{name: pieceName(len(f.store)), hash: hex.EncodeToString(sum[:])}
		f.store = append(f.store, piece)
		return errors.Join(ctx.Err(), pebbledisk.CreateFile(filepath.Join(f.dir, piece.name), bytes.NewReader(content)))
	})
	if err != nil {
		return err
	}
	return f.complete(ctx, f.store, f.dir)
}
