package message

import (
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// Probe asks a storage node for its Status, now. It also makes its sender, unless that stands by, the node's leader for a while.
type Probe struct {
	Serial uint32
	// Version is that of the holdings that the sender knows, or 0 to ask for all of them.
	Version uint32
	// Now is the control center's clock, or 0. It is given now and then, and to a node that is late, if it is known to be right.
	Now roster.Time
	// Lazy tells a leader that no query waits, so its own next probe will do.
	Lazy bool
	// Hurried tells a leader that a query on duty waits, so its probe should not wait for the sweep.
	Hurried bool
	// Standby tells the node that the sender does not lead it.
	Standby bool
}

// Status is the reply to a Probe.
type Status struct {
	Serial uint32
	// Version rises whenever the node's holdings change. Each start of the node counts from a random number.
	Version uint32
	// Whole says that Holdings has everything. Otherwise it has only the chains that
	// have moved since the version that the probe named.
	Whole bool
	// Incarnation is the node's start, and Chain the one that it is writing. They are set only if Whole.
	Incarnation, Chain signedlog.Incarnation
	Holdings           []Holding
	Trouble            Trouble
	// Now is the node's clock, to the millisecond.
	Now roster.Time
	// Trip is the round trip to the node, which a leader adds for its followers.
	Trip time.Duration
}

// Trouble is why a running storage node cannot do its work.
type Trouble uint8

// The troubles that a node can see in itself.
const (
	Well Trouble = iota
	RadioQuiet
	DiskStalled
	NoBackup
)

// Holding says how much of a log the sender has. In an Offer it invites a Fetch.
type Holding struct {
	_   struct{} `cbor:",toarray"`
	Log signedlog.Log
	// Vector has every tip, unless Digest is set: it then has those that moved
	// last, and Digest stands for all.
	Vector signedlog.Vector
	Digest *signedlog.Hash
	// Horizon and Deleted say how far the copy has expired.
	Horizon roster.Time
	Deleted uint64
}

// Empty reports whether the copy has nothing. One with many tips may name none of them, and give only their digest.
func (h Holding) Empty() bool {
	return len(h.Vector) == 0 && h.Digest == nil && h.Expired() == Expired{}
}

// Expired returns how far the copy has expired.
func (h Holding) Expired() Expired { return Expired{h.Horizon, h.Deleted} }

// Expired sums up the horizons that a copy has obeyed: the latest time, and the number of batches up to the floors.
type Expired struct {
	Time    roster.Time
	Batches uint64
}

// Behind reports whether the other copy must have obeyed a horizon that this one has not.
func (e Expired) Behind(other Expired) bool { return e.Time < other.Time || e.Batches < other.Batches }
