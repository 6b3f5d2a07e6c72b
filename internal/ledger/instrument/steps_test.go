package instrument

import (
	"testing"

	"example.com/levee/api"
)

func TestAStepSuitsTheUnitAndTheLimit(t *testing.T) {
	for _, c := range []struct {
		unit         string
		limit, value float64
		want         int
	}{
		{"m", 4.5, 4.74, 0}, {"m", 4.5, 4.75, 1}, {"m", 4.5, 5.03, 2}, {"m", 4.5, 6.5, 6},
		// The datum changes nothing.
		{"m NAP", 0, 0.3, 1}, {"M", -0.4, -0.1, 1}, {"masl", 412, 412.3, 1}, {"ft", 480, 481, 1}, {"cm", 41200, 41230, 1},
		{"mm", 5, 5.6, 1}, {"kPa", 80, 87, 0}, {"kPa", 80, 88, 1}, {"kPa", -50, -44, 1}, {"°C", 0, 1.5, 1},
		{"m3/s", 10, 9000, 71}, {"kPa", 1e-300, 1e100, HighestStep},
	} {
		above := api.Instrument{Unit: c.unit, Above: &c.limit}
		if got := ExcessOf(&above, c.value); got != (Excess{Step: c.want}) {
			t.Errorf("%v %s is %+v beyond %v, and should be at step %d", c.value, c.unit, got, c.limit, c.want)
		}
		below := api.Instrument{Unit: c.unit, Above: new(1e6), Below: new(-c.limit)}
		if got := ExcessOf(&below, -c.value); got != (Excess{Below: true, Step: c.want}) {
			t.Errorf("%v %s is %+v beyond %v, and should be at step %d", -c.value, c.unit, got, -c.limit, c.want)
		}
	}
}
