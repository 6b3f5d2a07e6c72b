package watch

import (
	"testing"

	"example.com/levee/api"
)

func TestOnlyAPlacedSensorAmongOthersThatGetThroughIsSurrounded(t *testing.T) {
	plan := newRig(t).Plan
	here, reach := 300.0, plan.Range
	for name, c := range map[string]struct {
		through      []float64
		placed, want bool
	}{
		"both sides are heard":       {[]float64{here - reach, here + reach}, true, true},
		"only its digest was heard":  {[]float64{here - reach, here + reach}, false, false},
		"it is beyond all the heard": {[]float64{here - reach, here - 1}, true, false},
		"it is between two breaks":   {[]float64{here - reach - 1, here + reach + 1}, true, false},
	} {
		if got := (&passages{through: c.through}).surrounds(plan, api.Sensor{X: here, Placed: c.placed}); got != c.want {
			t.Errorf("%s: surrounded is %t", name, got)
		}
	}
}
