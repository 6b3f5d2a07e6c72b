package cluster

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"example.com/levee/internal/node/transport"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
)

// revisionsFile is in the folder of each storage and control process, outside
// the store so that it outlasts that, and in the directory that has the root.
const revisionsFile = "revisions.json"

// saveAgainEvery is how soon revisions reach a disk that was full.
const saveAgainEvery = 2 * time.Second

// openBook reads the revisions kept at path, and keeps later ones there. A file
// that is damaged costs only what must be learnt again, and one that cannot be
// written confirms nothing, so trouble is told of it and the book still works.
func openBook(path string, id transport.Identity, authority ed25519.PublicKey, trouble func(error)) (*revision.Book, error) {
	root, err := id.CAKey()
	if err != nil {
		return nil, err
	}
	book := revision.NewBook(revision.Signers{Root: root, Authority: authority})
	var kept []revision.Signed
	if err = readJSON(path, &kept); err == nil {
		err = book.Adopt(kept...)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		trouble(err)
	}
	book.SaveBy(func(s *revision.State) error {
		text, _ := json.Marshal(s.Signed()) // bytes cannot fail
		err := errors.Join(writeDurably(path, text), syncFile(filepath.Dir(path)))
		if err != nil {
			trouble(err)
		}
		return err
	})
	return book, nil
}

// addKept takes what it can from another's file. If that is damaged, it is its owner's to mend.
func addKept(book *revision.Book, path string) {
	var kept []revision.Signed
	if readJSON(path, &kept) == nil {
		_ = book.Adopt(kept...)
	}
}

// openRevisions gives a storage or control process those that it has kept, those that came
// with its keys, and any that the root in the same directory has signed while it was stopped.
func (p *Process) openRevisions() (err error) {
	var authority ed25519.PublicKey
	switch p.Self.Role {
	case message.Storage:
		authority = p.Keys.Public.Authority
	case message.Control:
		authority = p.Keys.Authority.Key()
	default:
		return nil
	}
	p.Revisions, err = openBook(p.fileOf(p.Self, revisionsFile), p.Keys.Identity, authority, func(err error) {
		p.Log.Error("the revisions on disk are not whole", "error", err)
	})
	if err != nil {
		return err
	}
	go func() { // for as long as the process lives
		for range time.Tick(saveAgainEvery) {
			p.Revisions.SaveAgain()
		}
	}()
	addKept(p.Revisions, p.file(revisionsFile))
	return p.Revisions.Adopt(p.Keys.Revisions...)
}

// followRevisions has the links follow the rekeys and moves.
func (p *Process) followRevisions() {
	p.followPlacement(revision.Placement{})
	if p.Revisions == nil {
		return
	}
	follow := func(s *revision.State) {
		p.changes.learn(s.Placement)
		for who, generation := range s.Generations() {
			p.links.Require(message.Addr{Role: message.Role(who.Role), Index: who.Index}, generation)
		}
	}
	p.Revisions.Watch(follow)
	follow(p.Revisions.State())
}
