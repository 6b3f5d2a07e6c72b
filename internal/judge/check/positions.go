package check

import (
	"math"
	"slices"

	"example.com/levee/api"
)

// kmError is how far a report's position may be from the truth: half of one of a
// subregion's 256 cells, and a metre for rounding.
func (h *history) kmError() float64 {
	if h.options.Length == 0 {
		return math.Inf(1)
	}
	return (h.options.Length/512 + 1) / 1000
}

// placed reports whether a reading's report must give its true position. A captured sensor may say any.
func (r *reading) placed() bool { return r.km != 0 && r.sensor.captured == 0 }

func (a *asked) filtered() bool { return len(a.query.Sensors) > 0 || a.query.KM != nil }

func (a *asked) wantsSensor(id int) bool {
	return len(a.query.Sensors) == 0 || a.query.Sensors.Contains(id)
}

// rowKM checks a row's km against the filter, and against the reading that it shows.
func (j *judge) rowKM(p *part, row *api.Reading, r *reading) {
	if km := p.query.KM; km != nil && !km.Contains(row.KM) {
		j.broke(rowsBelong, p, "row %+v is outside km %v", *row, km)
	}
	if r.placed() && math.Abs(row.KM-r.km) > j.history.kmError() {
		j.broke(positionsAreTrue, p, "row %+v was taken at km %.4f", *row, r.km)
	}
}

// entryKM checks a gap or pending entry against the filter, and that its km
// is one at which its sensor has taken a reading by then.
func (j *judge) entryKM(p *part, sensor int, t api.Time, km *float64) {
	h := j.history
	if !p.wantsSensor(sensor) {
		j.broke(gapsBelong, p, "it lists sensor %d, which was not asked for", sensor)
	}
	if km != nil && p.own && h.bygone.Past != nil && t <= h.bygone.end && p.Label != api.Unavailable {
		j.pastKM(p, sensor, t, *km)
	}
	if km == nil || !h.covers(sensor) || h.forgotten >= h.first {
		return
	}
	if h.bygone.Past != nil && (t <= h.bygone.end || p.Label == api.Unavailable) {
		return // it may be from before the readings that were entered
	}
	s := h.sensor(sensor)
	for _, r := range slices.Backward(s.slots[:len(s.slots)-len(s.from(t+1))]) {
		if !r.placed() || math.Abs(*km-r.km) <= h.kmError() {
			return
		}
	}
	j.broke(positionsAreTrue, p, "sensor %d had taken no reading at km %v by %v", sensor, *km, t)
}

// leftOut returns the subregions that a filtered answer has parts for, and
// checks that the others hold no reading that it should have.
func (j *judge) leftOut(a *asked, asked []int) (answered []int) {
	for _, s := range asked {
		if slices.ContainsFunc(a.answer.Subregions, func(p api.Part) bool { return p.Subregion == s }) {
			answered = append(answered, s)
			continue
		}
		if s >= len(j.history.subregions) {
			continue
		}
		if wanted := j.wanted(&part{asked: a, Part: &api.Part{Subregion: s}}); len(wanted) > 0 {
			j.breach(answersTheQuery, a.received, "subregion %d has no part, but has %v: %v", s, lazyText(wanted[0].describe), a)
		}
	}
	return answered
}
