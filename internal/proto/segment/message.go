package segment

import (
	"crypto/sha256"

	"example.com/levee/internal/proto/signedlog"
)

// MaxListed bounds the ids in one request.
const MaxListed = 64

// MaxAtOnce bounds the segments that one control process works on with one node.
const MaxAtOnce = 16

// Request is from a control process to a storage node. Serial and one other field are set.
type Request struct {
	Serial uint64 `cbor:"1,keyasint"`
	// List asks which of these the node holds.
	List []ID `cbor:"2,keyasint,omitempty"`
	// Check asks for the Fingerprint of the node's copy.
	Check *Check `cbor:"3,keyasint,omitempty"`
	// Get asks for up to Size bytes from Offset. Put brings Bytes of a segment of that Size.
	Get *Piece `cbor:"4,keyasint,omitempty"`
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

// Piece is part of a segment. Segments travel in pieces, so that a probe never waits long behind one.
type Piece struct {
	ID           ID
	Offset, Size int
	Bytes        []byte `cbor:",omitempty"`
}

// Reply answers the Request with the same Serial.
type Reply struct {
	Serial uint64 `cbor:"1,keyasint"`
	// Held has an entry for each id of a List.
	Held []bool `cbor:"2,keyasint,omitempty"`
	// Fingerprint is nil if the node has no copy. It is sent once the copy is synced.
	Fingerprint *signedlog.Hash `cbor:"3,keyasint,omitempty"`
	// Bytes answers a Get.
	Bytes []byte `cbor:"4,keyasint,omitempty"`
	// Mended is set if a Put took the place of an altered copy. No check would find that out afterwards.
	Mended bool `cbor:"5,keyasint,omitempty"`
}
