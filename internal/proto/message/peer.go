// Package message is the messages between storage nodes and control processes.
// Links are authenticated. Those messages that go as datagrams may be lost,
// doubled or overtaken. The others keep their order, and are lost only when a
// link breaks. Nothing here relies on one arriving.
package message

import (
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

// Role is a kind of process.
type Role string

// The roles. Only the first two exchange Messages.
const (
	Storage Role = "storage"
	Control Role = "control"
	Radio   Role = "radio"
	Sensors Role = "sensors"
)

// Addr names a process.
type Addr struct {
	Role  Role
	Index int
}

func (a Addr) String() string { return string(a.Name()) }

// Sender is a node's way out. Send never blocks and never calls back into the
// node. Neither side changes a message once it is sent.
type Sender interface {
	Send(to Addr, m *Message)
}

// MaxMessage bounds an encoded Message, in bytes.
const MaxMessage = 4 << 20

// MaxDatagram is the largest that can go as a datagram, which fits any path's packets.
const MaxDatagram = 1200

// Message has exactly one field set.
type Message struct {
	Probe    *Probe             `cbor:"1,keyasint,omitempty"`
	Status   *Status            `cbor:"2,keyasint,omitempty"`
	Push     *signedlog.Batch   `cbor:"3,keyasint,omitempty"`
	Stored   *Stored            `cbor:"4,keyasint,omitempty"`
	Fetch    *Fetch             `cbor:"5,keyasint,omitempty"`
	Batches  *Batches           `cbor:"6,keyasint,omitempty"`
	Inquiry  *signedlog.Inquiry `cbor:"7,keyasint,omitempty"`
	Answer   *Answer            `cbor:"8,keyasint,omitempty"`
	Receipts []report.Receipt   `cbor:"9,keyasint,omitempty"`
	Horizon  codec.Signed       `cbor:"10,keyasint,omitempty"`
	Offer    []Holding          `cbor:"11,keyasint,omitempty"`
	// Ping asks a backup for a Pong with the same time, which is the sender's own.
	Ping roster.Time `cbor:"20,keyasint,omitempty"`
	Pong roster.Time `cbor:"21,keyasint,omitempty"`
	// Vitals go from a storage node to its shard's control processes.
	Vitals *api.Vitals `cbor:"22,keyasint,omitempty"`
	// Copy is a batch that a storage node holds for its writer, passed on to a control process.
	Copy      *signedlog.Batch `cbor:"23,keyasint,omitempty"`
	Revisions *revision.Note   `cbor:"40,keyasint,omitempty"`
	// The control center moves and checks segments.
	SegmentRequest *segment.Request `cbor:"30,keyasint,omitempty"`
	SegmentReply   *segment.Reply   `cbor:"31,keyasint,omitempty"`
}

// Urgent reports whether the message goes as a datagram, if it fits: whether a
// query or a sign of life may be waiting for it, and its sender repeats it.
func (m *Message) Urgent(to Addr) bool {
	return m.Probe != nil || m.Status != nil || m.Ping != 0 || m.Pong != 0 || m.Push != nil && to.Role == Control
}

// Probe asks a storage node for its Status, now.
type Probe struct {
	_     struct{} `cbor:",toarray"`
	Round uint64
	// Incarnation and Version are those of the last Status that the sender saw.
	Incarnation signedlog.Incarnation
	Version     uint64
	// Now is the control center's clock, or 0 unless that is known to be right.
	Now roster.Time
	// Trip is the link's. The rest is set only if that is far.
	Trip Trip
	// Late is how much longer than Trip replies are taking.
	Late time.Duration
	// Read names batches of the node's logs that the sender has lately read.
	Read []BatchID
	// Relay asks a backup to push the new batches of these logs, as their primaries should.
	Relay Neighbours
}

// Neighbours is a set of subregions, by how far each is along the levee from a storage node's own.
type Neighbours uint8

// With adds the one at a distance, which may be negative, of at most roster.StorageReach.
func (n Neighbours) With(distance int) Neighbours { return n | 1<<(distance+roster.StorageReach) }

// Has reports whether the one at a distance is in the set.
func (n Neighbours) Has(distance int) bool { return n == n.With(distance) }

// BatchID is the start of a batch's hash.
type BatchID [16]byte

// IDOf returns a batch's BatchID.
func IDOf(b *signedlog.Batch) BatchID { return BatchID(b.Head.Hash[:]) }

// Status is the reply to a Probe.
type Status struct {
	_           struct{} `cbor:",toarray"`
	Round       uint64
	Incarnation signedlog.Incarnation
	// Version rises whenever the node's holdings change. Unless Since is 0,
	// Holdings has only the chains that have moved since that version, which the probe named.
	Version, Since uint64
	Holdings       []Holding
	Trouble        Trouble
	// Now is the node's clock.
	Now roster.Time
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
	Vector  signedlog.Vector
	Digest  *signedlog.Hash
	Horizon roster.Time
}

// Stored tells a batch's writer that the batch is synced to the sender's disk.
type Stored struct {
	Log  signedlog.Log
	Head signedlog.Head
	// Shares has the backup's half of the receipt for each entry.
	Shares []keys.Tag
}

// Fetch asks for one chain's batches after a position or, if Tips is set, for
// the log's tips after it.
type Fetch struct {
	Log   signedlog.Log
	After signedlog.Head
	Tips  bool
	// Bytes is about how much the reply should bring. A batch that is much
	// larger comes in parts, and Offset says how much of it has come.
	Bytes, Offset int
}

// Batches is the reply to a Fetch: the next batches or tips, in order, if any.
type Batches struct {
	Fetch Fetch
	// Horizon is set if the wanted batches begin among those that have expired.
	Horizon codec.Signed
	Batches []*signedlog.Batch
	Tips    signedlog.Vector
	// Part is the next bytes of a signed batch that has Whole in all.
	Part  []byte `cbor:",omitempty"`
	Whole int    `cbor:",omitempty"`
}

// Answer is the reply to an Inquiry. Statement is empty if the node does not
// hold the same batches, or there are more than signedlog.MaxRows.
type Answer struct {
	ID        uint64
	Statement codec.Signed
}
