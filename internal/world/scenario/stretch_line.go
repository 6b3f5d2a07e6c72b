package scenario

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"example.com/levee/internal/ops/linefile"
	"example.com/levee/internal/proto/atlas"
)

const maxProtects = 100

// Every storage node keeps the lines, and takes a change of them over its narrow link. So a line is thinned
// to so many points for each of its subregions, and all together to so many, which take about 400 KB.
const (
	mostPointsInSubregion = 16
	mostPoints            = 100_000
)

// checkMap checks what the stretches say of the map, without opening their files.
func (l *Layout) checkMap() error {
	drawnBy := map[int]string{}
	for _, s := range l.Stretches {
		subregions := s.Subregions.In(l.Subregions)
		if err := s.checkMap(subregions); err != nil {
			return fmt.Errorf("the stretch %q: %w", s.Name, err)
		}
		if s.Line == "" {
			continue
		}
		for _, n := range subregions {
			if other, drawn := drawnBy[n]; drawn {
				return fmt.Errorf("subregion %d would lie on the lines of both %q and %q: stretches that overlap can have only one line", n, other, s.Name)
			}
			drawnBy[n] = s.Name
		}
	}
	return nil
}

func (s *Stretch) checkMap(subregions []int) error {
	inRow := len(subregions) > 0 && subregions[len(subregions)-1]-subregions[0] == len(subregions)-1
	switch {
	case (s.Line != "" || s.KM != nil) && !inRow:
		return errors.New("with a line or a km, its subregions must be in a row")
	case s.Line == "" && (s.Feature != "" || s.Reverse):
		return errors.New("feature and reverse need a line")
	case s.KM != nil && !(0 <= *s.KM && *s.KM <= math.MaxInt32):
		return fmt.Errorf("km %v: give what its marker posts read where it begins, from 0", *s.KM)
	case utf8.RuneCountInString(s.Protects) > maxProtects || strings.ContainsFunc(s.Protects, func(r rune) bool { return !unicode.IsGraphic(r) }):
		return fmt.Errorf("protects takes one line of up to %d characters", maxProtects)
	}
	return nil
}

// readLines reads the files of a checked Layout. From then on the plan has the lines, so only a new network or a change needs the files.
func (l *Layout) readLines() error {
	l.lines = nil
	files := map[string]*linefile.File{}
	for _, s := range l.Stretches {
		if s.Line == "" {
			continue
		}
		line, err := l.readLine(s, files)
		if err != nil {
			return fmt.Errorf("the line of %q: %w", s.Name, err)
		}
		l.lines = append(l.lines, line)
	}
	return nil
}

// readLine keeps the file, since it may have the lines of other stretches too.
func (l *Layout) readLine(s Stretch, files map[string]*linefile.File) (_ atlas.Line, err error) {
	if files[s.Line] == nil {
		if files[s.Line], err = linefile.Read(s.Line); err != nil {
			return atlas.Line{}, err
		}
	}
	count := len(s.Subregions.In(l.Subregions))
	crest, err := files[s.Line].Crest(linefile.Wanted{Feature: s.Feature, Stretch: s.Name, Metres: float64(count) * l.Length})
	if err != nil {
		return atlas.Line{}, err
	}
	if s.Reverse {
		slices.Reverse(crest)
	}
	return atlas.Pack(s.Name, crest, count*min(mostPointsInSubregion, mostPoints/l.Subregions)), nil
}
