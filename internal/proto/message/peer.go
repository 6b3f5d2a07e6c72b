package message

import (
	"example.com/levee/api"
	"example.com/levee/internal/proto/codec"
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
	Gateway Role = "gateway"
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

// Message has exactly one field set.
type Message struct {
	Probe    *Probe           `cbor:"-"`
	Status   *Status          `cbor:"-"`
	Push     *signedlog.Batch `cbor:"-"`
	Stored   *Stored          `cbor:"-"`
	Fetch    *Fetch           `cbor:"5,keyasint,omitempty"`
	Batches  *Batches         `cbor:"6,keyasint,omitempty"`
	Inquiry  *Inquiry         `cbor:"7,keyasint,omitempty"`
	Answer   *Answer          `cbor:"8,keyasint,omitempty"`
	Receipts *Receipts        `cbor:"9,keyasint,omitempty"`
	Horizon  codec.Signed     `cbor:"10,keyasint,omitempty"`
	Offer    []Holding        `cbor:"11,keyasint,omitempty"`
	Remind   *Remind          `cbor:"19,keyasint,omitempty"`
	// Leave asks a primary to begin a new chain, since this one has a backlog that fresh batches would wait behind.
	Leave *signedlog.Incarnation `cbor:"12,keyasint,omitempty"`
	// Carried is digests that sensors have brought along the levee, from a node or from a peer.
	Carried []report.Carried `cbor:"17,keyasint,omitempty"`
	// Rolls come the same way, and say which sensors live where storage is out.
	Rolls     []report.Roll  `cbor:"18,keyasint,omitempty"`
	Vitals    *api.Vitals    `cbor:"22,keyasint,omitempty"`
	Revisions *revision.Note `cbor:"40,keyasint,omitempty"`
	// Call tells a standby that no replica probes the sender.
	Call bool `cbor:"42,keyasint,omitempty"`

	// The control center moves and checks segments.
	SegmentRequest *segment.Request `cbor:"30,keyasint,omitempty"`
	SegmentReply   *segment.Reply   `cbor:"31,keyasint,omitempty"`

	// These go only between control processes.
	Relay   *Relay   `cbor:"-"`
	Asks    []Ask    `cbor:"-"`
	Replies []Reply  `cbor:"-"`
	Leading *Leading `cbor:"50,keyasint,omitempty"`
	Audited *Audited `cbor:"51,keyasint,omitempty"`
	Denied  *Denied  `cbor:"52,keyasint,omitempty"`
	Recall  *Recall  `cbor:"53,keyasint,omitempty"`
	// AskTime is answered at once by a Time.
	AskTime *TimeAsked `cbor:"66,keyasint,omitempty"`
	Time    *TimeTold  `cbor:"67,keyasint,omitempty"`
	// Edition is that of the sender's plan. It is sent when a link comes up, once there is an amendment.
	Edition int     `cbor:"58,keyasint,omitempty"`
	Copies  *Copies `cbor:"59,keyasint,omitempty"`
}

// Recall asks a peer for the carried digests that it has of some subregions, and brings them back a page at a time.
// A last page may come unasked. A storage node heeds only From, and sends again as Carried what it has passed on since.
type Recall struct {
	_ struct{} `cbor:",toarray"`
	// Left is the subregions still to come, and From the next period in the first of them.
	Left    roster.Span
	From    roster.Period
	Reply   bool
	Digests []report.Digest
}

// Class is a message's rank on a backhaul.
type Class uint8

// The classes, the most pressing first.
const (
	// Life is probes, their replies, and calls on a standby.
	Life Class = iota
	// Fresh is new batches, and what makes their receipts. A batch with an alarming
	// reading needs no class of its own: it can count only after its parent, which is here.
	Fresh
	// Records is office logs, audits, small revisions and all small requests.
	Records
	Backlog
	// Segments has them in lane 0, and bulky notes of revisions in RevisionsLane.
	Segments
	Classes
)

// RevisionsLane keeps a long list of rules from holding up audits, confirmations or segments.
const RevisionsLane = 1

// Class returns the message's class, and its lane in that: the storage node whose log or shares it carries, if any.
func (m *Message) Class() (_ Class, subregion int) {
	of := func(log signedlog.Log, readings Class) (Class, int) {
		if log.Office {
			return Records, log.Subregion
		}
		return readings, log.Subregion
	}
	switch {
	case m.Probe != nil, m.Status != nil, m.Call:
		return Life, 0
	case m.Push != nil && m.Push.Log.Bulk(m.Push.Head.Incarnation):
		return Backlog, m.Push.Log.Subregion
	case m.Push != nil:
		return of(m.Push.Log, Fresh)
	case m.Stored != nil && !m.Stored.Log.Office:
		return Fresh, m.Stored.Peer
	case m.Receipts != nil:
		return Fresh, m.Receipts.Peer
	case m.Batches != nil:
		return Backlog, m.Batches.Fetch.Log.Subregion
	case m.SegmentRequest != nil, m.SegmentReply != nil:
		return Segments, 0
	case m.Revisions != nil && m.Revisions.Bulky():
		return Segments, RevisionsLane
	}
	return Records, 0
}

// SignedBatches returns those that the message carries. One may be nil if its sender is captured.
func (m *Message) SignedBatches() []*signedlog.Batch {
	switch {
	case m.Relay != nil:
		return m.Relay.Message.SignedBatches()
	case m.Push != nil:
		return []*signedlog.Batch{m.Push}
	case m.Batches != nil:
		return m.Batches.Batches
	}
	return nil
}
