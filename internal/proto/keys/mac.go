package keys

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"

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
	_ // an earlier release had a purpose here, and sensors know the later ones by their numbers
	ForLoneCustody
	ForWait
	ForRoll
)

// MAC makes tags under one key. It is not safe for concurrent use.
type MAC struct {
	key Secret
	// short is the last short message that was tagged, kept with its tag. That is usually a digest, which
	// is checked once for each of its witnesses. shortFor is its purpose, or zero while there is none.
	short     [16]byte
	shortSize uint8
	shortFor  Purpose
	shortTag  Tag
	// long is nil unless the MAC is shared. It then has the last long message, which is a report.
	long *tagged
}

type tagged struct {
	purpose Purpose
	message []byte
	tag     Tag
}

// NewMAC prepares a key for tagging.
func NewMAC(key Secret) *MAC { return &MAC{key: key} }

// Tag authenticates a message.
func (m *MAC) Tag(purpose Purpose, message []byte) Tag {
	switch long := m.long; {
	case purpose == 0 || len(message) > len(m.short) && long == nil:
		return m.compute(purpose, message)
	case len(message) > len(m.short):
		if purpose != long.purpose || !bytes.Equal(message, long.message) {
			*long = tagged{purpose, append(long.message[:0], message...), m.compute(purpose, message)}
		}
		return long.tag
	case purpose != m.shortFor || !bytes.Equal(message, m.short[:m.shortSize]):
		m.shortFor, m.shortSize, m.shortTag = purpose, uint8(copy(m.short[:], message)), m.compute(purpose, message)
	}
	return m.shortTag
}

func (m *MAC) compute(purpose Purpose, message []byte) Tag {
	sum := m.key.authenticate([]byte{byte(purpose)}, message)
	return Tag(binary.BigEndian.Uint64(sum[:]))
}

// authenticate is HMAC-SHA-256 of the head and then the rest. Package hmac would have to keep 600 bytes for each key, or allocate
// them for each tag. With thousands of keys, fetching those from memory takes longer than this does: see journal/cost.md.
func (s *Secret) authenticate(head, rest []byte) [sha256.Size]byte {
	var room [4 * sha256.BlockSize]byte // for any report
	key := room[:sha256.BlockSize]
	copy(key, s[:])
	subtle.XORBytes(key, key, innerPad)
	inner := sha256.Sum256(append(append(key, head...), rest...))
	subtle.XORBytes(key, key, innerToOuterPad)
	return sha256.Sum256(append(key, inner[:]...))
}

// The pads are those of RFC 2104.
var innerPad, innerToOuterPad = bytes.Repeat([]byte{0x36}, sha256.BlockSize), bytes.Repeat([]byte{0x36 ^ 0x5c}, sha256.BlockSize)

// Ring derives one key for each sensor on first use and keeps it. Callers
// bound its size by asking only about sensors that can be near. It is not
// safe for concurrent use.
type Ring struct {
	derive func(roster.SensorID) Secret
	cache  *cache
	macs   roster.Table[*MAC]
}

// For returns the sensor's key.
func (r *Ring) For(id roster.SensorID) *MAC {
	m := r.macs.At(id)
	if *m == nil {
		*m = r.cache.mac(r.derive(id))
	}
	return *m
}
