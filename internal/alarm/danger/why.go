package danger

import (
	"fmt"
	"slices"

	"example.com/levee/internal/proto/roster"
)

// FirstWhy is the Why of a danger that no ask has told of lately.
const FirstWhy = "A rule is met."

// explain says why some readings were not covered. The ask has only their own strips so far.
func (t *trial) explain(ask *Ask, rest []Reading, end roster.Time) {
	c := t.Case
	c.Remind, c.Asks = overdue(c.Remind), slices.Concat(c.Asks, t.asks)
	longer := t.try(c, Span{end, end})
	longer.lenient = true
	// Of the earlier asks, some may have been lesser, and some as grave. Of those, some may have covered this very place and limit.
	var lesser, grave, here, lapsed bool
	for a, strips := range longer.inForce(end) {
		switch {
		case a.At >= end && strips == 0:
		case !asGrave(a.Rule, t.Threshold):
			lesser = true
		case a.Unmet || a.Strips&ask.Strips == 0:
			grave = true
		default:
			grave, here = true, true
			lapsed = lapsed || longer.lapsed(a, a.Strips&ask.Strips, strips, end)
		}
	}
	unshown, covered := longer.rest(end)
	switch news, _ := t.counts(unshown, end, 0, t.beside(end)); {
	case !news:
		// It goes on covering all that was covered, and so shows that again.
		ask.KM = ask.KM.Join(t.lengthOf(covered, end))
		ask.Strips |= covered
		if grown := longer.grown(end); grown != nil {
			ask.Why, ask.Grown, ask.Risen = grown.Why, grown.Grown, grown.Risen
		} else {
			ask.Reminder, ask.Why = true, "This is a reminder: the danger still stands."
		}
	case covered != 0 && t.mostlyUnplaced(rest):
		ask.Why = "Readings that have no place meet a rule, so the danger may have spread."
	case longer.hasFlared(ask.Strips, end):
		ask.Why = fmt.Sprintf("It has grown: far more of the readings at km %v are %s.", &ask.KM, t.Limit())
	case lapsed && covered == 0:
		ask.Why = fmt.Sprintf("A rule is met anew at km %v, after a calm or a time without readings.", &ask.KM)
	case here && covered == 0:
		ask.Why = fmt.Sprintf("Further readings meet a rule at km %v.", &ask.KM)
	case grave:
		ask.Why = fmt.Sprintf("The danger at km %v is new.", &ask.KM)
	case lesser:
		ask.Why = fmt.Sprintf("A graver rule is met at km %v.", &ask.KM)
	default:
		ask.Why = FirstWhy
	}
}

// lapsed reports whether an earlier ask showed readings beyond the trial's limit in some strips, and a calm or the end of their spell has followed.
func (t *trial) lapsed(a *Ask, strips, continued uint64, end roster.Time) bool {
	if a.At >= end {
		return false
	}
	if a.At >= t.spells().known.From {
		strips &= t.spells().lively(a.At)
	} else if a.Limit != t.limit() {
		return false
	}
	return strips&^continued != 0 || t.calmed(strips, t.between(a, end)) != 0
}

// hasFlared reports whether only a flare keeps an ask from covering one of some strips.
func (t *trial) hasFlared(strips uint64, end roster.Time) bool {
	for a, continued := range t.inForce(end) {
		if t.Rise == nil && !a.Unmet && a.At < end && asGrave(a.Rule, t.Threshold) {
			since := t.between(a, end)
			if flared := t.flared(a, strips&continued, end); flared != t.calmed(flared, since) {
				return true
			}
		}
	}
	return false
}

// mostlyUnplaced reports whether most of the readings beyond the limit have no place.
func (t *trial) mostlyUnplaced(readings []Reading) bool {
	tally := t.tally(readings)
	return 2*tally.unplaced.beyond > tally.total.beyond
}
