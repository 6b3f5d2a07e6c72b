package control

import (
	"crypto/ed25519"
	"log/slog"
	"time"

	"example.com/levee/internal/node/control/clock"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/revision"
)

// endingDater dates the ends of tokens that the root signed with no checked clock. Each ends when it reached the control center.
type endingDater struct {
	book   *revision.Book
	signer ed25519.PrivateKey
	clock  *timekeeping
	disk   disk.Disk
	office *office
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
	// earlier is how an earlier start would have dated it, or nil.
	earlier *revision.Dating
}

// sightedPrefix, followed by an ending, has this process's dating of it: at first by a clock that only the root's bore out.
const sightedPrefix = "Ending/"

func sightedKey(ending revision.ID) []byte { return append([]byte(sightedPrefix), ending[:]...) }

// sightedWithin is how long the root's command may take to reach a process.
const sightedWithin = time.Minute

// sight keeps a restart from moving an ending later. Two clocks that agree are better evidence than the time of a later start.
func (d *endingDater) sight(id revision.ID) sighting {
	s, key := sighting{ending: id, moment: d.clock.moment(), knew: d.state}, sightedKey(id)
	if saved := new(revision.Dating); codec.DecodeOwn(d.disk.Get(key), saved) == nil {
		s.earlier = saved
		return s
	}
	wall := d.clock.WallAt(s.now).Stamp()
	if after := wall.UTC().Sub(d.state.SignedAt(id).UTC()); -2*clock.Tolerance <= after && after <= sightedWithin {
		d.disk.Write(disk.Change{Key: key, Value: codec.Encode(d.state.DatingOf(id, wall))})
		d.office.afterSync(func() {})
	}
	return s
}

func (d *endingDater) tick() {
	if state := d.book.State(); state != d.state {
		d.state = state
		for _, id := range state.UndatedEndings() {
			if !d.seen[id] {
				d.seen[id], d.waiting = true, append(d.waiting, d.sight(id))
			}
		}
	}
	for len(d.waiting) > 0 && d.clock.MayDate(d.waiting[0].now) {
		s := d.waiting[0]
		d.waiting = d.waiting[1:]
		dating := s.knew.DatingOf(s.ending, d.clock.dateOf(s.moment).Stamp())
		if s.earlier != nil {
			dating.Until = min(dating.Until, s.earlier.Until)
		}
		// A later start must not go by the unchecked date once a checked one is known.
		d.disk.Write(disk.Change{Key: sightedKey(s.ending), Value: codec.Encode(dating)})
		if d.book.State().Needs(dating) {
			if err := d.book.Revise(d.signer, nil, revision.Change{Dating: &dating}); err != nil {
				d.log.Error("cannot date the end of a token", "err", err)
			}
		}
	}
}
