package latest

import (
	"math"

	"example.com/levee/internal/proto/roster"
)

// A band has no position, and sensors walk. The invariant: a place's figures have only what is known to have been
// measured in that place. A band counts there only if its sensor cannot have left. The others are in unlocated.go.

// samePlace is how many metres a sensor can have walked, and still measure the same ground.
const samePlace = 15

// walked returns how many metres from its last position the newest reading can have been taken.
func (r *Reading) walked(plan *roster.Plan) float64 {
	switch {
	case !r.Witnessed:
		return 0
	case r.Delivered == None:
		return math.Inf(1)
	}
	return plan.TopSpeed * plan.Period.Seconds() * float64(r.Heard-r.Delivered)
}

// located reports whether the newest reading was taken at the sensor's last position.
func (r *Reading) located(plan *roster.Plan) bool { return r.walked(plan) <= samePlace }

// speaksFor reports whether the newest reading is a sample of a place, which is the one nearest to the sensor's last position.
// One that is known only because it is alarming is a sample just while it is new, and of the very ground where it was taken.
// Calm ground gives such a reading now and then, so an hour into an outage most of its sensors' last words are alarming.
func (r *Reading) speaksFor(p *Place, plan *roster.Plan) bool {
	if r.Chosen {
		return r.State == Reporting && r.located(plan)
	}
	// A band does name its subregion.
	x, reach := float64(r.cell()), r.walked(plan)*Cells/plan.Length
	return r.located(plan) || float64(p.First) <= max(0, x-reach) && min(Cells-1, x+reach) <= float64(p.Last)
}

// earlierValue returns the value that was delivered before a band, if that was measured in the band's subregion.
func (r *Reading) earlierValue() (_ roster.Value, known bool) {
	return r.Value, r.Witnessed && r.Delivered != None && r.PlacedIn == r.Subregion
}

// cell returns the part of its Subregion that is nearest to its last position.
func (r *Reading) cell() uint8 {
	switch {
	case !r.Placed:
		return Cells / 2
	case r.PlacedIn < r.Subregion:
		return 0
	case r.PlacedIn > r.Subregion:
		return Cells - 1
	}
	return r.X
}

func (r *Reading) taken(plan *roster.Plan, p roster.Period) roster.Time {
	return plan.TimeOf(roster.Slot{Sensor: r.Sensor, Period: p})
}
