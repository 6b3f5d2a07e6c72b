package check

import (
	"errors"
	"fmt"
	"slices"

	"example.com/levee/api"
)

// streamSum is what a stream's events add up to. Each subregion's entries are kept apart, so that
// a change to a stream about a whole flooded levee does not move all its rows.
type streamSum struct {
	// envelope has all but the entries.
	envelope api.Answer
	entries  map[int]*api.Answer
	// vouched has the watermark of each part's latest label that was not unavailable.
	vouched map[int]api.Time
	// leaves, if set, reports whether another Checker adds up the entries of a part. They are then not kept here.
	leaves func(subregion int) bool
}

func (s *streamSum) isPart(subregion int) bool {
	_, found := slices.BinarySearchFunc(s.envelope.Subregions, subregion, func(p api.Part, n int) int { return p.Subregion - n })
	return found
}

// keeps reports whether a subregion's entries are added up here. Strays always are.
func (s *streamSum) keeps(subregion int) bool {
	return s.leaves == nil || !s.leaves(subregion) || !s.isPart(subregion)
}

func (s *streamSum) in(subregion int) *api.Answer {
	if s.entries[subregion] == nil {
		s.entries[subregion] = &api.Answer{Subregions: []api.Part{}}
	}
	return s.entries[subregion]
}

// apply is api.Answer.Apply.
func (s *streamSum) apply(e api.Event) error {
	if e.Change != nil {
		if err := s.envelope.Apply(api.Event{Change: &api.Change{}}); err != nil {
			return err
		}
		return errors.Join(
			s.change(&e.Change.Gone, func(some api.Entries) api.Change { return api.Change{Gone: some} }),
			s.change(&e.Change.Entries, func(some api.Entries) api.Change { return api.Change{Entries: some} }))
	}
	if err := s.envelope.Apply(e); err != nil || e.Answer == nil {
		return err
	}
	a := &s.envelope
	all := api.Entries{Gaps: a.Gaps, Pending: a.Pending, Readings: a.Readings}
	a.Gaps, a.Pending, a.Readings, s.entries = nil, nil, nil, map[int]*api.Answer{}
	return bySubregion(all, func(subregion int, some api.Entries) error {
		if s.keeps(subregion) {
			into := s.in(subregion)
			into.Gaps, into.Pending, into.Readings = slices.Clone(some.Gaps), slices.Clone(some.Pending), slices.Clone(some.Readings)
		}
		return nil
	})
}

func (s *streamSum) change(entries *api.Entries, as func(api.Entries) api.Change) error {
	return bySubregion(*entries, func(subregion int, some api.Entries) error {
		if !s.keeps(subregion) {
			return nil
		}
		return s.in(subregion).Apply(api.Event{Change: new(as(some))})
	})
}

// bySubregion visits the entries of each subregion in turn. It fails if they are not in order of subregion.
func bySubregion(all api.Entries, visit func(subregion int, some api.Entries) error) error {
	var visited []int
	for len(all.Gaps)+len(all.Pending)+len(all.Readings) > 0 {
		var heads []int
		if len(all.Gaps) > 0 {
			heads = append(heads, all.Gaps[0].Subregion)
		}
		if len(all.Pending) > 0 {
			heads = append(heads, all.Pending[0].Subregion)
		}
		if len(all.Readings) > 0 {
			heads = append(heads, all.Readings[0].Subregion)
		}
		next := slices.Min(heads)
		if len(visited) > 0 && next <= visited[len(visited)-1] {
			return fmt.Errorf("an entry of subregion %d comes after those of %v", next, api.Subregions(visited))
		}
		visited = append(visited, next)
		if err := visit(next, takeEntries(&all, next)); err != nil {
			return err
		}
	}
	return nil
}

// takeEntries cuts the leading entries of a subregion off each list, and returns them.
func takeEntries(all *api.Entries, subregion int) api.Entries {
	rows := 0
	for rows < len(all.Readings) && all.Readings[rows].Subregion == subregion { // without a call for each row
		rows++
	}
	taken := api.Entries{
		Readings: all.Readings[:rows],
		Gaps:     take(&all.Gaps, func(g *api.Gap) bool { return g.Subregion == subregion }),
		Pending:  take(&all.Pending, func(e *api.Pending) bool { return e.Subregion == subregion }),
	}
	all.Readings = all.Readings[rows:]
	return taken
}

// of returns a subregion's entries.
func (s *streamSum) of(subregion int) api.Entries {
	a := s.entries[subregion]
	if a == nil {
		return api.Entries{}
	}
	return api.Entries{Gaps: a.Gaps, Pending: a.Pending, Readings: a.Readings}
}

// stray returns the entries of the lowest subregion that has some and is no part.
func (s *streamSum) stray() (stray api.Entries) {
	lowest, found := 0, false
	for subregion, a := range s.entries {
		if !s.isPart(subregion) && len(a.Gaps)+len(a.Pending)+len(a.Readings) > 0 && (!found || subregion < lowest) {
			lowest, found, stray = subregion, true, s.of(subregion)
		}
	}
	return stray
}
