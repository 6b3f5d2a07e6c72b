package message

import (
	"time"

	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
)

// Relay is a message for a storage node, on its way to that node's leader, or one that
// the leader has had from the node. It holds no further Relay.
type Relay struct {
	Node    int
	Message *Message
}

// Ask is a follower's probe of a storage node, which it sends to that node's leader.
type Ask struct {
	Node int
	Probe
}

// Reply is a leader's answer to an Ask, from a probe that it sent afterwards.
type Reply struct {
	Node int
	Status
}

// Leading is a control process's sign of life to its peers.
type Leading struct {
	_ struct{} `cbor:",toarray"`
	// Ready is set once it has caught up since it started.
	Ready bool
	// Nodes has a bit for each subregion that it answers for, set if it leads that storage node and the node is answering.
	Nodes []byte
	Clock PeerClock
	// Records has an entry for each subregion that it follows, once a heartbeat.
	Records []OfficeState
	Links   OwnLinks
	// Watched is for how long it has had its storage nodes in view, without a break.
	Watched time.Duration
	// Grace is how much longer it waits for a node, because it is short of CPU.
	Grace time.Duration
	CPU   Supply
	// Relieves tells the standby of its shard that it is well, and has the readings and carried digests that only the standby had.
	Relieves bool
}

// Supply says whether a control process gets the CPU when it has work.
type Supply uint8

// The supplies.
const (
	Ample Supply = iota
	// Doubtful has been withheld in the last minutes, or is while no replica has an ample one.
	Doubtful
	// Starved is withheld, and a replica has an ample one.
	Starved
)

// OwnLinks is what a control process has measured of its own links to storage.
type OwnLinks struct {
	_ struct{} `cbor:",toarray"`
	// Doubts asks its replicas to measure theirs.
	Doubts bool
	// Wait is the mean time that so many probes took.
	Wait    time.Duration
	Samples int
	// Poor is set while a replica's are clearly better.
	Poor bool
}

// PeerClock lets two control processes compare their clocks, as a probe and its reply do.
type PeerClock struct {
	_ struct{} `cbor:",toarray"`
	// Sent is the sender's steady time, and Echo the last Sent that it has had from the receiver, or 0.
	Sent, Echo steady.Time
	// Held is for how long it has had that.
	Held time.Duration
	// Now is the sender's wall clock. Verdict and Jumped are what it knows of that.
	Now     roster.Time
	Verdict uint8
	Jumped  bool
}

// TimeAsked is a question to another replica, on behalf of the lists that wait.
type TimeAsked struct {
	_ struct{} `cbor:",toarray"`
	// At is the sender's steady time.
	At      steady.Time
	Records RecordsDigest
}

// RecordsDigest stands for the office logs of the subregions that a process answers for. Bulk is
// for their instruments' readings, of which some are always on their way, and Rest for all else.
type RecordsDigest struct {
	_          struct{} `cbor:",toarray"`
	Bulk, Rest uint64
}

// TimeTold answers a TimeAsked, whose At its Clock echoes.
type TimeTold struct {
	_       struct{} `cbor:",toarray"`
	Clock   PeerClock
	Records RecordsDigest
}

// OfficeState says how a control process's copy of an office log stands.
type OfficeState struct {
	_      struct{} `cbor:",toarray"`
	Digest uint64
	// Compared is set if it has found the copy whole since it started. Stocked is set then too, or if it started with a store.
	Compared, Stocked bool
	// Unbroken is set if it found the copy whole a moment ago.
	Unbroken bool
	// Unmet is set while its disk is new or a copy, and it has not compared this log with every replica's.
	Unmet bool
	// Unsynced is set while an action that it has taken, or a record that a peer has given it, is not yet on its disk.
	Unsynced bool
}

// Audited says that a primary has signed for its rows, so that no other replica need ask.
type Audited struct {
	_         struct{} `cbor:",toarray"`
	Subregion int
	// To is the time that it has signed up to. Late is the oldest reading logged since it was asked, or 0.
	To, Late roster.Time
	// Records has the ends of the sender's chains in the office log. Any lie that the audit found is on record by then.
	Records signedlog.Vector
}

// Denied is the outcome of a challenge: a primary and a backup have signed that they lack the slots.
type Denied struct {
	_         struct{} `cbor:",toarray"`
	Subregion int
	ID        uint64
	Slots     []roster.Slot
	Replies   []codec.Signed
}

// Copies says what one start of a storage node has shown of some segments, in package catalog's
// terms. Without States it asks the node's leader for that.
type Copies struct {
	_           struct{} `cbor:",toarray"`
	Node        int
	Incarnation signedlog.Incarnation
	IDs         []segment.ID
	States      []uint8
	// Reviewed says that the round of checks has got as far as the one ID.
	Reviewed bool
}
