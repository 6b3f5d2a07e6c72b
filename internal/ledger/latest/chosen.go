package latest

import (
	"cmp"
	"slices"

	"example.com/levee/internal/proto/roster"
)

// In an outage only alarming readings get out. Calm ground gives one now and then, so after an hour most of its sensors'
// last words are alarming. A mean of those would rank it with a flood. So such a reading stands for its ground only while it
// is new, or if its sensor had been alarming for some time, or if its neighbours were alarming at the same time.

// neighboursAsked is how many sensors on each side can bear a reading out. Half of them must.
const neighboursAsked = 2

// bearOut clears Brief where the neighbours' last words are of the same time, and were Chosen too.
func bearOut(all []Reading) {
	if !slices.ContainsFunc(all, func(r Reading) bool { return r.Brief }) {
		return
	}
	slices.SortFunc(all, func(a, b Reading) int {
		return cmp.Or(cmp.Compare(a.Subregion, b.Subregion), cmp.Compare(a.cell(), b.cell()), cmp.Compare(a.Sensor, b.Sensor))
	})
	for i := range all {
		r, agreeing := &all[i], 0
		for _, o := range all[max(0, i-neighboursAsked):min(len(all), i+neighboursAsked+1)] {
			if o.Sensor != r.Sensor && o.Chosen && max(o.Heard-r.Heard, r.Heard-o.Heard) <= 1 {
				agreeing++
			}
		}
		r.Brief = r.Brief && agreeing < neighboursAsked
	}
}

// level returns what a sensor adds to its place's mean, if anything.
func (r *Reading) level(scale *roster.Scale) (_ roster.Value, known bool) {
	if r.Brief && r.State == Silent {
		return r.Value, r.Witnessed && r.Delivered != None
	}
	values, known := r.values(scale)
	return middle(values), known
}

// samePlace is how many metres a sensor can have walked, and still measure the same ground.
const samePlace = 15

// levelAtPosition returns what the sensor measured where it last gave its position. A band has no position of its own.
func (r *Reading) levelAtPosition(plan *roster.Plan, scale *roster.Scale) (_ roster.Value, known bool) {
	if r.walked(plan) > samePlace {
		return r.Value, r.Delivered != None
	}
	return r.level(scale)
}

// walked returns how many metres from its last position the newest reading can have been taken.
func (r *Reading) walked(plan *roster.Plan) float64 {
	if !r.Witnessed {
		return 0
	}
	return plan.TopSpeed * plan.Period.Seconds() * float64(r.Heard-r.Delivered)
}
