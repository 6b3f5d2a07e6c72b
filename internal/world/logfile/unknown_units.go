package logfile

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"example.com/levee/internal/platform/lazy"
)

// A heading's word may be a unit that is not in the table, or say something else. Where units stand, a word that
// looks like one is taken for one, since a refusal is soon put right and a misread pressure is not.

var (
	// otherWords say how or where a column is measured.
	otherWords = strings.Fields("avg mean med min max smp tot tmx tmn wvc hst fft mmt sum std sd inst raw corr calc cal comp adj abs rel net vwc swc pwp " +
		"east west left toe top mid deep low high up down out new old main well land berm core dike dam sand clay peat soil air baro u/s d/s")
	longUnits = strings.Fields("volt volts millivolts digits counts hertz b-units")
	// label matches "3", "PZ-12", "B" and "NE", but not the letters of volts and degrees.
	label = lazy.Regexp(`^(?:[^/^]*\d[a-zA-Z]?|[ABDEG-JL-UW-Z]|[NS][EW])$`)
)

// likeUnit reports whether a word is written as units are: short, or with a divisor.
func likeUnit(word string) bool {
	switch {
	case strings.ContainsFunc(word, unicode.IsSpace), !strings.ContainsFunc(word, unicode.IsLetter), label().MatchString(word),
		index(otherWords, strings.TrimSuffix(word, ".")) >= 0, index(missingWords, word) >= 0, afterLength().ReplaceAllString(word, "") == "":
		return false
	}
	return utf8.RuneCountInString(word) <= 4 || strings.ContainsAny(word, "/^") || index(longUnits, word) >= 0
}

// unknownUnitIn returns what may be the unit in a heading that has no known one, or "". In a
// column's name it is set off by brackets or a comma, and in a row below that it may stand alone.
func unknownUnitIn(heading string, isName bool) string {
	parts := phrases(heading)
	if isName && len(parts) > 0 {
		parts = parts[1:]
	}
	if i := slices.IndexFunc(parts, likeUnit); i >= 0 {
		return parts[i]
	}
	return ""
}
