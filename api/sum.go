package api

import (
	"errors"
	"fmt"
	"iter"
	"slices"
)

// Sum is what a stream's events add up to. It keeps each subregion's readings apart, so an event costs what it changes,
// where Answer.Apply moves all the readings that follow a new one. The zero Sum has had no event.
type Sum struct {
	head Answer
	// readings has a list for each of the head's Subregions.
	readings [][]Reading
}

// Apply is as Answer.Apply.
func (s *Sum) Apply(e Event) error {
	switch {
	case e.Answer != nil:
		head := *e.Answer
		head.Readings = nil
		_ = s.head.Apply(Event{Answer: &head}) // an answer always fits
		s.readings = make([][]Reading, len(head.Subregions))
		return s.edit(slices.SortedFunc(slices.Values(e.Answer.Readings), compareReadings), appendReadings)
	case e.Change != nil:
		rest := *e.Change
		rest.Readings, rest.Gone.Readings = nil, nil
		return errors.Join(s.head.Apply(Event{Change: &rest}), s.edit(e.Change.Gone.Readings, removeReadings), s.edit(e.Change.Readings, insertReadings))
	}
	return s.head.Apply(e)
}

// edit changes the list of each subregion that some sorted readings are of.
func (s *Sum) edit(readings []Reading, change func(list, some []Reading) ([]Reading, error)) (err error) {
	for len(readings) > 0 && err == nil {
		subregion, n := readings[0].Subregion, 1
		for n < len(readings) && readings[n].Subregion == subregion {
			n++
		}
		i, found := s.indexOf(subregion)
		if !found {
			return fmt.Errorf("%+v is of a subregion that the answer does not have", readings[0])
		}
		s.readings[i], err = change(s.readings[i], readings[:n])
		readings = readings[n:]
	}
	return err
}

func (s *Sum) indexOf(subregion int) (int, bool) {
	return slices.BinarySearchFunc(s.head.Subregions, subregion, func(p Part, subregion int) int { return p.Subregion - subregion })
}

func appendReadings(list, added []Reading) ([]Reading, error) { return append(list, added...), nil }

func insertReadings(list, added []Reading) ([]Reading, error) {
	return edit(list, nil, added, compareReadings)
}

// removeReadings moves nothing for those that leave the window, which are the first of their list.
func removeReadings(list, gone []Reading) ([]Reading, error) {
	for len(gone) > 0 && len(list) > 0 && list[0] == gone[0] {
		list, gone = list[1:], gone[1:]
	}
	return edit(list, gone, nil, compareReadings)
}

// Head returns the answer without its readings. The next event changes it.
func (s *Sum) Head() *Answer { return &s.head }

// Len counts the readings.
func (s *Sum) Len() (n int) {
	for _, list := range s.readings {
		n += len(list)
	}
	return n
}

// ReadingsOf returns those of one subregion, in order of time. The next event changes them.
func (s *Sum) ReadingsOf(subregion int) []Reading {
	if i, found := s.indexOf(subregion); found {
		return s.readings[i]
	}
	return nil
}

// Readings yields them all, in an answer's order.
func (s *Sum) Readings() iter.Seq[Reading] {
	return func(yield func(Reading) bool) {
		for _, list := range s.readings {
			for _, r := range list {
				if !yield(r) {
					return
				}
			}
		}
	}
}

// Answer returns the Head with a copy of all the readings.
func (s *Sum) Answer() *Answer {
	a := s.head
	a.Readings = slices.AppendSeq(make([]Reading, 0, s.Len()), s.Readings())
	return &a
}
