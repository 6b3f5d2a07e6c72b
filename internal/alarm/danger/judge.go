package danger

import (
	"iter"
	"slices"

	"example.com/levee/internal/ledger/rate"
	"example.com/levee/internal/proto/roster"
)

// cells is how many positions along a subregion a report can give.
const cells = 256

// Reading is what is known of one slot.
type Reading struct {
	Taken  roster.Time
	Sensor roster.SensorID
	// Value holds just one if the reading has arrived, and is otherwise its band.
	Value roster.Range
	// X is its cell, if Placed. For a band, that is where the sensor was last known to be.
	X      uint8
	Placed bool
	// Carried says that it came along the levee from an outage, as only alarming readings do. Those
	// alone would meet any share, so it brings with it the Among others that nobody has heard.
	Carried bool
	Among   int32
	// Stray is set for a carried one whose storage node has been working, so that what it logged is a fair sample.
	Stray bool
}

// certain returns the near edge of a band, for a rule about low values or about high ones.
func (h *Reading) certain(low bool) roster.Value {
	if low {
		return h.Value.Max
	}
	return h.Value.Min
}

// tally counts readings: all, those that are beyond a limit, those that may be, and those that carried ones are among.
type tally struct{ heard, beyond, maybe, among int32 }

func (t tally) plus(o tally) tally {
	return tally{t.heard + o.heard, t.beyond + o.beyond, t.maybe + o.maybe, t.among + o.among}
}

// all returns how many readings there were, heard or not.
func (t tally) all() int32 { return t.heard + max(0, t.among) }

func (t tally) minus(o tally) tally { return t.plus(tally{-o.heard, -o.beyond, -o.maybe, -o.among}) }

func (r *Rule) tallyOf(reading *Reading) tally {
	switch v := reading.Value; {
	case !r.beyond.Overlaps(v):
		return tally{heard: 1, among: reading.Among}
	case r.beyond.Contains(v.Min) && r.beyond.Contains(v.Max):
		return tally{1, 1, 1, reading.Among}
	}
	return tally{heard: 1, maybe: 1, among: reading.Among}
}

func (r *Rule) tally(readings []Reading) (all tally) {
	for i := range readings {
		all = all.plus(r.tallyOf(&readings[i]))
	}
	return all
}

func (r *Rule) byCell(readings []Reading) (placed [cells]tally, unplaced tally) {
	for i := range readings {
		if reading := &readings[i]; reading.Placed {
			placed[reading.X] = placed[reading.X].plus(r.tallyOf(reading))
		} else {
			unplaced = unplaced.plus(r.tallyOf(reading))
		}
	}
	// Those that nobody has heard are taken to fill the subregion evenly. A cell may have more than its share, and so fewer than none.
	if slices.ContainsFunc(readings, isCarried) {
		all := int(r.tally(readings).all())
		for x := range placed {
			placed[x].among = int32((x+1)*all/cells-x*all/cells) - placed[x].heard
		}
	}
	return placed, unplaced
}

// anywhere reports whether a test holds for some length that the rule judges on
// its own. The test is also given the readings that may or may not lie there.
func (r *Rule) anywhere(readings []Reading, test func(here, unplaced tally) bool) bool {
	for range r.lengthsWhere(readings, test) {
		return true
	}
	return false
}

// lengthsWhere yields the last cell of each such length.
func (r *Rule) lengthsWhere(readings []Reading, test func(here, unplaced tally) bool) iter.Seq[int] {
	return func(yield func(int) bool) {
		if r.cells == cells {
			if test(r.tally(readings), tally{}) {
				yield(cells - 1)
			}
			return
		}
		placed, unplaced := r.byCell(readings)
		var here tally
		for x := range placed {
			here = here.plus(placed[x])
			if x >= r.cells {
				here = here.minus(placed[x-r.cells])
			}
			if x >= r.cells-1 && test(here, unplaced) && !yield(x) {
				return
			}
		}
	}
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
func (r *Rule) Met(readings []Reading) bool {
	if r.Rise != nil {
		fit := r.fitOf(readings)
		slope, doubt := fit.Slope()
		return r.judgeable(fit) && slope >= *r.Rise && (float64(fit.Count()) >= thinWindow*r.usual || slope >= thinErrors*doubt)
	}
	if r.cells < cells && int(r.tally(readings).beyond) < r.Count {
		return false
	}
	return r.shown(readings) || r.mayCrowd(readings)
}

// shown reports whether the readings whose places are known, as far as the rule needs them, meet it.
// A stray carried one only adds: the unheard that it brings with it may all be dead.
func (r *Rule) shown(readings []Reading) bool {
	return r.shownAmongAll(readings) || r.fewCarried(readings) && r.shownAmongAll(logged(readings))
}

// fewCarried reports whether there are carried readings, but only strays, or few beside the logged ones that are beyond the limit.
// More mean an outage, and what is logged of one is no fair sample, since alarming readings go first.
func (r *Rule) fewCarried(sides ...[]Reading) bool {
	const loggedForEach = 4
	if !slices.ContainsFunc(sides, func(readings []Reading) bool { return slices.ContainsFunc(readings, isCarried) }) {
		return false
	}
	var carried, beyond int32
	for _, readings := range sides {
		for i := range readings {
			if reading := &readings[i]; !reading.Carried {
				beyond += r.tallyOf(reading).beyond
			} else if !reading.Stray {
				carried++
			}
		}
	}
	return loggedForEach*carried <= beyond
}

func (r *Rule) shownAmongAll(readings []Reading) bool {
	return r.anywhere(readings, func(here, _ tally) bool { return r.enough(here.beyond, here.all()) })
}

// BeyondLimit returns a copy of the readings that are beyond the limit. For a rise those are all.
func (r *Rule) BeyondLimit(readings []Reading) (beyond []Reading) {
	for i := range readings {
		if r.tallyOf(&readings[i]).beyond > 0 {
			beyond = append(beyond, readings[i])
		}
	}
	return beyond
}

// Lacks returns how many more of its own readings beyond the limit a window needs at least, to meet the rule.
// A rise that is under half way is taken to need a whole window of them.
func (r *Rule) Lacks(window []Reading) int {
	if r.Rise != nil && r.Stirring(window) {
		return 0
	} else if r.Rise != nil {
		return len(window)
	}
	all := r.tally(window)
	needs := max(r.Count, int(r.Share*float64(all.heard)))
	if r.span == 0 {
		return max(0, needs-int(all.beyond))
	}
	// A length across a border needs only half of the count from this side.
	var most int32
	r.anywhere(window, func(here, unplaced tally) bool {
		most = max(most, here.beyond+unplaced.beyond)
		return false
	})
	return max(0, (r.Count+1)/2-int(most))
}

// Discount returns the readings with some changed to calm ones, so that the rule can be tried on what
// the others show. To leave them out instead would swell the others' share.
func (r *Rule) Discount(readings []Reading, which func(Reading) bool) []Reading {
	calm := roster.Range{Min: roster.MinValue, Max: roster.MinValue}
	if r.Below != nil {
		calm = roster.Range{Min: roster.MaxValue, Max: roster.MaxValue}
	}
	readings = slices.Clone(readings)
	for i := range readings {
		if r.tallyOf(&readings[i]).beyond > 0 && which(readings[i]) {
			readings[i].Value = calm
		}
	}
	return readings
}

// riseBlindness is the share of a window that may be silent when a rise is
// called over. A slope has no worst case, since a missing value has no bound.
const riseBlindness = 0.05

// Ceased reports whether a window, in which so many more slots are silent, shows
// the danger to be over. What is known must be under half the threshold, so
// that an alarm does not chatter; and with every unknown reading counted
// against it, the rule must still not be met.
func (r *Rule) Ceased(readings []Reading, silent int) bool {
	if r.Rise != nil {
		fit := r.fitOf(readings)
		slope, _ := fit.Slope()
		return r.judgeable(fit) && slope < *r.Rise/2 && float64(silent) <= riseBlindness*float64(len(readings))
	}
	return !r.anywhere(readings, func(here, unplaced tally) bool {
		unknown := unplaced.maybe + int32(silent)
		return r.enough(2*here.beyond, here.heard) || r.enough(here.maybe+unknown, here.heard+unknown)
	})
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
