package danger

import (
	"math"
	"slices"
	"time"

	"example.com/levee/internal/proto/roster"
)

// From inside an outage come only the alarming readings, each as a band and with no place. That cannot prove
// a rule about a length or a mean. Such a rule counts as met if it may be, and chance does not explain what was heard.

// strayShare returns the share of readings that are beyond a limit in calm weather, at most.
// It is taken to halve with each band that lies between that and the normal values.
func strayShare(scale *roster.Scale, beyond roster.Range) float64 {
	share := calmShare
	for _, edge := range scale.Edges {
		if scale.Normal.Max < edge && edge < beyond.Min || beyond.Max <= edge && edge < scale.Normal.Min-1 {
			share /= 2
		}
	}
	return share
}

// mayCrowd reports whether the rule would be met if the loose readings all lay in one length.
func (r *Rule) mayCrowd(t *Tally) bool {
	loose := t.loose()
	if loose == 0 || r.cells == cells {
		return false
	}
	strays := r.strays * float64(t.total.all()) * float64(cells-r.cells) / cells
	least := int32(unlikelyCount(strays, byChance))
	return r.anywhere(t, func(here, _ count) bool { return r.crowds(here, loose, least) })
}

func (r *Rule) crowds(placed count, loose, least int32) bool {
	return placed.beyond+loose >= least && r.enough(placed.beyond+loose, max(placed.all(), placed.beyond+loose))
}

// mayCrowdAcross is mayCrowd for the lengths across one border, with those of both sides.
func (r *Rule) mayCrowdAcross(t, beside *Tally, side int) bool {
	loose, looseThere := t.loose(), beside.loose()
	if loose+looseThere == 0 {
		return false
	}
	strays := r.strays * float64(t.total.all()+beside.total.all()) * float64(2*cells-r.span) / (2 * cells)
	least, own, other := int32(unlikelyCount(strays, byChance)), r.fromBorder(t, side), r.fromBorder(beside, -side)
	for n := r.span - r.cells; n <= min(r.span-1, cells); n++ {
		if here, there := own[n], other[r.span-n]; r.countsHere(here.beyond+loose, there.beyond+looseThere, side) && r.crowds(here.plus(there), loose+looseThere, least) {
			return true
		}
	}
	return false
}

const (
	// crestReadings of the highest stand for each half of a window.
	crestReadings = defaultRiseCount
	// crestErrors is how many standard errors a rise must be. The highest of a sample vary more than their own spread shows.
	crestErrors = 6
)

// MayRise reports whether a rise is met by the highest readings of a window that
// ends at a given time, where some were carried. The mean is then unknown.
func (r *Rule) MayRise(readings []Reading, end roster.Time) bool {
	if r.Rise == nil {
		return false
	}
	// Digests are still on their way for the time after the newest.
	start, newest := end.Add(-r.Window()), roster.Time(0)
	for i := range readings {
		if readings[i].Carried {
			newest = max(newest, readings[i].Taken)
		}
	}
	if newest == 0 || newest.Sub(start) < r.Window()/2 {
		return false
	}
	half := newest.Sub(start) / 2
	before, doubtBefore := r.crest(readings, start, half)
	after, doubtAfter := r.crest(readings, start.Add(half), half)
	return (after-before)/half.Minutes() >= *r.Rise && after-before >= crestErrors*math.Hypot(doubtBefore, doubtAfter)
}

// crest returns the mean of the highest readings of some time, and its standard error.
// A reading that is not alarming may not have been carried, so each counts as at the alarm limit.
func (r *Rule) crest(readings []Reading, from roster.Time, d time.Duration) (mean, doubt float64) {
	values := slices.Repeat([]float64{r.normal.Max.Float()}, crestReadings)
	for i := range readings {
		if reading := &readings[i]; from < reading.Taken && reading.Taken <= from.Add(d) && reading.Value.Min > r.normal.Max {
			values = append(values, middle(reading.Value))
		}
	}
	slices.Sort(values)
	values = values[len(values)-crestReadings:]
	for _, v := range values {
		mean += v / crestReadings
	}
	for _, v := range values {
		doubt += (v - mean) * (v - mean) / (crestReadings - 1)
	}
	return mean, math.Sqrt(doubt / crestReadings)
}
