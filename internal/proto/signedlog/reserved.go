package signedlog

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"

	"example.com/levee/internal/proto/codec"
)

// Whoever stole a node's former key could sign rivals in the chain that the rekeyed node writes, and
// no backup confirms a batch that has a rival. So such a chain's id names the one key that may sign
// in it. The id alone says so, which also binds a node that has not heard of the rekey.
//
// Its low bits are reservedTag, and then the start of the key. The other 28 stay random.
const (
	reservedTag  = 0x9e3779
	tagBits      = 24
	keyBits      = 12
	reservedMask = 1<<(tagBits+keyBits) - 1
)

// reserved reports whether the chain belongs to one key.
func (inc Incarnation) reserved() bool { return inc&reservedMask>>keyBits == reservedTag }

func (inc Incarnation) reservedFor(key ed25519.PublicKey) Incarnation {
	return inc&^reservedMask | reservedTag<<keyBits | Incarnation(binary.BigEndian.Uint16(key)>>(16-keyBits))
}

// ChainFor turns a random number into the id of the chain that a storage node is to write with a key.
func ChainFor(random Incarnation, key ed25519.PrivateKey, firstKey ed25519.PublicKey) Incarnation {
	switch public := ed25519.PublicKey(key[ed25519.SeedSize:]); {
	case !public.Equal(firstKey):
		return random.reservedFor(public)
	case random.reserved():
		return random ^ 1<<keyBits
	}
	return random
}

// Next returns the random number for the chain that a node goes on to when it leaves this one.
func (inc Incarnation) Next() Incarnation {
	random := sha256.Sum256(codec.Encode(inc))
	return Incarnation(binary.BigEndian.Uint64(random[:]))
}

// Follows reports whether a chain is the one that a node goes on to from another, with any key.
func (inc Incarnation) Follows(left Incarnation) bool { return (inc^left.Next())&^reservedMask == 0 }

// maySign reports whether a key is one that can sign in the batch's chain.
func (b *Batch) maySign(key ed25519.PublicKey) bool {
	chain := b.Head.Incarnation
	return b.Log.Office || !chain.reserved() || chain == chain.reservedFor(key)
}

// Former reports whether the log's writer has been rekeyed, and a chain is not reserved for its present key.
func (a *Archive) Former(chain Incarnation) bool {
	all := a.Log.writerKeys(a.public)
	return len(all) > 1 && chain != chain.reservedFor(all[len(all)-1])
}
