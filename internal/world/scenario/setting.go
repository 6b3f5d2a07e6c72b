package scenario

import (
	"errors"
	"fmt"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/token"
)

// setting is one change to a Scenario, from a line of a file or from a flag.
type setting struct {
	file string
	line int
	flag string

	path []string
	// value is nil to empty what is at path.
	value ast.Node
	// text, if not nil, is the value for a string: as typed, not as YAML.
	text *string
	// adds appends the value to the list at path.
	adds bool
}

// presets are names for several settings at once: "layout: long".
var presets = map[string]map[string]func(*Scenario){
	"layout": {
		"default": func(s *Scenario) { s.Layout.Length = 500 },
		"long":    func(s *Scenario) { s.Layout.Length = 1000 },
		"small":   func(s *Scenario) { s.Layout.Sensors, s.Layout.Length, s.Mobility.Roam = 30, 100, 80 },
	},
	"queries": {
		"light": func(s *Scenario) { s.Queries = lightMix() },
	},
	"storm": {
		"frames":     func(s *Scenario) { s.Radio.Loss, s.Radio.ReportLoss = 0.12, 0 },
		"end-to-end": func(s *Scenario) { s.Radio.Loss, s.Radio.ReportLoss = 0.12, 0.12 },
	},
}

// parsePair reads KEY=VALUE, or KEY+=ITEM for a list.
func parsePair(flag, pair string) (setting, error) {
	key, text, ok := strings.Cut(pair, "=")
	s := setting{flag: flag, text: &text}
	if !ok {
		return s, s.fail(errors.New("use KEY=VALUE, such as witnesses=0"))
	}
	key, s.adds = strings.CutSuffix(strings.TrimSpace(key), "+")
	path, err := expand(strings.Split(strings.ReplaceAll(key, "-", "_"), "."))
	if err != nil {
		return s, s.fail(err)
	}
	s.path = path
	s.value, err = parseYAML([]byte(text))
	if err != nil {
		s.value = ast.String(token.String(text, text, &token.Position{})) // not YAML, but it may do as text
	}
	return s, nil
}

func (s setting) resizes() bool { return slices.Equal(s.path, []string{"layout", "subregions"}) }

func (s setting) stretches() bool { return slices.Equal(s.path, []string{"lasts"}) }

// fail says where the error comes from.
func (s setting) fail(err error) error {
	var located yaml.Error
	if errors.As(err, &located) {
		s.line, err = located.GetToken().Position.Line, errors.New(located.GetMessage())
	}
	switch {
	case s.flag != "":
		return fmt.Errorf("%s: %w", s.flag, err)
	case len(s.path) == 0:
		return fmt.Errorf("%s, line %d: %w", s.file, s.line, err)
	}
	return fmt.Errorf("%s, line %d: %s: %w", s.file, s.line, strings.Join(s.path, "."), err)
}

func (s setting) apply(sc *Scenario) error {
	if _, ok := s.value.(ast.ScalarNode); ok && len(s.path) == 1 && presets[s.path[0]] != nil {
		preset, ok := presets[s.path[0]][textOf(s.value)]
		if !ok {
			return s.fail(fmt.Errorf("%q is unknown: use %s", textOf(s.value), oneOf(presets[s.path[0]])))
		}
		preset(sc)
		return nil
	}
	if s.resizes() {
		var n int
		if err := s.decode(reflect.ValueOf(&n).Elem()); err != nil {
			return err
		}
		if err := sc.Resize(n); err != nil {
			return s.fail(err)
		}
		return nil
	}
	if s.stretches() {
		var length time.Duration
		if err := s.decode(reflect.ValueOf(&length).Elem()); err != nil {
			return err
		}
		if err := sc.Last(length); err != nil {
			return s.fail(err)
		}
		return nil
	}
	target, err := find(reflect.ValueOf(sc).Elem(), s.path)
	if err != nil {
		s.path = s.path[:len(s.path)-1]
		return s.fail(err)
	}
	if s.adds {
		if target.Kind() != reflect.Slice {
			return s.fail(errors.New("only a list can be added to"))
		}
		target.Set(reflect.Append(target, reflect.Zero(target.Type().Elem())))
		target = target.Index(target.Len() - 1)
	}
	if err := s.decode(target); err != nil {
		return err
	}
	// A path means the same wherever the scenario is used from now on.
	for _, path := range sc.files() {
		if *path != "" {
			*path, err = filepath.Abs(relativeTo(filepath.Dir(s.file), *path))
			if err != nil {
				return s.fail(err)
			}
		}
	}
	return nil
}

// files returns every path in the Scenario.
func (s *Scenario) files() []*string {
	paths := []*string{&s.Radio.Trace}
	for i := range s.Values.Replays {
		paths = append(paths, &s.Values.Replays[i].File, &s.Values.Replays[i].BarometerFile)
	}
	for i := range s.Layout.Stretches {
		paths = append(paths, &s.Layout.Stretches[i].Line)
	}
	return paths
}
