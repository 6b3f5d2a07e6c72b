package message

import (
	"fmt"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// A gateway and a control process exchange these on a link of their own, which the gateway opens. They go one way
// and in order. A break loses all that was under way, and the gateway asks again. See journal/gateway-interface.md.

// Down goes from a gateway to a control process. It has exactly one field set.
type Down struct {
	// Watch is answered at once by a Pulse. A gateway has one under way at a time.
	Watch bool `cbor:"1,keyasint,omitempty"`
	// Question is answered by a Head and then its Pieces, or by a Refusal.
	Question *Question `cbor:"2,keyasint,omitempty"`
	// Drop is the number of a question whose reply is no longer wanted.
	Drop uint64 `cbor:"3,keyasint,omitempty"`
	// Credit says that so many more bytes of Pieces have arrived.
	Credit int `cbor:"4,keyasint,omitempty"`
}

// Up goes from a control process to a gateway. It has exactly one field set.
type Up struct {
	Pulse   *Pulse   `cbor:"1,keyasint,omitempty"`
	Head    *Head    `cbor:"2,keyasint,omitempty"`
	Piece   *Piece   `cbor:"3,keyasint,omitempty"`
	Refusal *Refusal `cbor:"4,keyasint,omitempty"`
}

const (
	// PieceSize is the most bytes of a reply that one message carries.
	PieceSize = 32 << 10
	// Window is the most bytes of Pieces that are under way on a link. So a small reply waits behind no more than that.
	Window = 16 * PieceSize
)

// Rank says how good a replica's replies are likely to be. It only chooses among replicas, and no label rests on it.
type Rank uint8

// The ranks, best first.
const (
	// Fit has nothing against it.
	Fit Rank = iota
	// Slow has a poor link or too little CPU, but its replies are as good as any.
	Slow
	// Behind may lack what another replica has, such as the newest batches or old history.
	Behind
	// CutOff reaches few of its storage nodes, or cannot rely on its clock.
	CutOff
	// Starting has yet to catch up after a start, and refuses most questions.
	Starting
	// Asleep is a standby that has not been woken. It is never asked.
	Asleep
	// Silent does not answer. Only a gateway gives this rank.
	Silent
)

var rankNames = [...]string{"fit", "slow", "behind", "cut off", "starting", "asleep", "silent"}

func (r Rank) String() string {
	if int(r) < len(rankNames) {
		return rankNames[r]
	}
	return fmt.Sprintf("rank %d", uint8(r))
}

// Load says how much room a process has for more questions.
type Load uint8

// The loads, lightest first.
const (
	// Light has room.
	Light Load = iota
	// Busy has questions that wait for a core, or leaves them to its replicas.
	Busy
	// Overloaded has just refused some for want of CPU or memory.
	Overloaded
)

// Pulse is how a control process fares. Nothing in it enters a label.
type Pulse struct {
	_    struct{} `cbor:",toarray"`
	Rank Rank
	Load Load
	// Backlog is how long the oldest message has waited that the process has yet to enter in its ledger.
	Backlog time.Duration
	// RoundTrip is its longest to a storage node.
	RoundTrip time.Duration
	// Clock is its clock, or 0 unless that is known to be right. Revisions is the digest of its revisions.
	Clock     roster.Time
	Revisions revision.ID
	// Offer is a watermark that any query about its shard could have had a moment ago, or 0.
	Offer roster.Time
	// HasHistory says that it has no sealed history left to read.
	HasHistory bool
	// Reaches has the shards of which its own core reaches a process that serves.
	Reaches []int
	// Lost has the control processes that its own core watches, and finds silent.
	Lost []int
}

// Question asks one shard for something. The link and the gateway's core carry any kind alike.
type Question struct {
	_ struct{} `cbor:",toarray"`
	// Number is above 0, and is not used twice on a link.
	Number uint64
	// Kind says what is wanted, and so how Body and the reply are encoded.
	Kind   string
	Body   []byte
	Client Client
	// Waited is how long ago the body was made. A shard allows for that when it checks the gateway's clock by a time in the body.
	Waited time.Duration
}

// Client says whose share of a shard a question counts against, as an admit.Client does.
type Client struct {
	_                      struct{} `cbor:",toarray"`
	Name, District         string
	Duty, Round, Essential bool
}

// SeveralClients is the name for a question that several have asked together.
const SeveralClients = "several clients"

// Head begins the reply to a question.
type Head struct {
	_      struct{} `cbor:",toarray"`
	Number uint64
	// Rank is the replica's for this question. From Behind on, another replica may have a better reply.
	Rank Rank
	// Doubts says why. Of two replies of one rank, that with the lower number is the better.
	Doubts api.Doubts
	// Subregions is how many the network has, by the latest plan that the replica knows.
	Subregions int
	// Size is the length of the reply. One of up to PieceSize is in Body, and a longer one follows in Pieces.
	Size int
	Body []byte
}

// Piece is the next bytes of a reply.
type Piece struct {
	_      struct{} `cbor:",toarray"`
	Number uint64
	Bytes  []byte
}

// Refusal says why a question gets no reply, as the API would.
type Refusal struct {
	_       struct{} `cbor:",toarray"`
	Number  uint64
	Problem *api.Problem
}
