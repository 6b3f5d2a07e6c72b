package signedlog

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
)

// The kinds of signed statement. A new format takes a new number.
const (
	kindBatch byte = iota + 1
	kindStatement
	kindHorizon
)

// Log names one of a subregion's two logs.
type Log struct {
	_         struct{} `cbor:",toarray"`
	Subregion int
	// Office marks the control center's records about the subregion, signed
	// by the Authority. The other log holds what the primary heard.
	Office bool
}

// writerKeys returns the keys that have signed the log, the present one last. One that is not known is nil.
func (l Log) writerKeys(public *keys.Public) []ed25519.PublicKey {
	if l.Office {
		return public.Signers()
	}
	return public.Of(l.Subregion)
}

// Incarnation is the random id of one start of a node.
type Incarnation uint64

// Hash is the SHA-256 of a signed batch.
type Hash [sha256.Size]byte

// Contents is what a batch's writer signs.
type Contents struct {
	_   struct{} `cbor:",toarray"`
	Log Log
	// Parent is the batch before this one: Seq 0 at the start of a chain.
	Parent Head
	// Entries are encoded reports, or records in an office log.
	Entries [][]byte
}

// Batch is a signed step of a log. It is immutable.
type Batch struct {
	Contents
	// Signed is Contents as encoded and signed. Head.Hash is its hash, and Head.Seq is
	// Parent.Seq+1.
	Signed codec.Signed
	Head   Head
	// signer is the key last seen to have signed it; this spares simulated
	// nodes that share the batch from checking it again.
	signer ed25519.PublicKey
	// vouched is the key under which a control process has found it signed, or 0.
	vouched KeyMark
}

// KeyMark tells one of a writer's keys from its others.
type KeyMark uint64

func markOf(key ed25519.PublicKey) KeyMark {
	if len(key) != ed25519.PublicKeySize {
		return 0
	}
	return KeyMark(binary.BigEndian.Uint64(key))
}

// CheckedUnder returns the key under which this process has found the batch signed, or 0 if it has not looked.
func (b *Batch) CheckedUnder() KeyMark { return markOf(b.signer) }

// TakeWord takes the CheckedUnder of the control process that has sent the batch. Those are trusted, so
// Genuine then only makes sure that the key is one of the writer's. A storage node's word must never be taken.
func (b *Batch) TakeWord(key KeyMark) { b.vouched = key }

// Sign signs a new batch.
func Sign(key ed25519.PrivateKey, c Contents) *Batch {
	b := newBatch(c, codec.Sign(key, kindBatch, &c))
	b.signer = ed25519.PublicKey(key[ed25519.SeedSize:])
	return b
}

func newBatch(c Contents, signed codec.Signed) *Batch {
	return &Batch{Contents: c, Signed: signed,
		Head: Head{Incarnation: c.Parent.Incarnation, Seq: c.Parent.Seq + 1, Hash: sha256.Sum256(signed)}}
}

// ParseBatch decodes a batch without checking its signature.
func ParseBatch(signed codec.Signed) (*Batch, error) {
	var c Contents
	if err := signed.Peek(kindBatch, &c); err != nil {
		return nil, err
	}
	return newBatch(c, signed), nil
}

// Genuine reports whether the log's writer signed the batch, with any key that it has had
// and that the chain allows.
func (b *Batch) Genuine(public *keys.Public) bool {
	all := b.Log.writerKeys(public)
	if b.signer != nil && slices.ContainsFunc(all, func(key ed25519.PublicKey) bool { return key.Equal(b.signer) }) {
		return b.maySign(b.signer)
	}
	for _, key := range slices.Backward(all) {
		if b.vouched != 0 && b.vouched == markOf(key) || b.Signed.By(key) {
			b.signer = key
			return b.maySign(key)
		}
	}
	return false
}

// AllGenuine reports whether every batch is Genuine, and none is nil. It checks a long run on several cores.
func AllGenuine(batches []*Batch, public *keys.Public) bool {
	const share = 16
	forged := func(b *Batch) bool { return b == nil || !b.Genuine(public) }
	if len(batches) <= share {
		return !slices.ContainsFunc(batches, forged)
	}
	var checks sync.WaitGroup
	var failed atomic.Bool
	for some := range slices.Chunk(batches, max(share, len(batches)/8+1)) {
		checks.Go(func() {
			if slices.ContainsFunc(some, forged) {
				failed.Store(true)
			}
		})
	}
	checks.Wait()
	return !failed.Load()
}

// Superseded reports whether the batch is signed with a key that its writer no
// longer has. Whoever stole that key can sign more, with any number and date.
func (b *Batch) Superseded(public *keys.Public) bool {
	all := b.Log.writerKeys(public)
	return len(all) > 1 && b.Genuine(public) && !b.signer.Equal(all[len(all)-1])
}

// SignedWithin reports whether the batch is signed with one of the first so many keys that its writer has had.
func (b *Batch) SignedWithin(public *keys.Public, first int) bool {
	if first == 0 || !b.Genuine(public) {
		return false
	}
	return slices.IndexFunc(b.Log.writerKeys(public), func(key ed25519.PublicKey) bool { return key.Equal(b.signer) }) < first
}

// MarshalBinary returns the signed bytes, which are a batch's form on the wire.
func (b *Batch) MarshalBinary() ([]byte, error) { return b.Signed, nil }

// UnmarshalCBOR is ParseBatch for the message decoder. UnmarshalBinary would not
// do: the decoder calls that only for a byte string, and fills the fields from an
// array, so a peer could send contents of its own beside a genuine signature.
func (b *Batch) UnmarshalCBOR(item []byte) error {
	var signed codec.Signed
	if err := codec.Decode(item, &signed); err != nil {
		return err
	}
	parsed, err := ParseBatch(signed)
	if err == nil {
		*b = *parsed
	}
	return err
}
