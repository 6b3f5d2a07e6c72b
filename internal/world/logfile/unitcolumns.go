package logfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"example.com/levee/internal/platform/lazy"
)

const unitWord = `(?:units?(?:[ _]?(?:of[ _]?measure(?:ment)?|name|code|symbol))?|uom|eenheid|einheit)`

var (
	// unitNames match the name of a column of units, with what they are the units of: "Level unit", "unit_level", "LevelUnit".
	unitNames = []func() *regexp.Regexp{
		lazy.Regexp(`(?i)^(.*?)` + unitWord + `[)\]]?$`),
		lazy.Regexp(`(?i)^` + unitWord + `(?:[ _](?:of|for)[ _])?(.*)$`),
	}
	// unitSubjects stand for the value's column in any table.
	unitSubjects = []string{"value", "result", "measure", "measurement", "parameter", "ResultMeasure"}
)

// unitColumns finds the columns that give each row's unit. One that is named for the value's column settles it.
// Of several that are named for none, it is the nearest on the side where the table has its units, or on both if that is not plain.
func (h *header) unitColumns(names []string) []int {
	value := h.at[valueCell]
	if value < 0 {
		return nil
	}
	own := []string{bareName(names[value])}
	if parts := phrases(names[value]); len(parts) > 1 {
		own = append(own, bareName(parts[0]))
	}
	var general []int
	for i, name := range names {
		for _, pattern := range unitNames {
			m := pattern().FindStringSubmatch(name)
			if m == nil || i == value {
				continue
			}
			if subject := bareName(m[1]); subject == "" || index(unitSubjects, subject) >= 0 {
				general = append(general, i)
				break
			} else if index(own, subject) >= 0 {
				return []int{i}
			}
		}
	}
	if len(general) < 2 {
		return general
	}
	leading := general[0] == 0 || slices.Contains(h.at[dateCell:], general[0]-1)
	trailing := general[len(general)-1] == len(names)-1
	next, _ := slices.BinarySearch(general, value)
	first, end := max(0, next-1), min(next+1, len(general))
	switch {
	case leading && !trailing:
		end = next
	case trailing && !leading:
		first = next
	}
	return general[first:end]
}

func bareName(name string) string { return strings.Trim(strings.Join(words(name), " "), " ./:-") }

// checkUnit refuses a text that is there to give the unit, unless that is the Spec's. An unknown unit is not.
func checkUnit(text string, spec *Spec) error {
	found := unitIn(text, spec)
	if found.written == "" && text != "" && index(missingWords, text) < 0 && spec.Scale == 0 {
		return fmt.Errorf("the file gives %q in %.40q, which is no known unit: set scale to what turns it into %s, or to 1 if the file is wrong", spec.Column, text, spec.Unit)
	}
	return found.check(text, spec)
}
