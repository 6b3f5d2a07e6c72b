package logfile

import (
	"slices"
	"strings"
	"unicode"

	"example.com/levee/internal/platform/lazy"
	"example.com/levee/internal/proto/roster"
)

// Much software allows no space or bracket in a name. R saves "Level (ft)" as "Level..ft.", and loggers write
// "Pore-mbar" or "PoreMbar". What such a name seems to give can contradict the scenario, but never vouches for it.

var (
	// gluedWord matches the last letters of one word and the first of the next. No unit's own name has those.
	gluedWord = lazy.Regexp(`(\p{Ll}{2})(\p{Lu}\pL{2})|(\pL\d+)(\pL{3})`)
	// notUnits are the units' names that mostly mean something else there: "P.in" and "PiezoMeter".
	notUnits = []string{"in", "Meter"}
	lengths  = []string{"m", "cm", "mm", "ft", "in"}
)

// pieces splits a name at every sign, and between words that have none between them.
func pieces(name string) []string {
	return strings.FieldsFunc(gluedWord().ReplaceAllString(withPlainPowers(name), "$1$3 $2$4"), func(r rune) bool {
		return !unicode.IsLetter(r) && !unicode.IsDigit(r) && r != '%'
	})
}

// unitJoinedIn finds the unit in a heading in which unitIn finds none.
func unitJoinedIn(heading string, kind roster.Kind) mention {
	heading = heading[:min(len(heading), longestRemark)]
	if _, bracketed, found := strings.Cut(heading, ".."); found {
		if u, known := lookUp(bracketed); known {
			return mention{strings.TrimSuffix(bracketed, "."), u}
		}
	}
	all := pieces(heading)
	for i := 1; i < len(all); i++ {
		quotient := all[i-1] + "/" + all[i]
		if u, known := lookUp(quotient); known && u.kind == kind {
			return mention{quotient, u}
		}
	}
	for i, word := range slices.Backward(all) {
		u, known := lookUp(word)
		if !known || u.kind != kind || slices.Contains(notUnits, word) {
			continue
		}
		// A length after a number is a depth. Any other unit there is that of a numbered instrument.
		isDepth := i > 0 && startsNumber(all[i-1]) && slices.Contains(lengths, u.names[0])
		if !isDepth && readsAsUnit(all, i, u) {
			return mention{word, u}
		}
	}
	return mention{}
}

// zoneJoinedIn finds the zone in a heading such as "Time.EST". One with digits may be an offset that has lost its sign.
func zoneJoinedIn(heading string) string {
	if strings.ContainsAny(heading, digits) {
		return ""
	}
	for _, word := range slices.Backward(pieces(heading)) {
		if zone := zoneIn(word); zone != "" {
			return zone
		}
	}
	return ""
}
