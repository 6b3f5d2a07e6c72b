package scenario

import (
	"cmp"
	"embed"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"github.com/goccy/go-yaml"
)

// DefaultName is the scenario that runs when none is named.
const DefaultName = "demo"

// Limits on scenario files.
const (
	MaxFileSize = 256 << 10
	maxExtends  = 16
	maxBrackets = 16
	maxColumn   = 200
)

//go:embed builtin/*.yaml
var builtins embed.FS

// Builtins returns the names of the built-in scenarios.
func Builtins() []string {
	files, _ := builtins.ReadDir("builtin") // embedded, so it is there
	names := make([]string, len(files))
	for i, f := range files {
		names[i] = strings.TrimSuffix(f.Name(), ".yaml")
	}
	return names
}

// Overrides are the changes that a command line makes to a scenario.
type Overrides struct {
	// Subregions resizes the network, unless it is 0. Set is applied after it.
	Subregions int
	Seed       *uint64
	Past       *time.Duration
	// Set holds KEY=VALUE settings.
	Set []string
	// Established says that the scenario's network exists. An earlier release may have made it, so
	// it is spared the checks that were added since: whatever ran must open.
	Established bool
}

// Load returns the checked scenario of a built-in name or a YAML file. An
// error names the line or flag that caused it.
func Load(nameOrPath string, o Overrides) (*Scenario, error) {
	if nameOrPath == "" {
		nameOrPath = DefaultName
	}
	settings, err := read(nameOrPath, ".", 0)
	if err != nil {
		return nil, err
	}
	flags, err := o.settings()
	if err != nil {
		return nil, err
	}
	settings = append(settings, flags...)
	s, err := build(settings)
	if err != nil {
		return nil, err
	}
	admit := (*Scenario).admitNew
	if o.Established {
		admit = (*Scenario).admitEstablished
	}
	if err := admit(s); err != nil {
		return nil, blame(settings, admit, err)
	}
	// A cluster's processes read the scenario from its YAML.
	if text, err := s.YAML(); err != nil || len(text) > MaxFileSize {
		return nil, cmp.Or(err, fmt.Errorf("%s has too many events: written out in full, it is over %d KiB", nameOrPath, MaxFileSize>>10))
	}
	return s, nil
}

// Parse is Load for a file's text. Errors call it name, and the paths in it
// are relative to the directory of name. It does not open them, and takes the network to be established.
func Parse(name string, text []byte) (*Scenario, error) {
	settings, err := parseFile(name, text, 0)
	if err != nil {
		return nil, err
	}
	return build(settings)
}

// YAML returns a file that sets everything, and that Parse reads back unchanged.
func (s *Scenario) YAML() ([]byte, error) { return yaml.Marshal(s) }

func (o Overrides) settings() ([]setting, error) {
	var settings []setting
	add := func(origin, pair string) error {
		s, err := parsePair(origin, pair)
		settings = append(settings, s)
		return err
	}
	var err error
	if o.Subregions != 0 {
		err = add("--subregions", "layout.subregions="+strconv.Itoa(o.Subregions))
	}
	if o.Seed != nil {
		err = errors.Join(err, add("--seed", "seed="+strconv.FormatUint(*o.Seed, 10)))
	}
	for _, pair := range o.Set {
		err = errors.Join(err, add("--set "+pair, pair))
	}
	if o.Past != nil {
		err = errors.Join(err, add("--past", "past.for="+o.Past.String()))
	}
	return resizeFirst(settings), err
}

// read returns the settings of a built-in or a file, after those that it extends.
func read(nameOrPath, dir string, depth int) ([]setting, error) {
	if slices.Contains(Builtins(), nameOrPath) {
		text, _ := builtins.ReadFile("builtin/" + nameOrPath + ".yaml") // listed, so it is there
		return parseFile(nameOrPath, text, depth)
	}
	path := relativeTo(dir, nameOrPath)
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("no scenario %q: it is not a file, and the built-in ones are %s", nameOrPath, strings.Join(Builtins(), ", "))
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, MaxFileSize+1))
	if err != nil {
		return nil, err
	}
	return parseFile(path, text, depth)
}

func relativeTo(dir, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(dir, path)
}

// build applies the settings to the defaults and checks the result.
func build(settings []setting) (*Scenario, error) {
	s, err := apply(settings)
	if err != nil {
		return nil, err
	}
	if err := s.Check(); err != nil {
		return nil, blame(settings, (*Scenario).Check, err)
	}
	return s, nil
}

func apply(settings []setting) (*Scenario, error) {
	s := Default()
	for i, set := range settings {
		if set.resizes() {
			s.resolveNames()
			// Events can be moved only if they make sense where they are.
			if err := s.Check(); err != nil {
				return nil, blame(settings[:i], (*Scenario).Check, err)
			}
		}
		if err := set.apply(s); err != nil {
			return nil, err
		}
	}
	s.resolveNames()
	return s, nil
}

// blame names the setting after which the check began to give this error. So no
// check, in whichever package, needs to know of keys or lines.
func blame(settings []setting, check func(*Scenario) error, problem error) error {
	culprit := sort.Search(len(settings)-1, func(i int) bool {
		s, err := apply(settings[:i+1])
		if err != nil {
			return false
		}
		err = check(s)
		return err != nil && err.Error() == problem.Error()
	})
	return settings[culprit].fail(problem)
}
