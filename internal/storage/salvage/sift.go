package salvage

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

// ErrPractice refuses readings that were taken in a rehearsal.
var ErrPractice = errors.New("the file is from a copy that was restored for practice, so its readings are not real")

// ErrCopy refuses those of a rehearsal that was not called one. A lost network is older than the one that replaces it.
var ErrCopy = errors.New("the file is from a copy that was restored later than this network began: import it only into a network that replaces that copy")

// kindOnward differs from every other kind that the Authority signs.
const kindOnward = 'I'

// lead is a batch that is known by hashes to lead to a sensor's revocation.
type lead struct {
	Sensor roster.SensorID
	Head   signedlog.Head
}

// Sifter is what a control process holds a salvage file against.
type Sifter struct {
	Plan      *roster.Plan
	Authority keys.Authority
	Revisions *revision.Book
	// Now is by a checked clock.
	Now roster.Time
}

// sifting is the work on one part.
type sifting struct {
	Sifter
	api.Imported
	taken map[segment.Interval]segment.Readings
	// revoked has each revoked sensor's first excused period.
	revoked map[roster.SensorID]roster.Period
	leads   map[lead]bool
}

// Sift returns the readings in a part that the network may take, as segments that nobody has signed, and what has become of all else.
func (sf Sifter) Sift(part api.Salvage) ([]*segment.Segment, api.Imported, error) {
	if part.Practice {
		return nil, api.Imported{}, ErrPractice
	}
	s := sifting{Sifter: sf, taken: map[segment.Interval]segment.Readings{}, revoked: map[roster.SensorID]roster.Period{}, leads: map[lead]bool{}}
	if err := s.readRevisions(part.Revisions); err != nil {
		return nil, api.Imported{}, err
	}
	var onward []lead
	if signed := codec.Signed(part.Onward); signed.By(s.Authority.Key()) && signed.Peek(kindOnward, &onward) == nil {
		for _, l := range onward {
			s.leads[l] = true
		}
	}
	public := &keys.Public{Authority: s.Authority.Key(), Former: s.Authority.Former}
	for _, signed := range part.Segments {
		seg, err := segment.Open(signed, public)
		if err != nil {
			s.Refused++
			continue
		}
		for _, r := range seg.Readings {
			s.take(seg.Subregion, r, false)
		}
	}
	ring := s.Authority.Ring()
	for _, signed := range part.Batches {
		s.readBatch(signed, ring)
	}
	if len(s.leads) > 0 {
		s.Onward = codec.Sign(s.Authority.Signer(), kindOnward, slices.Collect(maps.Keys(s.leads)))
	}
	return s.segments(), s.Imported, nil
}

// readRevisions finds the revocations of both networks, and the changes that only the lost one has made.
func (s *sifting) readRevisions(signed []revision.Signed) error {
	own, lost := s.Revisions.State(), s.Revisions.Signers.StateOf(signed)
	if lost.Era > own.Era {
		return ErrCopy
	}
	for _, state := range []*revision.State{own, lost} {
		for _, r := range state.Revocations() {
			if first, known := s.revoked[r.Sensor]; !known || r.First < first {
				s.revoked[r.Sensor] = r.First
			}
			for _, heads := range r.Logged {
				for _, h := range heads {
					s.leads[lead{r.Sensor, h}] = true
				}
			}
		}
	}
	made := map[[2]string]int{}
	for _, a := range own.Actions {
		made[[2]string{a.What, a.Subject}]++
	}
	for _, a := range lost.Actions {
		if made[[2]string{a.What, a.Subject}]--; made[[2]string{a.What, a.Subject}] < 0 && (a.What != api.VerbRevokeToken || takesEndedToken(own, lost, a.Subject)) {
			s.Unrepeated = append(s.Unrepeated, a)
		}
	}
	return nil
}

// takesEndedToken reports whether this network still takes a secret that the lost one ended under that subject.
// Another token of the same name is not the one that was revoked.
func takesEndedToken(own, lost *revision.State, subject string) bool {
	for hash, grant := range own.Tokens {
		if _, good := lost.Tokens[hash]; "token "+grant.Name == subject && !good && lost.HasIssued(hash) {
			return true
		}
	}
	return false
}

// readBatch needs no signature, since each report has its sensor's tag, and the hash shows where the batch leads.
func (s *sifting) readBatch(signed []byte, ring *keys.Ring) {
	b, err := signedlog.ParseBatch(signed)
	if err != nil {
		s.Refused++
		return
	}
	for _, entry := range b.Entries {
		switch h, err := report.PeekHeader(entry, b.Log.Subregion); {
		case err != nil || !report.Authentic(entry, ring.For(h.Sensor)):
			s.Refused++
		case h.HasReading:
			first, revoked := s.revoked[h.Sensor]
			s.take(h.Subregion, segment.Reading{Slot: h.Slot, Value: h.Value, X: h.X}, revoked && (!s.leads[lead{h.Sensor, b.Head}] || h.Period >= first))
		}
	}
	for sensor := range s.revoked {
		if l := (lead{sensor, b.Head}); s.leads[l] {
			delete(s.leads, l)
			s.leads[lead{sensor, b.Parent}] = true
		}
	}
}

func (s *sifting) take(subregion int, r segment.Reading, lockedOut bool) {
	switch {
	case !s.Plan.Allows(r.Slot, subregion):
		s.Left = append(s.Left, Left(s.Plan, subregion, r, "the backup's plan has no such sensor there"))
	case lockedOut:
		s.Left = append(s.Left, Left(s.Plan, subregion, r, "its sensor is revoked, and nothing shows that it was logged before that"))
	case s.Plan.TimeOf(r.Slot) > s.Now:
		s.Left = append(s.Left, Left(s.Plan, subregion, r, "it is dated in the future"))
	default:
		in := segment.IntervalAt(s.Plan, subregion, r.Period)
		s.taken[in] = append(s.taken[in], r)
	}
}

// segments gives the same readings the same bytes, so that an import which is repeated makes no other segments.
func (s *sifting) segments() (all []*segment.Segment) {
	for in, readings := range s.taken {
		slices.SortFunc(readings, compareReadings)
		all = append(all, &segment.Segment{Interval: in, Readings: slices.Compact(readings)})
	}
	slices.SortFunc(all, func(a, b *segment.Segment) int { return compareIntervals(a.Interval, b.Interval) })
	return all
}

func compareReadings(a, b segment.Reading) int {
	return cmp.Or(cmp.Compare(a.Sensor, b.Sensor), cmp.Compare(a.Period, b.Period), cmp.Compare(a.Value, b.Value), cmp.Compare(a.X, b.X))
}

// Left describes a genuine reading that cannot be taken. Its sensor need not be in the plan.
func Left(plan *roster.Plan, subregion int, r segment.Reading, reason string) api.LeftReading {
	return api.LeftReading{Kind: plan.Kind(r.Sensor).String(), Reason: reason,
		Reading: api.Reading{Sensor: int(r.Sensor), Subregion: subregion, Time: plan.TimeOf(r.Slot).Stamp(), Value: r.Value.Float(), KM: plan.KM(subregion, r.X)}}
}
