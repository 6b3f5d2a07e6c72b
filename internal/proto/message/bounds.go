package message

import (
	"crypto/ed25519"
	"errors"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

// A storage node may be captured, so all that it sends is bounded here: each frame before it is decoded, and each
// message before a control process locks, verifies, stores or relays anything. No honest node exceeds a bound,
// however long its logs. So a message that does is dropped whole, which is no more than the silence that its sender could choose.
const (
	// MaxHoldings is both logs of every subregion within a node's reach.
	MaxHoldings = 2 * (2*roster.StorageReach + 1)
	// PageSize is how many tips one reply to a fetch lists.
	PageSize = 1024
	// Portion is about how many bytes one fetch brings: its last batch begins within them.
	Portion = 96 << 10

	// maxHorizon is twenty times the floors that one names today, since format 1 named all in one.
	maxHorizon = 256 << 10
	// maxStatus is the most holdings with the most tips, and maxOther the frame of any kind that has no bound of its own.
	maxStatus, maxOther = 16 << 10, 64 << 10
	// envelope is more than any message adds to its contents.
	envelope = 1 << 10
)

// longFrames has the kinds that may exceed maxOther, by their CBOR keys.
var longFrames = map[byte]int{
	6:  MaxMessage,                            // Batches
	8:  signedlog.MaxStatementSize + envelope, // Answer
	10: maxHorizon + envelope,                 // Horizon
	31: MaxMessage,                            // SegmentReply
	40: MaxMessage,                            // Revisions
}

var errBounds = errors.New("the frame is too long for its kind")

// DecodeFrom is Decode for a frame from a process of some role. A tip that takes
// one byte in a frame takes 48 once decoded, so a storage node's frames are measured first.
func DecodeFrom(sender Role, frame []byte) (*Message, error) {
	if sender == Storage && len(frame) > maxStatus && (len(frame) > longestFrame(frame) || overrunsPortion(frame)) {
		return nil, errBounds
	}
	return decode(frame, sender == Control)
}

// overrunsPortion reports whether a frame has a batch that begins beyond a Portion. It leaves the batches unparsed, since that is the costly part.
func overrunsPortion(frame []byte) bool {
	var m struct {
		Reply *struct {
			_              struct{} `cbor:",toarray"`
			Fetch, Horizon cbor.RawMessage
			Batches        []codec.Signed
			Tips, Declined cbor.RawMessage
		} `cbor:"6,keyasint"`
	}
	if len(frame) <= Portion || frame[0] != leadOneField {
		return false
	}
	if err := codec.Decode(frame, &m); err != nil || m.Reply == nil {
		return err != nil
	}
	size := 0
	for _, signed := range m.Reply.Batches {
		if size >= Portion {
			return true
		}
		size += len(signed)
	}
	return false
}

// longestFrame returns the bound for a frame's kind, from its first three bytes.
func longestFrame(frame []byte) int {
	const keyFollows = 0x18
	if frame[0] == leadPush {
		return signedlog.MaxBatchSize + envelope
	}
	if frame[0] != leadOneField {
		return maxStatus
	}
	key := frame[1]
	if key == keyFollows {
		key = frame[2]
	} else if key > keyFollows {
		return maxOther
	}
	return max(longFrames[key], maxOther)
}

// Bounded reports whether an honest storage node could have sent a message of this kind, size and form.
func (m *Message) Bounded() bool {
	switch {
	case m.Status != nil:
		return m.Status.bounded()
	case m.Push != nil:
		return !m.Push.Log.Office && boundedBatch(m.Push)
	case m.Batches != nil:
		return m.Batches.bounded()
	case m.Stored != nil:
		return len(m.Stored.Shares) <= signedlog.MaxEntries
	case m.Receipts != nil:
		return len(m.Receipts.List) <= signedlog.MaxEntries
	case m.Answer != nil:
		a := m.Answer
		return len(a.Statement) <= signedlog.MaxStatementSize && (a.Abridged == nil || len(a.Abridged.Signature) == ed25519.SignatureSize)
	case m.SegmentReply != nil:
		return len(m.SegmentReply.Held) <= segment.MaxListed && len(m.SegmentReply.Bytes) <= segment.PieceSize
	case m.Horizon != nil:
		return len(m.Horizon) <= maxHorizon
	}
	// Their frames bound these. A node sends no other kind.
	return m.Fetch != nil || m.Carried != nil || m.Rolls != nil || m.Vitals != nil || m.Revisions != nil || m.Call
}

func (s *Status) bounded() bool {
	if len(s.Holdings) > MaxHoldings {
		return false
	}
	for i, h := range s.Holdings {
		if !boundedTips(h.Vector, signedlog.MaxRecent) || slices.ContainsFunc(s.Holdings[:i], func(earlier Holding) bool { return earlier.Log == h.Log }) {
			return false
		}
	}
	return true
}

// boundedTips refuses the number 0, which no batch has and every copy would seem to hold.
func boundedTips(tips signedlog.Vector, most int) bool {
	return len(tips) <= most && !slices.ContainsFunc(tips, func(tip signedlog.Head) bool { return tip.Seq == 0 })
}

// boundedBatch leaves the size of an office batch to the control center, which alone can sign one.
func boundedBatch(b *signedlog.Batch) bool {
	return b != nil && len(b.Entries) <= signedlog.MaxEntries && (b.Log.Office || len(b.Signed) <= signedlog.MaxBatchSize)
}

// WithinPortion returns the reply without the batches that begin beyond a Portion. They can be fetched next.
func (r *Batches) WithinPortion() *Batches {
	size := 0
	for i, b := range r.Batches {
		if size >= Portion {
			cut := *r
			cut.Batches = r.Batches[:i:i]
			return &cut
		}
		if b != nil {
			size += len(b.Signed)
		}
	}
	return r
}

func (r *Batches) bounded() bool {
	if r.Fetch.Tips {
		return len(r.Batches) == 0 && len(r.Horizon) == 0 && boundedTips(r.Tips, PageSize)
	}
	stray := func(b *signedlog.Batch) bool { return !boundedBatch(b) || b.Log != r.Fetch.Log }
	return len(r.Tips) == 0 && len(r.Horizon) <= maxHorizon && r.WithinPortion() == r && !slices.ContainsFunc(r.Batches, stray)
}
