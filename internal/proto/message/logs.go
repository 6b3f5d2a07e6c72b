package message

import (
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// Stored says that a batch, and so all before it, is synced to a holder's disk.
// A control process says it of its own action once that is confirmed.
type Stored struct {
	Log  signedlog.Log
	Head signedlog.Head
	// Shares has a backup's half of the receipt for each entry.
	Shares []keys.Tag
	// Peer is the storage node at the far end: the primary on the way up, and that backup on the way down.
	Peer int
}

// Receipts go from a primary to the neighbour whose radio heard the reports, by way of the control center.
type Receipts struct {
	_ struct{} `cbor:",toarray"`
	// Peer is the storage node at the far end: the addressee on the way up, and the sender on the way down.
	Peer int
	List []report.Receipt
}

// Fetch asks for one chain's batches after a position or, if Tips is set, for
// the log's tips after it.
type Fetch struct {
	_     struct{} `cbor:",toarray"`
	Log   signedlog.Log
	After signedlog.Head
	Tips  bool
	// Listing numbers the asker's walks through the tips, so that a late page of one is not taken for the next.
	Listing uint32
	// OlderThan, unless it is 0, asks in place of the tips where each chain reaches that period: see Archive.OlderThan.
	OlderThan roster.Period
}

// Batches is the reply to a Fetch: the next batches or tips, in order, if any.
type Batches struct {
	_     struct{} `cbor:",toarray"`
	Fetch Fetch
	// Horizon is set if the wanted batches begin among those that have expired.
	Horizon codec.Signed
	Batches []*signedlog.Batch
	Tips    signedlog.Vector
	// Declined, unless it is Served, means that the reply says nothing of what the sender holds.
	Declined Declined
}

// Declined is why a Fetch was not served.
type Declined uint8

// The reasons.
const (
	Served Declined = iota
	// NotYet asks for the same Fetch again in a moment.
	NotYet
	// AskHolder is a leader's word that it lacks the batches, and is not fetching them.
	AskHolder
)

// Remind asks for a horizon that the sender may have missed: see Archive.Reminder.
type Remind struct {
	_    struct{} `cbor:",toarray"`
	Log  signedlog.Log
	Turn int
}

// Inquiry asks a storage node to sign for some rows.
type Inquiry struct {
	signedlog.Inquiry
	// Expect is the Digest of the rows that the sender has, or 0 to have them sent in any case.
	Expect uint64
}

// Answer is the reply to an Inquiry: Abridged if the rows are those expected, or else Statement. It has
// neither if the node does not hold the same batches, or there are more than signedlog.MaxRows.
type Answer struct {
	_         struct{} `cbor:",toarray"`
	ID        uint64
	Statement codec.Signed
	Abridged  *signedlog.Abridged
}
