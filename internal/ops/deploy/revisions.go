package deploy

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"io/fs"
	"path/filepath"

	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
)

// revisionsFile is in the folder of each storage and control process, outside
// the store so that it outlasts that, and in the directory that has the root.
const revisionsFile = "revisions.json"

// RevisionsOf returns the file in which a process keeps the revisions that it has learnt.
func (d *Directory) RevisionsOf(who message.Addr) string { return d.FileOf(who, revisionsFile) }

// openBook reads the revisions kept at path, and has later ones saved there. If the file is damaged or
// cannot be written, it calls trouble and the book still works: lost revisions are learnt again from
// peers, and unsaved ones are not confirmed.
func openBook(path string, signers revision.Signers, trouble func(error)) *revision.Book {
	book := revision.NewBook(signers)
	var kept []revision.Signed
	err := files.ReadJSON(path, &kept)
	if err == nil {
		err = book.Adopt(kept...)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		trouble(err)
	}
	book.SaveBy(func(s *revision.State) error {
		text, _ := json.Marshal(s.Signed()) // bytes cannot fail
		err := errors.Join(files.Write(path, text), files.Sync(filepath.Dir(path)))
		if err != nil {
			trouble(err)
		}
		return err
	})
	return book
}

// signersOf takes a certificate of the network's CA, and the Authority's present and former signers.
func signersOf(id transport.Identity, authority ed25519.PublicKey, former []ed25519.PublicKey) (revision.Signers, error) {
	root, err := id.CAKey()
	return revision.Signers{Root: root, Authority: authority, RootNumber: len(former)}, err
}

// addKept adds the revisions in another book's folder. It ignores a damaged file, which that book's owner will replace.
func addKept(book *revision.Book, folder string) { _ = book.Adopt(KeptRevisions(folder)...) }

// OpenBook reads the revisions that a process has kept, and any that the root in
// the same directory has signed while the process was stopped.
func (d *Directory) OpenBook(who message.Addr, k Keys, trouble func(error)) (*revision.Book, error) {
	signers, err := k.signers()
	if err != nil {
		return nil, err
	}
	book := openBook(d.FileOf(who, revisionsFile), signers, trouble)
	addKept(book, d.Path)
	return book, nil
}
