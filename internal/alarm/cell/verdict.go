package cell

import "example.com/levee/api"

// Extent is what a rule judges.
type Extent int

// The extents.
const (
	// WholeSubregion is for a count or share of all of a subregion's readings.
	WholeSubregion Extent = iota
	// EachLength is for a rule with within.
	EachLength
	// Mean is for a rise. It has no place in its subregion, and no steps.
	Mean
)

// Verdict is what one rule has found in one subregion's window.
type Verdict struct {
	Level  api.Level
	Extent Extent
	Limit  Size
	Count  int
	// Met and Ceased are both false while missing readings leave it open, or the rule is only half met.
	Met, Ceased bool
	// Places has one for each cell from the west, and then one for the readings with no place.
	Places []Place
}

// Place is one cell's share of a rule's window.
type Place struct {
	// Heard counts its readings, and Beyond those that are beyond the limit.
	Heard, Beyond int
	Worst         Worst
	// Centre says that some length meets the rule, and that no cell has more of that length's readings beyond the limit.
	Centre bool
}

// lesserPart is how many times fewer readings beyond the limit a cell may have than the worst, and still be part of a
// danger of the whole subregion. So a flood opens its cells together, and stray readings beside a boil open none.
const lesserPart = 3

// opens returns the cells in which the rule is met. If it is met at all, there is at least one.
func (v *Verdict) opens() []bool {
	opens := make([]bool, len(v.Places))
	if !v.Met {
		return opens
	}
	most := 0
	for _, place := range v.Places {
		most = max(most, place.Beyond)
	}
	unplaced, placed := len(v.Places)-1, false
	for i, place := range v.Places {
		switch v.Extent {
		case WholeSubregion:
			opens[i] = lesserPart*place.Beyond >= most || place.Beyond >= v.Count
		case EachLength:
			opens[i] = place.Centre
		case Mean:
			opens[i] = i != unplaced
		}
		placed = placed || opens[i] && i != unplaced
	}
	if !placed {
		opens[unplaced] = true
	}
	return opens
}
