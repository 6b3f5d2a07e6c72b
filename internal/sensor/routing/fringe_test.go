package routing

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// listener is a sensor that stands at the levee's start, and whose frames go nowhere.
type listener struct {
	Owner
	transceiver.Port
}

func (listener) Locate(roster.Time) transceiver.Fix { return transceiver.Fix{} }
func (listener) Transmit(transceiver.Frame)         {}

// listen has a router hear 20 minutes of beacons from 40 neighbours, spread evenly over its range.
func listen(t *testing.T, heard func(away float64) float64, says func(roster.SensorID) uint8) *Router {
	plan, random := testPlan(t, 2), rand.New(rand.NewPCG(1, 1))
	r := NewRouter(plan, 0, listener{}, listener{}, random)
	r.Hello(plan.Start)
	r.Broadcast(plan.Start, Beacon{})
	for period := range roster.Period(40) {
		for id := roster.SensorID(1); id <= 40; id++ {
			if away := float64(id) / 41; random.Float64() < heard(away) {
				b := Beacon{Fix: transceiver.Fix{X: away * plan.Range}, Fringe: says(id)}
				r.Learn(plan.TimeOf(roster.Slot{Sensor: id, Period: period}), transceiver.OfSensor(id), &b)
			}
		}
	}
	return r
}

func TestASensorMeasuresTheFringeWhateverTheWeather(t *testing.T) {
	for _, c := range []struct{ loss, fringe float64 }{{0, 0}, {0.3, 0}, {0, 0.5}, {0.3, 0.5}, {0.1, 1}} {
		r := listen(t, func(away float64) float64 { return (1 - c.loss) * (1 - c.fringe*max(0, 2*away-1)) }, func(roster.SensorID) uint8 { return 0 })
		if got := (float64(r.fringe.measure()) - 1) / 254; math.Abs(got-c.fringe) > 0.15 || got < 0 {
			t.Errorf("%+v: measured %.2f", c, got)
		}
	}
}

func TestReachFollowsMostNeighbours(t *testing.T) {
	const none, half, all = 1, 128, 255
	for _, c := range []struct {
		honest, lie uint8
		reach       float64
	}{{none, all, 50}, {half, none, 33.5}, {half, all, 33.5}, {all, all, 29.25}} {
		r := listen(t, func(float64) float64 { return 1 }, func(id roster.SensorID) uint8 {
			if id%4 == 0 {
				return c.lie
			}
			return c.honest
		})
		// A liar gains nothing by repeating itself, even at the time of its reading.
		due := r.plan.TimeOf(roster.Slot{Sensor: 4, Period: 40})
		for i := range time.Duration(100) {
			r.Learn(due.Add(i*50*time.Millisecond), 4, &Beacon{Fringe: c.lie})
		}
		if got := r.reach(); math.Abs(got-c.reach) > 1.5 {
			t.Errorf("%+v: reach is %.1f m", c, got)
		}
	}
}
