package signedlog

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"

	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
)

// Abridged is a signed Statement without the inquiry and the rows. The control
// center has both, so an honest answer need not carry them across the link.
type Abridged struct {
	_           struct{} `cbor:",toarray"`
	Incarnation Incarnation
	Horizon     roster.Time
	Signature   []byte
}

// Abridge returns what must be sent of a statement that has been signed.
func (s *Statement) Abridge(signed codec.Signed) *Abridged {
	return &Abridged{Incarnation: s.Incarnation, Horizon: s.Horizon, Signature: signed[len(signed)-ed25519.SignatureSize:]}
}

// Restore returns the signed statement. It opens only if the node signed just this inquiry and these rows.
func (a *Abridged) Restore(node int, q *Inquiry, rows Rows) codec.Signed {
	return codec.Assemble(kindStatement, &Statement{Node: node, Incarnation: a.Incarnation, Horizon: a.Horizon, Inquiry: *q, Rows: rows}, a.Signature)
}

// Digest stands for the rows, and is never 0. It only decides whether they are sent: no proof rests on it.
func (rows Rows) Digest() uint64 {
	sum := sha256.Sum256(codec.Encode(rows))
	return binary.BigEndian.Uint64(sum[:]) | 1
}
