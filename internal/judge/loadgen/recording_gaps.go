package loadgen

import (
	"slices"

	"example.com/levee/api"
)

// Gob would turn a pointer to zero into nil. JSON would not, but took two thirds of the check of an outage, whose answers have thousands of gaps.

type optional struct {
	Set   bool
	Value float64
}

func optionalOf(p *float64) optional {
	if p == nil {
		return optional{}
	}
	return optional{true, *p}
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

// takeGaps stores an answer's gaps and pending entries.
func (s *stored) takeGaps(a *api.Answer) {
	s.Gaps, s.Pending = make([]storedGap, len(a.Gaps)), make([]storedPending, len(a.Pending))
	for i, g := range a.Gaps {
		kept := &s.Gaps[i]
		if kept.KM, kept.Value = optionalOf(g.KM), optionalOf(g.Value); g.Band != nil {
			kept.Band = []optional{optionalOf(g.Band[0]), optionalOf(g.Band[1])}
		}
		g.Band, g.KM, g.Value = nil, nil, nil
		kept.Gap = g
	}
	for i, p := range a.Pending {
		s.Pending[i] = storedPending{p.Sensor, p.Subregion, p.Time, optionalOf(p.Band[0]), optionalOf(p.Band[1]), optionalOf(p.KM)}
	}
}

// returnGaps undoes takeGaps.
func (s *stored) returnGaps(a *api.Answer) {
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
