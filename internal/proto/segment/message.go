package segment

import (
	"crypto/sha256"

	"example.com/levee/internal/proto/signedlog"
)

const (
	// MaxListed bounds the ids in one request.
	MaxListed = 64
	// MaxAtOnce bounds the segments that one control process works on with one node.
	MaxAtOnce = 16
	// PieceSize is the most bytes in a piece, and the bytes of each that is fetched but a segment's last. MaxAtOnce of them fit in a link's queue.
	PieceSize = 16 << 10
)

// Request is from a control process to a storage node or, if it is a Get, to a peer.
type Request struct {
	Serial uint64 `cbor:"1,keyasint"`
	// List asks which of these the node holds.
	List []ID `cbor:"2,keyasint,omitempty"`
	// Check offers a segment. The node shows its copy, or else says which piece it wants.
	Check *Check `cbor:"3,keyasint,omitempty"`
	// Get asks for the piece at an offset.
	Get *Piece `cbor:"4,keyasint,omitempty"`
	// Put brings the piece that the node has asked for, and comes with the next Check.
	Put *Piece `cbor:"5,keyasint,omitempty"`
}

// Check is a question that only a holder of every byte can answer.
type Check struct {
	ID    ID
	Nonce [16]byte
}

// Fingerprint answers the check from a copy.
func (c *Check) Fingerprint(signed []byte) signedlog.Hash {
	sum := sha256.New()
	sum.Write(c.Nonce[:])
	sum.Write(signed)
	return signedlog.Hash(sum.Sum(nil))
}

// Piece is part of a segment of some Size.
type Piece struct {
	ID           ID
	Offset, Size int
	Bytes        []byte `cbor:",omitempty"`
}

// PieceOf returns the piece of a segment that begins at an offset. It is empty if there is none.
func PieceOf(id ID, signed []byte, offset int) *Piece {
	rest := signed[min(max(0, offset), len(signed)):]
	return &Piece{ID: id, Offset: offset, Size: len(signed), Bytes: rest[:min(PieceSize, len(rest))]}
}

// Reply answers the Request with the same Serial.
type Reply struct {
	Serial uint64 `cbor:"1,keyasint"`
	// Held has an entry for each id of a List.
	Held []bool `cbor:"2,keyasint,omitempty"`
	// Fingerprint answers a Check, once the copy is synced. A node without a whole copy
	// says instead from which offset it wants the segment. Altered says that it had an altered one when the request came.
	Fingerprint *signedlog.Hash `cbor:"3,keyasint,omitempty"`
	Want        int             `cbor:"6,keyasint,omitempty"`
	Altered     bool            `cbor:"5,keyasint,omitempty"`
	// Bytes answers a Get. It is empty if the sender has no whole copy.
	Bytes []byte `cbor:"4,keyasint,omitempty"`
}
