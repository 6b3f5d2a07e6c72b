package loadgen

import (
	"encoding/json"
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

// storedEntries is an api.Entries.
type storedEntries struct {
	Gaps     []storedGap
	Pending  []storedPending
	Readings []api.Reading
}

func storedEntriesOf(e api.Entries) storedEntries {
	s := storedEntries{make([]storedGap, len(e.Gaps)), make([]storedPending, len(e.Pending)), e.Readings}
	for i, g := range e.Gaps {
		kept := &s.Gaps[i]
		if kept.KM, kept.Value = optionalOf(g.KM), optionalOf(g.Value); g.Band != nil {
			kept.Band = []optional{optionalOf(g.Band[0]), optionalOf(g.Band[1])}
		}
		g.Band, g.KM, g.Value = nil, nil, nil
		kept.Gap = g
	}
	for i, p := range e.Pending {
		s.Pending[i] = storedPending{p.Sensor, p.Subregion, p.Time, optionalOf(p.Band[0]), optionalOf(p.Band[1]), optionalOf(p.KM)}
	}
	return s
}

// entries undoes storedEntriesOf.
func (s storedEntries) entries() api.Entries {
	e := api.Entries{Readings: s.Readings}
	e.Gaps, e.Pending = slices.Grow(e.Gaps, len(s.Gaps)), slices.Grow(e.Pending, len(s.Pending))
	for _, kept := range s.Gaps {
		g := kept.Gap
		if g.KM, g.Value = kept.KM.pointer(), kept.Value.pointer(); len(kept.Band) == 2 {
			g.Band = &api.Band{kept.Band[0].pointer(), kept.Band[1].pointer()}
		}
		e.Gaps = append(e.Gaps, g)
	}
	for _, p := range s.Pending {
		e.Pending = append(e.Pending, api.Pending{Sensor: p.Sensor, Subregion: p.Subregion, Time: p.Time, Band: api.Band{p.Low.pointer(), p.High.pointer()}, KM: p.KM.pointer()})
	}
	return e
}

// takeStreamed stores a stream's event, and does not change it. Its lists of entries are nearly all of it, and are kept out of the JSON.
func (s *stored) takeStreamed(e Streamed) (err error) {
	switch event := e.Event; {
	case event.Answer != nil:
		a := *event.Answer
		s.Added = new(storedEntriesOf(api.Entries{Gaps: a.Gaps, Pending: a.Pending, Readings: a.Readings}))
		a.Gaps, a.Pending, a.Readings = nil, nil, nil
		e.Event.Answer = &a
	case event.Change != nil:
		c := *event.Change
		s.Added, s.Gone = new(storedEntriesOf(c.Entries)), storedEntriesOf(c.Gone)
		c.Entries, c.Gone = api.Entries{}, api.Entries{}
		e.Event.Change = &c
	}
	s.Streamed, err = json.Marshal(&e)
	return err
}

// streamed undoes takeStreamed.
func (s *stored) streamed() (*Streamed, error) {
	e := new(Streamed)
	if err := json.Unmarshal(s.Streamed, e); err != nil || s.Added == nil {
		return e, err
	}
	switch added, a, c := s.Added.entries(), e.Event.Answer, e.Event.Change; {
	case a != nil:
		a.Gaps, a.Pending, a.Readings = added.Gaps, added.Pending, added.Readings
	case c != nil:
		c.Entries, c.Gone = added, s.Gone.entries()
	}
	return e, nil
}
