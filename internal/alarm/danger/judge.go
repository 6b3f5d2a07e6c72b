package danger

import (
	"slices"

	"example.com/levee/internal/ledger/observed"
	"example.com/levee/internal/ledger/rate"
	"example.com/levee/internal/proto/roster"
)

// Reading is what is known of one slot.
type Reading = observed.Reading

// certain returns the near edge of a band, for a rule about low values or about high ones.
func certain(h *Reading, low bool) roster.Value {
	if low {
		return h.Value.Max
	}
	return h.Value.Min
}

func (r *Rule) enough(beyond, of int32) bool {
	const rounding = 1e-9 // 0.07 times 100 is not above 7
	return int(beyond) >= r.Count && float64(beyond)+rounding >= r.Share*float64(of)
}

// A window with under thinWindow of its usual readings, as at the start or in an outage, slopes by
// chance far more than its rule's author allowed for. Its rise must also be thinErrors standard errors.
const thinWindow, thinErrors = 0.75, 4

// Met reports whether the readings of one subregion and window meet the rule.
// A silent slot is no calm one, so it does not thin a share.
func (r *Rule) Met(readings []Reading) bool { return r.met(r.tally(readings)) }

func (r *Rule) met(t *Tally) bool {
	if r.Rise != nil {
		fit := r.fitOf(t.readings)
		slope, doubt := fit.Slope()
		return r.judgeable(fit) && slope >= *r.Rise && (float64(fit.Count()) >= thinWindow*r.usual || slope >= thinErrors*doubt)
	}
	return int(t.total.beyond) >= r.Count && int(r.mostBeyond(t)) >= r.Count && (r.shown(t) || r.mayCrowd(t))
}

// shown reports whether the readings whose places are known, as far as the rule needs them, meet it.
// A stray carried one only adds: the unheard that it brings with it may all be dead.
func (r *Rule) shown(t *Tally) bool {
	return r.shownAmongAll(t) || fewCarried(t) && r.shownAmongAll(t.logged())
}

// fewCarried reports whether there are carried readings, but only strays, or few beside the logged ones that are beyond the limit.
// More mean an outage, and what is logged of one is no fair sample, since alarming readings go first.
func fewCarried(sides ...*Tally) bool {
	const loggedForEach = 4
	var carried, strays, beyond int32
	for _, t := range sides {
		carried += t.carried.total.heard
		strays += t.strays
		beyond += t.total.beyond - t.carried.total.beyond
	}
	return carried > 0 && loggedForEach*(carried-strays) <= beyond
}

func (r *Rule) shownAmongAll(t *Tally) bool {
	return r.anywhere(t, func(here, _ count) bool { return r.enough(here.beyond, here.all()) })
}

// BeyondLimit returns a copy of the readings that are beyond the limit. For a rise those are all.
func (r *Rule) BeyondLimit(readings []Reading) (beyond []Reading) {
	for i := range readings {
		if r.isBeyond(&readings[i]) {
			beyond = append(beyond, readings[i])
		}
	}
	return beyond
}

// Lacks returns how many more of its own readings beyond the limit a window needs at least, to meet the rule.
// A rise that is under half way is taken to need a whole window of them.
func (r *Rule) Lacks(window []Reading) int {
	if r.Rise != nil {
		if slope, _ := r.fitOf(window).Slope(); slope >= *r.Rise/2 {
			return 0
		}
		return len(window)
	}
	all := r.count(window)
	needs := max(r.Count, int(r.Share*float64(all.heard)))
	if r.span == 0 {
		return max(0, needs-int(all.beyond))
	}
	// A length across a border needs only half of the count from this side.
	return max(0, (r.Count+1)/2-int(r.mostBeyond(r.tally(window))))
}

// riseBlindness is the share of a window that may be silent when a rise is
// called over. A slope has no worst case, since a missing value has no bound.
const riseBlindness = 0.05

// Ceased reports whether a window, in which so many more slots are silent, shows
// the danger to be over. What is known must be under half the threshold, so
// that an alarm does not chatter; and with every unknown reading counted
// against it, the rule must still not be met.
func (r *Rule) Ceased(readings []Reading, silent int) bool {
	return r.CeasedBy(r.tally(readings), silent)
}

// CeasedBy is Ceased for a window that has been counted against the rule's limit.
func (r *Rule) CeasedBy(t *Tally, silent int) bool {
	if r.Rise != nil {
		fit := r.fitOf(t.readings)
		slope, _ := fit.Slope()
		return r.judgeable(fit) && slope < *r.Rise/2 && float64(silent) <= riseBlindness*float64(len(t.readings))
	}
	return !r.anywhere(t, func(here, unplaced count) bool {
		return r.halfMet(here) || r.mayMeet(here, unplaced.maybe+int32(silent))
	})
}

// halfMet reports whether the readings that are known reach half of the threshold.
func (r *Rule) halfMet(here count) bool { return r.enough(2*here.beyond, here.heard) }

// mayMeet reports whether some readings would meet the rule with so many more, if all that are unknown were beyond the limit.
func (r *Rule) mayMeet(here count, unknown int32) bool {
	return r.enough(here.maybe+unknown, here.heard+unknown)
}

// judgeable reports whether there are enough readings, over about half the window or more.
func (r *Rule) judgeable(fit *rate.Fit) bool { return fit.Count() >= r.Count && fit.Covers(r.Window()) }

// fitOf returns the line through a window's readings, unless sensors that have drowned hide a clear rise from that.
func (r *Rule) fitOf(readings []Reading) *rate.Fit {
	var fit rate.Fit
	var end roster.Time
	readings = logged(readings) // carried ones are the high ones alone, and would fake a rise
	for _, reading := range readings {
		fit.Add(rate.Of(reading.Taken, middle(reading.Value)))
		end = max(end, reading.Taken)
	}
	if fit.Uneven() {
		levelled := panelOf(readings, end, r.Window()/rate.Periods).Newest()
		slope, _ := fit.Slope()
		if found := levelled.Rate(); found.Clear() && found.PerMinute > max(0, slope) && r.judgeable(&levelled) {
			return &levelled
		}
	}
	return &fit
}

func isCarried(r Reading) bool { return r.Carried }

// logged returns the readings without those that were carried.
func logged(readings []Reading) []Reading {
	if !slices.ContainsFunc(readings, isCarried) {
		return readings
	}
	return slices.DeleteFunc(slices.Clone(readings), isCarried)
}

// middle stands for a band. One with an open end has only its edge.
func middle(v roster.Range) float64 {
	switch {
	case v.Max == roster.MaxValue:
		return v.Min.Float()
	case v.Min == roster.MinValue:
		return v.Max.Float()
	}
	return (v.Min.Float() + v.Max.Float()) / 2
}
