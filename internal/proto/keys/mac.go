package keys

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"

	"example.com/levee/internal/proto/roster"
)

// Tag is HMAC-SHA-256 cut to 64 bits: enough against a storage node that
// guesses at wire speed. As one word, tags compare in constant time and
// aggregate by XOR.
type Tag uint64

// TagSize is a Tag's length in bytes.
const TagSize = 8

// Purpose keeps a tag made for one use from passing in another.
type Purpose byte

// What a tag can be over.
const (
	ForReport Purpose = iota + 1
	ForDigest
	ForReceipt
	ForCustody
)

// MAC makes tags under one key. It is not safe for concurrent use.
type MAC struct {
	hash    hash.Hash
	scratch [sha256.Size]byte
	// last is the purpose and message that lastTag is of, in its first lastSize bytes.
	last     [15]byte
	lastSize uint8
	lastTag  Tag
}

// NewMAC prepares a key for tagging.
func NewMAC(key Secret) *MAC { return &MAC{hash: hmac.New(sha256.New, key[:])} }

// Tag authenticates a message.
func (m *MAC) Tag(purpose Purpose, message []byte) Tag {
	m.hash.Reset()
	m.scratch[0] = byte(purpose)
	m.hash.Write(m.scratch[:1])
	// Copying keeps the caller's buffer off the heap.
	for len(message) > 0 {
		n := copy(m.scratch[:], message)
		m.hash.Write(m.scratch[:n])
		message = message[n:]
	}
	return Tag(binary.BigEndian.Uint64(m.hash.Sum(m.scratch[:0])))
}

// Retag is Tag for a short message that is likely to be the last one again, as
// a digest is for each of its witnesses.
func (m *MAC) Retag(purpose Purpose, message []byte) Tag {
	size := 1 + len(message)
	if size > len(m.last) {
		return m.Tag(purpose, message)
	}
	if int(m.lastSize) != size || m.last[0] != byte(purpose) || !bytes.Equal(m.last[1:size], message) {
		m.last[0], m.lastSize, m.lastTag = byte(purpose), uint8(size), m.Tag(purpose, message)
		copy(m.last[1:], message)
	}
	return m.lastTag
}

// Ring derives one key for each sensor on first use and keeps it. Callers
// bound its size by asking only about sensors that can be near. It is not
// safe for concurrent use.
type Ring struct {
	derive func(roster.SensorID) Secret
	macs   roster.Table[MAC]
}

func newRing(derive func(roster.SensorID) Secret) *Ring { return &Ring{derive: derive} }

// For returns the sensor's key.
func (r *Ring) For(id roster.SensorID) *MAC {
	m := r.macs.At(id)
	if m.hash == nil {
		*m = *NewMAC(r.derive(id))
	}
	return m
}
