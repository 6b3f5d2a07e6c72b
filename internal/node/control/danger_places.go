package control

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/danger"
	"example.com/levee/internal/proto/roster"
)

// One boil can keep a rule met for days. So a place from which the danger has gone is no
// longer counted as shown, and asks again if the danger returns there.

// cellCount is how many positions along a subregion a report can give.
const cellCount = 256

// recession is where a class of danger was, or may have been, at the last look. That is nil if it could not be seen.
type recession struct {
	looked roster.Time
	places []api.KMRange
}

// watchRecession records that a danger which is still present has left a length that an episode is showing, at two looks in a row.
func (o *dangerMonitor) watchRecession(l evaluation, r *danger.Rule, open *alarm.Episode) {
	key := classOf(l.subregion, r)
	before := o.recessions[key]
	if l.now.Sub(before.looked).Abs() < calmFor {
		return
	}
	now := recession{l.now, o.whereabouts(l, r, open)}
	o.recessions[key] = now
	if now.places == nil || before.places == nil || l.now.Sub(before.looked) > 2*calmFor || l.date.Sub(open.AskedAt()).Abs() <= 2*calmFor {
		return
	}
	shown, present, margin := open.Showing(levelOf(r), likeOf(r)), slices.Concat(before.places, now.places), o.margin(r)
	var left []api.KMRange
	gone, adjoins := 0, false
	for _, km := range o.cellsOf(l.subregion) {
		stays := within(km, 0, shown) && within(km, margin, present)
		switch {
		case stays && adjoins:
			left[len(left)-1].To = km
		case stays:
			left = append(left, api.KMRange{From: km, To: km})
		case within(km, 0, shown) && !within(km, 2*margin, present):
			gone++
		}
		adjoins = stays
	}
	if gone > 0 && left != nil {
		o.record(l.subregion, &alarm.Event{At: l.date, Step: alarm.Recede, During: l.window(), Places: left, Like: likeOf(r),
			Finding: alarm.Finding{Kind: api.Danger, Extent: alarm.Extent{Level: levelOf(r)}}})
	}
}

// whereabouts returns the places in which some rule like one that is met is half met, and those of which too
// little is heard to tell. It returns nil if the danger may be anywhere.
func (o *dangerMonitor) whereabouts(l evaluation, r *danger.Rule, open *alarm.Episode) (places []api.KMRange) {
	s, window := l.subregion, recentFor(r)
	for _, other := range rulesLike(o.rules.current(), s, r) {
		switch heard := o.read(s, other, other.Window(), l.present); {
		case !l.awake || other.Rise != nil && !open.Lapsed(other.Name) || slices.ContainsFunc(heard, isCarried):
			return nil
		case other.Rise == nil && (other == r || other.HalfMet(heard)):
			places = append(places, o.places(s, other, heard)...)
		}
	}
	var heardIn [cellCount]int
	for _, h := range o.read(s, r, window, l.present) {
		if h.Placed && delivered(&h) {
			heardIn[h.X]++
		}
	}
	piece := int(max(1, min(cellCount, cellCount*2*o.plan.Range/o.plan.Length)))
	for first := 0; first < cellCount; first += piece {
		heard, end := 0, min(first+piece, cellCount)
		for _, n := range heardIn[end-piece : end] {
			heard += n
		}
		if float64(3*heard*cellCount) < danger.Usual(o.plan, s, r.Measures, window)*float64(piece) {
			places = append(places, api.KMRange{From: o.plan.KM(s, uint8(first)), To: o.plan.KM(s, uint8(end-1))})
		}
	}
	return places
}

// places returns the one that stands out most in a window. It adds the next for as long as
// the readings away from those are, among themselves, half way to meeting the rule.
func (o *dangerMonitor) places(s int, r *danger.Rule, window []danger.Reading) []api.KMRange {
	places, away := []api.KMRange{r.Where(o.plan, s, window)}, slices.Clone(window)
	for r.Rise == nil {
		if away = slices.DeleteFunc(away, o.near(s, r, places...)); !r.HalfMet(away) {
			break
		}
		places = append(places, r.Where(o.plan, s, away))
	}
	return places
}

// hull returns the length from the first place to the last.
func hull(places []api.KMRange) (km api.KMRange) {
	for _, p := range places {
		km = km.Join(p)
	}
	return km
}

// several returns the places that a record must list, since their hull has more.
func several(places []api.KMRange) []api.KMRange {
	if len(places) < 2 {
		return nil
	}
	return places
}

// margin is how many km from its place a reading may belong to a danger.
func (o *dangerMonitor) margin(r *danger.Rule) float64 { return max(r.Within, o.plan.Range) / 1000 }

// near returns a test for the readings that may belong to the danger in some places.
func (o *dangerMonitor) near(s int, r *danger.Rule, places ...api.KMRange) func(danger.Reading) bool {
	return func(h danger.Reading) bool { return !h.Placed || within(o.plan.KM(s, h.X), o.margin(r), places) }
}

func within(km, margin float64, places []api.KMRange) bool {
	return slices.ContainsFunc(places, func(p api.KMRange) bool { return p.From-margin <= km && km <= p.To+margin })
}

// coverHalf reports whether some places cover half of a subregion.
func (o *dangerMonitor) coverHalf(s int, places []api.KMRange) bool {
	return 2*len(slices.DeleteFunc(o.cellsOf(s), func(km float64) bool { return !within(km, 0, places) })) >= cellCount
}

// cellsOf returns the km of each position along a subregion.
func (o *dangerMonitor) cellsOf(s int) []float64 {
	cells := make([]float64, cellCount)
	for x := range cells {
		cells[x] = o.plan.KM(s, uint8(x))
	}
	return cells
}
