package api

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"
)

// Direction is what a Rate shows beyond chance.
type Direction string

// The directions. Steady and Unclear both mean that chance could explain the rate.
const (
	Rising  Direction = "rising"
	Falling Direction = "falling"
	// Steady rules out a change of more than SteadyWithin.
	Steady Direction = "steady"
	// Unclear does not, so a fast rise could hide in it.
	Unclear Direction = "unclear"
)

// SteadyWithin is in kPa or percent a minute.
const SteadyWithin = 10

// Rate is how fast the mean of some readings changed: the slope of the straight line that fits them best.
type Rate struct {
	Direction Direction `json:"direction"`
	// PerMinute is in the readings' unit. The true rate is all but certainly within Margin of it.
	PerMinute float64 `json:"per_minute"`
	Margin    float64 `json:"margin"`
	// From and To are when the first and last of the readings were taken.
	From     Time `json:"from"`
	To       Time `json:"to"`
	Readings int  `json:"readings"`
}

// Clear reports whether there is a rate that chance could not explain.
func (r *Rate) Clear() bool { return r != nil && (r.Direction == Rising || r.Direction == Falling) }

// Beats reports whether r is the worse news: a rise, then what could hide one, then no change, then a fall, then nil.
// Two rises are compared by the least that each can be, or the wider margin would win by chance.
func (r *Rate) Beats(o *Rate) bool {
	if r == nil || o == nil {
		return r != nil
	}
	if r.Direction == Rising && o.Direction == Rising {
		return r.PerMinute-r.Margin > o.PerMinute-o.Margin
	}
	order := []Direction{Falling, Steady, Unclear, Rising}
	return cmp.Or(cmp.Compare(slices.Index(order, r.Direction), slices.Index(order, o.Direction)), cmp.Compare(r.PerMinute, o.PerMinute)) > 0
}

// Text is as in "rising by 31.3 ± 9.8 kPa a minute from 2027-01-05 04:28:46 to 04:30:46 UTC".
func (r *Rate) Text(unit string) string {
	number := func(x float64) string { return strconv.FormatFloat(x, 'f', RateDecimals(r.Margin), 64) }
	text := fmt.Sprintf("%s by %s ± %s %s a minute", r.Direction, number(math.Abs(r.PerMinute)), number(r.Margin), unit)
	switch bound := number(math.Abs(r.PerMinute) + r.Margin); r.Direction {
	case Steady:
		text = fmt.Sprintf("steady to within %s %s a minute", bound, unit)
	case Unclear:
		text = fmt.Sprintf("too scattered to show a change of under %s %s a minute", bound, unit)
	}
	from, to := r.From.UTC(), r.To.UTC()
	layout := time.DateTime
	if from.Format(time.DateOnly) == to.Format(time.DateOnly) {
		layout = time.TimeOnly
	}
	return fmt.Sprintf("%s from %s to %s UTC", text, from.Format(time.DateTime), to.Format(layout))
}

// RateDecimals returns how many decimals a rate with such a margin is given to.
func RateDecimals(margin float64) int { return int(max(1, min(6, -math.Floor(math.Log10(margin))))) }

// LocalRate is the Rate of one length of one subregion.
type LocalRate struct {
	Rate
	Subregion int     `json:"subregion"`
	KM        KMRange `json:"km"`
}
