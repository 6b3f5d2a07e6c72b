package control

import (
	"crypto/ed25519"
	"log/slog"

	"example.com/levee/internal/proto/revision"
)

// endingDater dates the ends of tokens that the root signed with no checked clock. Each ends when it reached the control center.
type endingDater struct {
	book   *revision.Book
	signer ed25519.PrivateKey
	clock  *timekeeping
	log    *slog.Logger

	state *revision.State
	seen  map[revision.ID]bool
	// waiting has those that wait for the clock to be vouched for.
	waiting []sighting
}

// sighting is an ending, with when the process learnt of it and what it knew then.
type sighting struct {
	ending revision.ID
	moment
	knew *revision.State
}

func (d *endingDater) tick() {
	if state := d.book.State(); state != d.state {
		d.state = state
		for _, id := range state.UndatedEndings() {
			if !d.seen[id] {
				d.seen[id], d.waiting = true, append(d.waiting, sighting{id, d.clock.moment(), state})
			}
		}
	}
	for len(d.waiting) > 0 && d.clock.MayDate(d.waiting[0].now) {
		s := d.waiting[0]
		d.waiting = d.waiting[1:]
		if dating := s.knew.DatingOf(s.ending, d.clock.dateOf(s.moment).Stamp()); d.book.State().Needs(dating) {
			if err := d.book.Revise(d.signer, nil, revision.Change{Dating: &dating}); err != nil {
				d.log.Error("cannot date the end of a token", "err", err)
			}
		}
	}
}
