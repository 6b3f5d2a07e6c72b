package roster

import (
	"fmt"
	"slices"
)

// A network is one or more levees, with a break between each and the next. Subregions and km are numbered straight on, but no
// sensor, frame, backup or rule crosses a break. It is fixed when the subregions beside it are made, since sensors' keys follow from it.

// ShortestLevee lets each subregion have two backups on its own levee.
const ShortestLevee = 3

// Levee returns the subregions that are on one levee with s.
func (p *Plan) Levee(s int) Span {
	levee, n := Span{Last: p.Subregions() - 1}, p.LeveeNumber(s)
	if n > 0 {
		levee.First = p.Breaks[n-1]
	}
	if n < len(p.Breaks) {
		levee.Last = p.Breaks[n] - 1
	}
	return levee
}

// LeveeNumber counts the breaks before subregion s.
func (p *Plan) LeveeNumber(s int) int {
	if len(p.Breaks) == 0 {
		return 0
	}
	n, _ := slices.BinarySearch(p.Breaks, s+1)
	return n
}

// Joined reports whether a subregion exists, and is on one levee with s.
func (p *Plan) Joined(s, other int) bool { return p.Levee(s).Contains(other) }

func (p *Plan) checkBreaks() error {
	if len(p.Breaks) == 0 {
		return nil
	}
	first := 0
	for _, end := range append(slices.Clip(p.Breaks), p.Subregions()) {
		if end-first < ShortestLevee {
			return fmt.Errorf("breaks before subregions %v, of 0-%d: list them in order, and leave each levee %d or more subregions, so that each has two backups on it",
				p.Breaks, p.Subregions()-1, ShortestLevee)
		}
		first = end
	}
	return nil
}
