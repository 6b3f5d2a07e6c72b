package api

import "strconv"

// Subregions is a list of subregion numbers. Its text is inclusive ranges and
// single numbers, as in "3,40-55".
type Subregions []int

// Span returns the subregions first to last inclusive.
func Span(first, last int) Subregions {
	s := make(Subregions, 0, max(0, last-first+1))
	for n := first; n <= last; n++ {
		s = append(s, n)
	}
	return s
}

// ParseSubregions returns the subregions that the text names, ascending and once each.
func ParseSubregions(text string) (Subregions, error) {
	ranges, err := parseRanges(text, 16, "subregion", "3,40-55")
	var all Subregions
	for _, r := range ranges {
		all = append(all, Span(r[0], r[1])...)
	}
	return all, err
}

func (s Subregions) String() string {
	var text []byte
	for i := 0; i < len(s); i++ {
		if i > 0 {
			text = append(text, ',')
		}
		text = strconv.AppendInt(text, int64(s[i]), 10)
		first := i
		for i+1 < len(s) && s[i+1] == s[i]+1 {
			i++
		}
		if i > first {
			text = strconv.AppendInt(append(text, '-'), int64(s[i]), 10)
		}
	}
	return string(text)
}
