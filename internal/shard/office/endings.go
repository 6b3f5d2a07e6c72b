package office

import (
	"crypto/ed25519"
	"log/slog"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/shard/view"
)

// endingDater dates the ends of tokens that the root signed with no checked clock. Each ends when it reached the control center.
type endingDater struct {
	book   *revision.Book
	signer ed25519.PrivateKey
	clock  view.Clock
	disk   disk.Disk
	office *Office
	log    *slog.Logger

	state *revision.State
	seen  map[revision.ID]bool
	// waiting has those that wait for the clock to be vouched for.
	waiting []sighting
}

// sighting is an ending, with when the process learnt of it and what it knew then.
type sighting struct {
	ending revision.ID
	view.Moment
	knew *revision.State
	// earlier is how an earlier start would have dated it, or nil.
	earlier *sighted
	// guessed is set while what has been saved rests on the root's date.
	guessed bool
}

// sighted is this process's dating of an ending. Until its clock is checked, that is the later of the dates by
// its own clock and the root's, since a slow clock would withdraw what was confirmed.
type sighted struct {
	revision.Dating
	// Otherwise is the other of those dates, or 0.
	Otherwise api.Time
}

// until returns the end, given a checked time by which the ending had arrived. A date after that came from a fast clock.
func (s *sighted) until(latest api.Time) api.Time {
	if s.Until > latest && s.Otherwise != 0 {
		return min(s.Otherwise, latest)
	}
	return min(s.Until, latest)
}

// sightedPrefix, followed by an ending, has a sighted.
const sightedPrefix = "Ending/"

func sightedKey(ending revision.ID) []byte { return append([]byte(sightedPrefix), ending[:]...) }

// sight keeps a restart from moving an ending later. One of two clocks is better evidence than the time of a later start.
func (d *endingDater) sight(id revision.ID) sighting {
	s := sighting{ending: id, Moment: d.clock.Moment(), knew: d.state}
	if saved := new(sighted); codec.DecodeOwn(d.disk.Get(sightedKey(id)), saved) == nil {
		s.earlier = saved
		return s
	}
	if d.state.Dated(id) {
		return s // it reached another process first
	}
	own, roots := d.state.DatingOf(id, d.clock.WallAt(s.Now).Stamp()).Until, d.state.DatingOf(id, d.state.SignedAt(id)).Until
	d.save(sighted{revision.Dating{Ending: id, Until: max(own, roots)}, min(own, roots)})
	s.guessed = true
	return s
}

func (d *endingDater) save(s sighted) {
	d.disk.Write(disk.Change{Key: sightedKey(s.Ending), Value: codec.Encode(s)})
	d.office.AfterSync(func() {})
}

// correct saves the date by the other servers' clocks, once those have found this one wrong. The root's is no
// better than a guess, since it may have signed the ending long before it could publish it.
func (d *endingDater) correct(s *sighting) {
	if s.guessed && d.clock.Verdict().Wrong() {
		s.guessed = false
		d.save(sighted{Dating: s.knew.DatingOf(s.ending, d.clock.DateOf(s.Moment).Add(-d.clock.Offset()).Stamp())})
	}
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
	for i := range d.waiting {
		d.correct(&d.waiting[i])
	}
	for len(d.waiting) > 0 && d.clock.MayDate(d.waiting[0].Now) {
		s := d.waiting[0]
		d.waiting = d.waiting[1:]
		dating := s.knew.DatingOf(s.ending, d.clock.DateOf(s.Moment).Stamp())
		if s.earlier != nil {
			dating.Until = s.earlier.until(dating.Until)
		}
		// A later start must not go by the unchecked date once a checked one is known.
		d.save(sighted{Dating: dating})
		if d.book.State().Needs(dating) {
			if err := d.book.Revise(d.signer, nil, revision.Change{Dating: &dating}); err != nil {
				d.log.Error("cannot date the end of a token", "err", err)
			}
		}
	}
}
