package report

import (
	"crypto/sha256"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
)

// ID names a report by its exact bytes, so that a spoofed report can neither
// take a real one's place nor earn its receipt.
type ID [16]byte

// IDOf returns the ID of an encoded report.
func IDOf(encoded []byte) ID {
	sum := sha256.Sum256(encoded)
	return ID(sum[:len(ID{})])
}

// Receipt is a storage node's word to a sensor about one report.
type Receipt struct {
	Report ID
	Slot   roster.Slot
	// Tag is Share by the primary XOR Share by one of its backups: a primary
	// cannot make it alone. If Custody is set it is CustodyTag instead.
	Tag keys.Tag
	// Custody marks a note from a node that logged another subregion's report, or its own while cut off.
	// It is no acknowledgement, but the sensor may resend less often.
	Custody bool
	// Wait marks a wait note, whose Tag is WaitTag. It says that the node has heard the report, and that its answer
	// will be late. It promises nothing, and only spares the sensor from sending that node the report again.
	Wait bool `cbor:",omitempty"`
}

// Share returns one storage node's half of a receipt, given the key that it
// shares with the report's sender.
func (id ID) Share(pair *keys.MAC) keys.Tag { return pair.Tag(keys.ForReceipt, id[:]) }

// CustodyTag returns the tag of a custody note, given the same key.
func (id ID) CustodyTag(pair *keys.MAC) keys.Tag { return pair.Tag(keys.ForCustody, id[:]) }

// LoneTag is CustodyTag for a primary that is not cut off, but has no backup to make a receipt with.
func (id ID) LoneTag(pair *keys.MAC) keys.Tag { return pair.Tag(keys.ForLoneCustody, id[:]) }

// WaitTag returns the tag of a wait note, given the same key. A pack's is that of its head.
func (id ID) WaitTag(pair *keys.MAC) keys.Tag { return pair.Tag(keys.ForWait, id[:]) }
