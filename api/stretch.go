package api

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Stretch is a name for some subregions. Stretches may overlap.
type Stretch struct {
	Name       string     `json:"name"`
	Subregions Subregions `json:"subregions"`
	// KM, if set, is what the stretch's own marker posts read where its first subregion begins.
	KM *float64 `json:"km,omitempty"`
	// Protects names what lies behind it, such as a town.
	Protects string `json:"protects,omitempty"`
}

// Holds reports whether a subregion is one of the stretch's.
func (s Stretch) Holds(subregion int) bool {
	_, found := slices.BinarySearch(s.Subregions, subregion)
	return found
}

// Stretches are a network's named stretches, as /v1/status lists them.
type Stretches []Stretch

// IsStretchName reports whether an item in a list of subregions is a name, and not numbers.
func IsStretchName(item string) bool {
	first, _ := utf8.DecodeRuneInString(strings.TrimSpace(item))
	return unicode.IsLetter(first)
}

// Parse is ParseSubregions for a text that may also name stretches, in any
// case, as in "3,Pump house".
func (all Stretches) Parse(text string) (Subregions, error) {
	items := strings.Split(text, ",")
	for i, item := range items {
		if len(all) == 0 || !IsStretchName(item) {
			continue
		}
		found := slices.IndexFunc(all, func(s Stretch) bool { return strings.EqualFold(s.Name, strings.TrimSpace(item)) })
		if found < 0 {
			return nil, fmt.Errorf("no stretch or district is named %q: use numbers such as 3,40-55, or one of %q", strings.TrimSpace(item), all.names())
		}
		items[i] = all[found].Subregions.String()
	}
	return ParseSubregions(strings.Join(items, ","))
}

func (all Stretches) names() (names []string) {
	for _, s := range all {
		names = append(names, s.Name)
	}
	return names
}

// Holding returns the names of the stretches that hold any of the subregions.
func (all Stretches) Holding(subregions ...int) (names []string) {
	for _, s := range all {
		if slices.ContainsFunc(subregions, s.Holds) {
			names = append(names, s.Name)
		}
	}
	return names
}

// Named says which subregions these are, as in "subregions 12-13 (Pump house)".
func (s Subregions) Named(stretches []string) string {
	text := "subregions " + s.String()
	if len(s) == 1 {
		text = "subregion " + s.String()
	}
	if len(stretches) > 0 {
		text += " (" + strings.Join(stretches, ", ") + ")"
	}
	return text
}

// Name is Named by the stretches that hold the subregions, as in "subregions 11-13 (partly Pump house)".
func (all Stretches) Name(subregions Subregions) string {
	var partly []string
	for _, s := range all {
		if slices.ContainsFunc(subregions, func(n int) bool { return !slices.Contains(s.Subregions, n) }) {
			partly = append(partly, s.Name)
		}
	}
	return subregions.Named(markPartly(all.Holding(subregions...), partly))
}

func markPartly(names, partly []string) (marked []string) {
	for _, name := range names {
		if slices.Contains(partly, name) {
			name = "partly " + name
		}
		marked = append(marked, name)
	}
	return marked
}
