package catchup

import (
	"slices"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
)

// A reply may bring nothing new though its sender hides nothing: another peer has been quicker with those batches, or they
// lie on the way to a fork. A captured primary can arrange both. But a liar too can hold a fetch back, and then repeat
// what has been logged meanwhile. So such a reply counts only if the peer has shown that it was ahead of this copy.

// lead is what a peer has shown of that.
type lead struct {
	// shown is a batch that it has sent, and whose parent the copy lacked.
	shown signedlog.Head
	// credit is the tip that it claimed when a reply last counted without that.
	credit signedlog.Head
	// overtaken is set if its last reply brought only batches that were held. It is then asked for its tip itself.
	overtaken bool
	// showing is set if that is the latest fetch.
	showing bool
}

// ahead reports whether the peer has shown a batch that the copy still lacks, at or beyond a place in a chain.
func (s *Source) ahead(of signedlog.Head) bool {
	shown := s.lead.shown
	return shown.Incarnation == of.Incarnation && shown.Seq >= of.Seq && !s.Archive.Has(shown)
}

func (s *Source) show(h signedlog.Head) {
	if !s.ahead(h) {
		s.lead.shown = h
	}
}

// from returns where the next fetch begins.
func (s *Source) from() signedlog.Head {
	s.lead.showing, s.lead.overtaken = s.lead.overtaken && s.wanted.Seq > s.next.Seq && !s.ahead(s.next), false
	if s.lead.showing {
		return signedlog.Head{Incarnation: s.wanted.Incarnation, Seq: s.wanted.Seq}
	}
	return s.next
}

// takeShown takes the reply to a fetch of the tip itself, and reports whether that has a batch which the copy lacks.
func (s *Source) takeShown(batches []*signedlog.Batch) bool {
	i := slices.IndexFunc(batches, func(b *signedlog.Batch) bool {
		return b != nil && b.Head == s.wanted && !s.settled(b.Head) && !s.bars(b)
	})
	if i >= 0 {
		s.show(s.wanted)
	}
	return i >= 0 || s.borneOut()
}

// borneOut reports whether the tip that was fetched towards has turned out to be a batch. The peer named it before the copy had it.
func (s *Source) borneOut() bool { return s.Archive.Has(s.wanted) && !s.Archive.Expired(s.wanted) }

// earned reports whether a reply that brought nothing new counts all the same.
//
// A full portion may have taken as long as a peer is waited for, and the tip takes time too. So one counts on
// credit, until the tip that was claimed with it is held. A liar has a full portion only if the log grows that fast.
func (s *Source) earned(reply *message.Batches) bool {
	moved := s.next != reply.Fetch.After
	s.lead.overtaken = moved && s.Archive.Has(s.next) && !s.settled(s.wanted)
	if s.borneOut() || moved && s.ahead(s.next) {
		return true
	}
	size := 0
	for _, b := range reply.Batches {
		if b != nil && signedlog.CompareHeads(b.Head, reply.Fetch.After) > 0 && s.Archive.Has(b.Head) {
			size += len(b.Signed)
		}
	}
	credited := s.lead.overtaken && size >= Portion && s.Archive.Has(s.lead.credit)
	if credited {
		s.lead.credit = s.wanted
	}
	return credited
}
