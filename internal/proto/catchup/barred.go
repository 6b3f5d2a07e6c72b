package catchup

import (
	"maps"

	"example.com/levee/internal/proto/signedlog"
)

// barred is the part of a peer's claim that it has shown, and that Admit refuses. An honest
// peer can hold such batches: with an empty disk it may meet a thief before it learns of
// the rekey. They count for nothing, and must not keep it from counting as a copy for good.
type barred struct {
	// stems has, for each refused tip, a held batch that the peer has too, or the zero Head.
	stems map[signedlog.Head]signedlog.Head
	// stem is the last held batch of which the peer showed a refused child.
	stem signedlog.Head
}

// cutBack replaces each refused tip by what the peer is known to hold before it.
func (b *barred) cutBack(tips signedlog.Vector) signedlog.Vector {
	if len(b.stems) == 0 {
		return tips
	}
	var kept []signedlog.Head
	for _, tip := range tips {
		stem, refused := b.stems[tip]
		switch {
		case !refused:
			kept = append(kept, tip)
		case stem.Incarnation == tip.Incarnation && stem.Seq > 0:
			kept = append(kept, stem)
		}
	}
	return signedlog.Ordered(kept)
}

// settled reports whether there is nothing more to fetch towards a tip.
func (s *Source) settled(tip signedlog.Head) bool {
	_, refused := s.barred.stems[tip]
	return refused || s.Archive.Has(tip)
}

func (s *Source) bars(b *signedlog.Batch) bool {
	return s.Admit != nil && !s.Admit(b) && !s.Archive.Has(b.Head)
}

// noteBarred takes a fetched batch that Admit refuses. Only a tip that has itself been refused is
// let go: one that merely follows such a batch may be under a good key.
func (s *Source) noteBarred(b *signedlog.Batch) {
	if s.Archive.Has(b.Parent) {
		s.barred.stem = b.Parent
	}
	if b.Head != s.wanted {
		return
	}
	if s.barred.stems == nil {
		s.barred.stems = map[signedlog.Head]signedlog.Head{}
	}
	if len(s.barred.stems) > 2*len(s.claim.tips) {
		maps.DeleteFunc(s.barred.stems, func(tip, _ signedlog.Head) bool { return !s.claim.tips.Contains(tip) })
	}
	s.barred.stems[b.Head] = s.barred.stem
}

// Reconsider must be called when Admit may take what it has refused.
func (s *Source) Reconsider() { s.barred, s.claim.matched = barred{}, 0 }
