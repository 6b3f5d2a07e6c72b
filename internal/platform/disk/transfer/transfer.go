// Package transfer sends a store to somebody who has some of its pieces already.
//
// It goes as a tar archive with a file for each piece, in order, named by its SHA-256. That of a known piece is empty.
package transfer

import (
	"archive/tar"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"

	"example.com/levee/internal/platform/disk/pebbledisk"
)

// Known is the hashes of the pieces that need not be sent.
type Known map[[sha256.Size]byte]struct{}

// ParseKnown reads hashes that stand one after another.
func ParseKnown(hashes []byte) (Known, error) {
	if len(hashes)%sha256.Size != 0 {
		return nil, fmt.Errorf("known has %d bytes, and each hash in it must have %d", len(hashes), sha256.Size)
	}
	known := make(Known, len(hashes)/sha256.Size)
	for hash := range slices.Chunk(hashes, sha256.Size) {
		known[[sha256.Size]byte(hash)] = struct{}{}
	}
	return known, nil
}

// Send adds the pieces of a store that nobody has open to an archive.
func Send(archive *tar.Writer, dir string, known Known) error {
	return pebbledisk.Cut(dir, func(piece []byte) error {
		hash := sha256.Sum256(piece)
		if _, has := known[hash]; has {
			piece = nil
		}
		return AddFile(archive, hex.EncodeToString(hash[:]), piece)
	})
}

// AddFile adds any file.
func AddFile(archive *tar.Writer, name string, content []byte) error {
	if err := archive.WriteHeader(&tar.Header{Name: name, Mode: 0o600, Size: int64(len(content))}); err != nil {
		return err
	}
	_, err := archive.Write(content)
	return err
}
