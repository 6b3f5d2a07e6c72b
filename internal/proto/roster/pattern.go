package roster

import (
	"fmt"
	"strings"
)

// Pattern names subregions in a way that suits a network of any size: every so many, from the first on.
type Pattern struct{ Every, First int }

// Everywhere is the pattern of all subregions.
var Everywhere = Pattern{Every: 1}

// ParsePattern reads "all", "every 10" or "every 10 from 5". Any text that does not begin like those gives the zero Pattern.
func ParsePattern(text string) (p Pattern, err error) {
	words := strings.Fields(text)
	switch {
	case len(words) == 1 && words[0] == "all":
		return Everywhere, nil
	case len(words) == 0 || words[0] != "every":
		return p, nil
	case len(words) == 2:
		words = append(words, "from", "0")
	}
	const form = "every %d from %d"
	plain := strings.Join(words, " ")
	if _, err := fmt.Sscanf(plain, form, &p.Every, &p.First); err != nil || p.Every < 1 || p.First < 0 || plain != fmt.Sprintf(form, p.Every, p.First) {
		return Pattern{}, fmt.Errorf(`%q is not a pattern of subregions: use the form "every 10 from 5"`, text)
	}
	return p, nil
}

// In returns the members in a network of n subregions, ascending.
func (p Pattern) In(n int) (members []int) {
	for s := p.First; s < n; s += min(p.Every, n) {
		members = append(members, s)
	}
	return members
}

func (p Pattern) String() string {
	if p == Everywhere {
		return "all"
	}
	return fmt.Sprintf("every %d from %d", p.Every, p.First)
}
