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
	_ // an earlier release had a purpose here, and sensors know the later ones by their numbers
	ForLoneCustody
	ForWait
	ForRoll
)

// MAC makes tags under one key. It is not safe for concurrent use.
type MAC struct {
	// short is the last short message that was tagged, kept with its tag. That is usually a digest, which
	// is checked once for each of its witnesses. A shared MAC also keeps the last long message, which is a
	// report.
	short     [16]byte
	shortSize uint8
	shared    bool
	// shortFor and longFor are the purposes of the kept messages, or zero while there is none.
	shortFor, longFor Purpose
	shortTag, longTag Tag
	long              []byte

	// hash is nil in a MAC that starts from key each time.
	hash    hash.Hash
	key     Secret
	scratch [sha256.Size]byte
}

// NewMAC prepares a key for tagging.
func NewMAC(key Secret) *MAC { return &MAC{hash: hmac.New(sha256.New, key[:])} }

// Tag authenticates a message.
func (m *MAC) Tag(purpose Purpose, message []byte) Tag {
	switch {
	case purpose == 0 || len(message) > len(m.short) && !m.shared:
		return m.compute(purpose, message)
	case len(message) > len(m.short):
		if purpose != m.longFor || !bytes.Equal(message, m.long) {
			m.longFor, m.long, m.longTag = purpose, append(m.long[:0], message...), m.compute(purpose, message)
		}
		return m.longTag
	case purpose != m.shortFor || !bytes.Equal(message, m.short[:m.shortSize]):
		m.shortFor, m.shortSize, m.shortTag = purpose, uint8(copy(m.short[:], message)), m.compute(purpose, message)
	}
	return m.shortTag
}

// start returns the keyed hash, with nothing written.
func (m *MAC) start() hash.Hash {
	if m.hash == nil {
		return hmac.New(sha256.New, m.key[:])
	}
	m.hash.Reset()
	return m.hash
}

func (m *MAC) compute(purpose Purpose, message []byte) Tag {
	h := m.start()
	m.scratch[0] = byte(purpose)
	h.Write(m.scratch[:1])
	// Copying keeps the caller's buffer off the heap.
	for len(message) > 0 {
		n := copy(m.scratch[:], message)
		h.Write(m.scratch[:n])
		message = message[n:]
	}
	return Tag(binary.BigEndian.Uint64(h.Sum(m.scratch[:0])))
}

// derive returns the secret that follows from the key for one purpose and index.
func (m *MAC) derive(purpose string, index int) Secret {
	h := m.start()
	h.Write(binary.BigEndian.AppendUint32(append(append(m.scratch[:0], purpose...), 0), uint32(index)))
	return Secret(h.Sum(m.scratch[:0]))
}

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
