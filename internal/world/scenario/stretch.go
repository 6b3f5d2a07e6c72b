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

// resolveNames replaces the names of stretches and districts by their subregions. Check reports any that is left.
func (s *Scenario) resolveNames() {
	stretches := s.Layout.stretches()
	for i := range s.Layout.Districts {
		s.Layout.Districts[i].Subregions.Resolve(stretches)
	}
	names := append(stretches, s.Layout.districts().AsStretches()...)
	for _, p := range s.places() {
		p.Resolve(names)
	}
}

// CheckName refuses a name for a stretch or a district that could not stand in a list of subregions.
func CheckName(what, name string) error {
	var read field.Subregions
	unfit := func(r rune) bool { return !unicode.IsPrint(r) || strings.ContainsRune(",[]", r) }
	if read.UnmarshalText([]byte(name)) != nil || !read.Named() || len(name) > maxStretchName || name != strings.TrimSpace(name) || strings.ContainsFunc(name, unfit) {
		return fmt.Errorf(`%q cannot name a %s: begin with a letter, but not with "all" or "every", and use up to %d bytes with no comma or square bracket`, name, what, maxStretchName)
	}
	return nil
}

func (l *Layout) checkStretches() error {
	for i, s := range l.Stretches {
		if err := CheckName("stretch", s.Name); err != nil {
			return err
		}
		if slices.ContainsFunc(l.Stretches[:i], func(o Stretch) bool { return strings.EqualFold(o.Name, s.Name) }) {
			return fmt.Errorf("two stretches are named %q", s.Name)
		}
		if err := s.Subregions.Check(l.Subregions); err != nil {
			return err
		}
	}
	return l.checkMap()
}
