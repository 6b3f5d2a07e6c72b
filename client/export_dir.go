package client

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/gofrs/flock"

	"example.com/levee/api"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/serve/export/manifest"
)

// exportDir is an export that is being saved. Before any file changes, the manifest gives way to a journal
// in manifest.UnfinishedFile: the request, and then a line for each piece, written ahead of its files.
type exportDir struct {
	dir string
	// request is the one that began an unfinished export, or else the one at hand.
	request    string
	unfinished bool

	mu     sync.Mutex
	pieces map[pieceKey]savedPiece
	// journalled is set once the journal has all of those.
	journalled bool
}

type pieceKey struct {
	kind, subregions string
	from             api.Time
}

func keyOf(p api.ExportPiece) pieceKey {
	if p.Kind == "" {
		return pieceKey{}
	}
	return pieceKey{p.Kind, p.Subregions, p.From}
}

type savedPiece struct {
	api.ExportPiece
	damaged bool
	// unsigned is set if its signature no longer fits, whatever the state of its files.
	unsigned bool
	// fresh is set if this run has fetched it.
	fresh bool
}

// hasLater reports whether a saved piece was signed after this one.
func (e *exportDir) hasLater(than api.ExportPiece) bool {
	for _, p := range e.pieces {
		if p.Issued > than.Issued {
			return true
		}
	}
	return false
}

// lockExport takes dir for this export, until unlock is called or the process dies.
func lockExport(dir string) (unlock func(), err error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(dir, manifest.LockFile))
	if taken, err := lock.TryLock(); !taken {
		return nil, cmp.Or(err, fmt.Errorf("another export is being written to %s: wait for it, or use another directory", dir))
	}
	return func() { _ = lock.Unlock() }, nil // it was not written to
}

func (e *exportDir) path(name string) string { return filepath.Join(e.dir, name) }

// openExport finds out what dir has, and changes nothing.
func openExport(dir string, r ExportRequest) (*exportDir, error) {
	e := &exportDir{dir: dir, request: r.String(), pieces: map[pieceKey]savedPiece{}}
	pieces, err := e.listed()
	if err != nil {
		return nil, err
	}
	for i, fault := range manifest.CheckFiles(dir, pieces) {
		e.pieces[keyOf(pieces[i])] = savedPiece{ExportPiece: pieces[i], damaged: fault != nil, unsigned: !manifest.Intact(pieces[i])}
	}
	if len(pieces) > 0 {
		return e, nil
	}
	if others, _ := manifest.TablesIn(dir); len(others) > 0 { // dir need not exist
		return nil, fmt.Errorf("%s has %s, but no export's manifest: use another directory", dir, others[0])
	}
	if r.From == 0 && r.Last == 0 {
		return nil, fmt.Errorf("%s has no export to go on with: say when the window begins", dir)
	}
	return e, nil
}

// listed returns the pieces in the journal, or else in the manifest. A later one replaces an earlier.
func (e *exportDir) listed() (pieces []api.ExportPiece, err error) {
	text, err := os.ReadFile(e.path(manifest.UnfinishedFile))
	if errors.Is(err, fs.ErrNotExist) {
		m, err := manifest.Read(e.dir)
		if errors.Is(err, fs.ErrNotExist) {
			return nil, nil
		} else if err != nil {
			return nil, fmt.Errorf("%w: use another directory", err)
		}
		return m.Pieces, nil
	} else if err != nil {
		return nil, err
	}
	lines := json.NewDecoder(bytes.NewReader(text))
	if err := lines.Decode(&e.request); err != nil {
		return nil, fmt.Errorf("%s is not that of an export: use another directory", e.path(manifest.UnfinishedFile))
	}
	e.unfinished = true
	// A line that was cut off has no files yet.
	for p := new(api.ExportPiece); lines.Decode(p) == nil && p.From < p.To; p = new(api.ExportPiece) {
		pieces = append(pieces, *p)
	}
	return pieces, nil
}

// beginnings returns those of the saved pieces of a kind and place, in order.
func (e *exportDir) beginnings(kind, subregions string) (times []api.Time) {
	for key := range e.pieces {
		if key.kind == kind && key.subregions == subregions {
			times = append(times, key.from)
		}
	}
	slices.Sort(times)
	return times
}

// save writes the pieces that one request brought.
func (e *exportDir) save(fetched []fetchedPiece) error {
	if take, err := e.enter(fetched); !take {
		return err
	}
	for _, p := range fetched {
		for _, f := range slices.Backward(p.Files) { // the first is last, so that enter takes no half-written piece for the last copy
			data, err := fs.ReadFile(p.files, f.Name) // which refuses a name that leads out of dir
			if err == nil {
				err = files.Write(e.path(f.Name), data)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// enter adds pieces to the journal, unless they would replace a better one.
func (e *exportDir) enter(fetched []fetchedPiece) (entered bool, err error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	var lines bytes.Buffer
	for _, p := range fetched {
		if head, have := e.pieces[pieceKey{}]; have && p.Network != head.Network {
			return false, fmt.Errorf("%s has an export of network %s, and this is network %s: use another directory", e.dir, head.Network, p.Network)
		}
		if err := json.NewEncoder(&lines).Encode(p.ExportPiece); err != nil {
			return false, err
		}
	}
	old, have := e.pieces[keyOf(fetched[0].ExportPiece)]
	better := have && e.isBetter(old, fetched)
	if better && !old.damaged && !old.unsigned {
		return false, nil
	}
	if better && old.damaged {
		if _, err := os.Stat(e.path(old.Files[0].Name)); err == nil {
			return false, fmt.Errorf("the piece from %v is damaged, but the network now gives only a worse one: try later, put back a copy of its files, or move %s away to take what there is",
				old.From, e.path(old.Files[0].Name))
		}
	}
	if better && old.unsigned || mayHaveMore(old, fetched) { // an unsigned piece cannot stay, or the export would never verify
		if err := e.setAside(old.ExportPiece); err != nil {
			return false, err
		}
	}
	if err := e.beginJournal(); err != nil {
		return false, err
	}
	journal, err := os.OpenFile(e.path(manifest.UnfinishedFile), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return false, err
	}
	_, err = journal.Write(lines.Bytes())
	if err := errors.Join(err, journal.Sync(), journal.Close()); err != nil {
		e.journalled = false // it may end in half a line
		return false, err
	}
	for _, p := range fetched {
		e.pieces[keyOf(p.ExportPiece)] = savedPiece{ExportPiece: p.ExportPiece, fresh: true}
	}
	return true, nil
}

func (e *exportDir) beginJournal() error {
	if e.journalled {
		return nil
	}
	var text bytes.Buffer
	lines := json.NewEncoder(&text)
	err := lines.Encode(e.request)
	for _, p := range e.pieces {
		err = errors.Join(err, lines.Encode(p.ExportPiece))
	}
	if err == nil {
		err = files.Write(e.path(manifest.UnfinishedFile), text.Bytes())
	}
	if err == nil {
		err = e.remove(api.ManifestFile)
	}
	e.journalled = err == nil
	return err
}

// remove deletes a file, if it is there, once the names of the others are durable.
func (e *exportDir) remove(name string) error {
	if err := files.Sync(e.dir); err != nil {
		return err
	}
	if err := os.Remove(e.path(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// finish reads every file back, and writes the manifest.
func (e *exportDir) finish() (*api.Manifest, error) {
	var pieces []api.ExportPiece
	for _, p := range e.pieces {
		pieces = append(pieces, p.ExportPiece)
	}
	m, err := manifest.Of(pieces)
	if err != nil {
		return nil, err
	}
	if err := manifest.CheckDirectory(e.dir, m); err != nil {
		return nil, err
	}
	text, err := json.MarshalIndent(m, "", "  ")
	if err == nil {
		err = files.Write(e.path(api.ManifestFile), append(text, '\n'))
	}
	if err != nil {
		return nil, err
	}
	return m, errors.Join(e.remove(manifest.UnfinishedFile), files.Sync(e.dir), files.Sync(e.path("..")))
}
