package scenario

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/goccy/go-yaml/ast"

	"example.com/levee/internal/world/backhaul"
	"example.com/levee/internal/world/field"
)

// Backhaul is the storage nodes' links to all other nodes. It is written as a
// name, as the keys of one link, or as a list of links by subregions.
type Backhaul struct {
	// Link serves the subregions that List leaves out.
	backhaul.Link `yaml:",inline"`
	// List may name a subregion twice; the later entry counts.
	List []PlacedLink `yaml:"-"`
}

// PlacedLink is the backhaul of some subregions.
type PlacedLink struct {
	Subregions    field.Subregions `yaml:"subregions"`
	backhaul.Link `yaml:",inline"`
}

// Links returns the link of each of n subregions.
func (b Backhaul) Links(n int) []backhaul.Link {
	links := slices.Repeat([]backhaul.Link{b.Link}, n)
	for _, entry := range b.List {
		for _, s := range entry.Subregions.In(n) {
			links[s] = entry.Link
		}
	}
	return links
}

// Longest returns the longest round trip, with its jitter, of any of n subregions.
func (b Backhaul) Longest(n int) (longest time.Duration) {
	for _, l := range b.Links(n) {
		longest = max(longest, l.Longest())
	}
	return longest
}

// MarshalYAML writes the list, if there is one.
func (b Backhaul) MarshalYAML() (any, error) {
	switch {
	case b.List == nil:
		return b.Link, nil
	case b.Link == backhaul.Link{}:
		return b.List, nil
	}
	return append([]PlacedLink{{field.Every(1, 0), b.Link}}, b.List...), nil
}

func (b Backhaul) check(subregions int) error {
	const whose = "the backhaul's"
	err := b.Check(whose)
	for _, entry := range b.List {
		if misplaced := entry.Subregions.Check(subregions); misplaced != nil {
			return fmt.Errorf("a backhaul: %w", misplaced)
		}
		err = cmp.Or(err, entry.Check(whose))
	}
	return err
}

func (s setting) decodeBackhaul(b *Backhaul) error {
	b.List = nil
	list, isList := s.value.(*ast.SequenceNode)
	if !isList {
		return s.decodeLink(&b.Link, reflect.ValueOf(b).Elem())
	}
	b.Link, b.List = backhaul.Link{}, make([]PlacedLink, len(list.Values))
	for i, item := range list.Values {
		s.value = item
		if err := s.decodeLink(&b.List[i].Link, reflect.ValueOf(&b.List[i]).Elem()); err != nil {
			return err
		}
	}
	return nil
}

// decodeLink reads a name, or the keys of the section that holds the link. One
// of those may be a name too, which the others then adjust.
func (s setting) decodeLink(link *backhaul.Link, section reflect.Value) error {
	mapping, isMapping := s.value.(*ast.MappingNode)
	if !isMapping {
		return s.decodeLinkName(link)
	}
	rest := ast.MappingNode{}
	for _, entry := range mapping.Values {
		if entry.Key.GetToken().Value != "name" {
			rest.Values = append(rest.Values, entry)
			continue
		}
		s.value = entry.Value
		if err := s.decodeLinkName(link); err != nil {
			return err
		}
	}
	return s.decodeSection(section, &rest)
}

func (s setting) decodeLinkName(link *backhaul.Link) error {
	named, known := backhaul.Named[textOf(s.value)]
	if !known {
		return s.fail(fmt.Errorf("no backhaul is named %q: use %s, or keys such as round_trip", textOf(s.value), oneOf(backhaul.Named)))
	}
	*link = named
	return nil
}
