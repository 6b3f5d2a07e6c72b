package proof

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"example.com/levee/internal/serve/export"
)

// census counts a file's values by their place. Decoding takes a field that is absent or null
// for zero, so only the counts show that a zero was removed, added or made null.
type census map[place]int

// place is a field of the objects under another, or the items of its list.
type place struct {
	of, field  string
	item, null bool
}

func (c census) count(at place, null bool) error {
	const maxPlaces = 1000
	at.null = null
	if c[at]++; len(c) > maxPlaces {
		return errors.New("it has more kinds of field than any proof")
	}
	return nil
}

// matches holds the counts against those of the signed answer. The envelope is checked by value.
func (c census) matches(s *Attestation) error {
	text, err := export.JSON(nil, &s.Answer, nil)
	if err != nil {
		return err
	}
	signed, err := checkText(text, 0)
	if err != nil {
		return err
	}
	places := slices.AppendSeq(slices.Collect(maps.Keys(signed)), maps.Keys(c))
	slices.SortFunc(places, func(a, b place) int { return cmp.Or(cmp.Compare(a.of, b.of), cmp.Compare(a.field, b.field)) })
	for _, at := range places {
		if c[at] != signed[at] && at.of != "proof" && at.field != "proof" && (s.Version > 1 || at.fixedInVersion1()) {
			return fmt.Errorf("a field %.40q of %.40q was added, removed or made null", at.field, cmp.Or(at.of, "the answer"))
		}
	}
	return nil
}

// fixedInVersion1 is false for the fields that came later, and for a whole list, which could be null if empty.
func (at place) fixedInVersion1() bool {
	return !slices.Contains([]string{"", "query", "totals"}, at.of) && at.field != "retired"
}
