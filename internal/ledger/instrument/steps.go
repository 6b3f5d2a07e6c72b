package instrument

import (
	"cmp"
	"math"
	"strings"

	"example.com/levee/api"
)

// Excess says how far a value lies beyond a limit. journal/instrument-steps.md has the reasons.
type Excess struct {
	// Below says that the limit is the lower one.
	Below bool
	// Step is 0 just beyond the limit.
	Step int
}

// ExcessOf returns that of a value which is beyond one of an instrument's limits.
func ExcessOf(in *api.Instrument, value float64) Excess {
	limit, below := in.Above, in.Below != nil && value < *in.Below
	if below {
		limit = in.Below
	}
	return Excess{Below: below, Step: StepsIn(math.Abs(value-*limit) / firstStep(in.Unit, *limit))}
}

// HighestStep is the last that an alarm can tell apart. It lies over 11,000 first steps beyond the limit.
const HighestStep = 74

// StepsIn returns how many steps fit in so many times the first. Each is a tenth wider than the one before, so that no rise runs out of them.
func StepsIn(firsts float64) int {
	const widening, rounding = 0.1, 1e-9
	return int(min(HighestStep, math.Log1p(widening*firsts)/math.Log1p(widening)+rounding))
}

// levelStep is the first step of a water level, in metres.
const levelStep = 0.25

// firstStep returns its width, which is a tenth of the limit. But a level counts from any datum, so its limit says nothing of its scale.
// A length in a small unit may be a level too, or the width of a crack.
func firstStep(unit string, limit float64) float64 {
	tenth := cmp.Or(math.Abs(limit)/10, 1)
	// A datum may follow the unit, as in "m NAP".
	switch word, _, _ := strings.Cut(strings.ToLower(unit), " "); word {
	case "m", "metre", "metres", "meter", "meters", "mnap", "m+nap", "maod", "masl", "mahd", "mh2o", "mwc":
		return levelStep
	case "ft", "foot", "feet":
		return levelStep / 0.3048
	case "in", "inch", "inches":
		return min(tenth, levelStep/0.0254)
	case "cm":
		return min(tenth, levelStep*100)
	case "mm":
		return min(tenth, levelStep*1000)
	}
	return tenth
}
