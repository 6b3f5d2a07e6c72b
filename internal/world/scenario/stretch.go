package scenario

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"example.com/levee/api"
	"example.com/levee/internal/world/field"
)

const maxStretchName = 60

// Stretch names some subregions. The name can stand wherever subregions are listed.
type Stretch struct {
	Name       string           `yaml:"name"`
	Subregions field.Subregions `yaml:"subregions"`
	// Line is a GeoJSON file with its crest, from its first subregion to its last unless Reverse is set.
	// Feature chooses among the file's lines, as in linefile.Wanted.
	Line    string `yaml:"line,omitempty"`
	Feature string `yaml:"feature,omitempty"`
	Reverse bool   `yaml:"reverse,omitempty"`
	// KM and Protects are as in api.Stretch.
	KM       *float64 `yaml:"km,omitempty"`
	Protects string   `yaml:"protects,omitempty"`
}

func (l *Layout) stretches() (all api.Stretches) {
	for _, s := range l.Stretches {
		all = append(all, api.Stretch{Name: s.Name, Subregions: s.Subregions.In(l.Subregions), KM: s.KM, Protects: s.Protects})
	}
	return all
}

// resolveNames replaces the names of stretches by their subregions. Check reports any that is left.
func (s *Scenario) resolveNames() {
	stretches := s.Layout.stretches()
	for _, p := range s.places() {
		p.Resolve(stretches)
	}
}

func (l *Layout) checkStretches() error {
	for i, s := range l.Stretches {
		var read field.Subregions
		unfit := func(r rune) bool { return !unicode.IsPrint(r) || strings.ContainsRune(",[]", r) }
		switch {
		case read.UnmarshalText([]byte(s.Name)) != nil || !read.Named() || len(s.Name) > maxStretchName ||
			s.Name != strings.TrimSpace(s.Name) || strings.ContainsFunc(s.Name, unfit):
			return fmt.Errorf(`%q cannot name a stretch: begin with a letter, but not with "all" or "every", and use up to %d bytes with no comma or square bracket`, s.Name, maxStretchName)
		case slices.ContainsFunc(l.Stretches[:i], func(o Stretch) bool { return strings.EqualFold(o.Name, s.Name) }):
			return fmt.Errorf("two stretches are named %q", s.Name)
		}
		if err := s.Subregions.Check(l.Subregions); err != nil {
			return err
		}
	}
	return l.checkMap()
}
