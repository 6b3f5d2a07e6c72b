package backup

import (
	"archive/tar"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/proto/roster"
)

// fetch saves one shard's store in dir.
type fetch struct {
	dir string
	// reuse gives a file of an earlier backup a new name, and known has the paths of its pieces by hash.
	reuse func(from, to string) error
	known map[string]string

	// store is what dir has, read back. missed is why no replica gave one.
	store  []file
	missed error
	// unsure is as in Contents, and revisions are all that any replica knew.
	unsure    api.Subregions
	revisions []api.SignedRevision
}

// file is one of a store's. from is where an earlier backup has it, if it was not sent.
type file struct {
	name, hash, from string
	size             int64
}

var errEarlierDamaged = errors.New("an earlier backup is damaged")

// shard keeps the store of the process that is sure of the most subregions. The standby is asked last, and refuses
// while it sleeps. It fails only for trouble on this machine.
func (f *fetch) shard(ctx context.Context, c *client.Client, plan *roster.Plan, shard int) error {
	var failures []error
	candidate := f.dir + ".new"
	for _, control := range plan.ProcessesOf(shard) {
		if f.store != nil && len(f.unsure) == 0 {
			break
		}
		server := slices.Index(plan.AllControls(), control)
		store, unsure, err := f.from(ctx, c, server, candidate)
		for errors.Is(err, errEarlierDamaged) { // each time, it knows fewer pieces
			store, unsure, err = f.from(ctx, c, server, candidate)
		}
		_, local := errors.AsType[*fs.PathError](err)
		switch {
		case local || ctx.Err() != nil:
			return errors.Join(err, ctx.Err())
		case err != nil:
			failures = append(failures, fmt.Errorf("control %d: %w", control, err))
		case f.store == nil || len(unsure) < len(f.unsure):
			if err := errors.Join(os.RemoveAll(f.dir), os.Rename(candidate, f.dir)); err != nil {
				return err
			}
			f.store, f.unsure = store, unsure
		}
	}
	if f.store == nil {
		f.missed = errors.Join(failures...)
	}
	return os.RemoveAll(candidate)
}

// from replaces a folder with the store of one of the client's servers.
func (f *fetch) from(ctx context.Context, c *client.Client, server int, dir string) (store []file, unsure api.Subregions, err error) {
	if err := errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700)); err != nil {
		return nil, nil, err
	}
	var have api.BackupPieces
	for hash := range f.known {
		have.Known, _ = hex.AppendDecode(have.Known, []byte(hash)) // pieces has checked it
	}
	unsure, err = c.BackupPieces(ctx, server, have, func(archive io.Reader) (err error) {
		store, err = f.receive(tar.NewReader(archive), dir)
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	return store, unsure, f.complete(ctx, store, dir)
}

// receive writes the pieces that are sent, and lists them all.
func (f *fetch) receive(archive *tar.Reader, dir string) (store []file, _ error) {
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) && len(store) > 0 {
			return store, nil
		} else if err != nil {
			return nil, err
		}
		piece := file{name: pieceName(len(store)), hash: header.Name}
		switch {
		case header.Name == api.BackupRevisions:
			var known api.Revisions
			err = json.NewDecoder(archive).Decode(&known)
			f.revisions = append(f.revisions, known.Revisions...)
		case header.Size > 0:
			store, err = append(store, piece), pebbledisk.CreateFile(filepath.Join(dir, piece.name), archive)
		case f.known[piece.hash] == "":
			err = fmt.Errorf("it left out piece %s, which no earlier backup has", piece.hash)
		default:
			piece.from = f.known[piece.hash]
			store = append(store, piece)
		}
		if err != nil {
			return nil, err
		}
	}
}

// complete adds the files that an earlier backup has, and reads them all back. It forgets the earlier ones that are damaged.
func (f *fetch) complete(ctx context.Context, store []file, dir string) (damage error) {
	for i, wanted := range store {
		path, hash, err := filepath.Join(dir, wanted.name), "", ctx.Err()
		if err != nil {
			return err
		}
		if wanted.from != "" {
			err = f.reuse(wanted.from, path)
		}
		if err == nil {
			hash, store[i].size, err = readBack(path, true)
		}
		switch {
		case err == nil && hash == wanted.hash:
		case wanted.from != "" && !intact(wanted.from, wanted.hash):
			delete(f.known, wanted.hash)
			damage = errEarlierDamaged
		case err != nil:
			return err
		default:
			return fmt.Errorf("%s is not as it was sent", path)
		}
	}
	return damage
}

func intact(path, hash string) bool {
	found, _, err := readBack(path, false)
	return err == nil && found == hash
}
