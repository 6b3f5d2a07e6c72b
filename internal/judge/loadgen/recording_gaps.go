package loadgen

import (
	"slices"

	"example.com/levee/api"
)

// Recordings of version 2 have gaps and pending entries in this form, since gob would turn a pointer to zero into nil.

type optional struct {
	Set   bool
	Value float64
}

func (o optional) pointer() *float64 {
	if !o.Set {
		return nil
	}
	return new(o.Value)
}

// storedGap has its Gap's pointers beside it.
type storedGap struct {
	Gap       api.Gap
	Band      []optional
	KM, Value optional
}

type storedPending struct {
	Sensor, Subregion int
	Time              api.Time
	Low, High, KM     optional
}

// returnGaps puts them, and the pending entries, in the Answer.
func (s *stored) returnGaps() {
	a := s.Answer
	a.Gaps, a.Pending = slices.Grow(a.Gaps, len(s.Gaps)), slices.Grow(a.Pending, len(s.Pending))
	for _, kept := range s.Gaps {
		g := kept.Gap
		if g.KM, g.Value = kept.KM.pointer(), kept.Value.pointer(); len(kept.Band) == 2 {
			g.Band = &api.Band{kept.Band[0].pointer(), kept.Band[1].pointer()}
		}
		a.Gaps = append(a.Gaps, g)
	}
	for _, p := range s.Pending {
		a.Pending = append(a.Pending, api.Pending{Sensor: p.Sensor, Subregion: p.Subregion, Time: p.Time, Band: api.Band{p.Low.pointer(), p.High.pointer()}, KM: p.KM.pointer()})
	}
}
