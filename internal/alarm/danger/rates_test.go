package danger_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/proto/roster"
)

// seeping has 16 minutes of 100 sensors in 500 m, of whose readings 15% are high. A boil of 30 m gains
// 35 kPa a minute for two minutes, from so many seconds before the end.
func seeping(random *rand.Rand, boilAge int) (readings []danger.Reading) {
	const end = 960
	for i := range end * 100 / 30 {
		s, x, kPa := i*30/100, random.IntN(256), 50+13*random.NormFloat64()
		if random.Float64() < 0.15 {
			kPa = 80 + 8*random.ExpFloat64()
		}
		if 110 <= x && x < 125 {
			kPa += 35 * float64(min(120, max(0, s-(end-boilAge)))) / 60
		}
		readings = append(readings, danger.Reading{Taken: second(s), Value: exactly(max(0, kPa)), X: uint8(x), Placed: true})
	}
	return readings
}

func TestABoilInASeepageIsNotCalledSteady(t *testing.T) {
	plan, r := planOf(t, 200), rule(t, api.Threshold{Above: new(80.0)})
	directions := func(boilAge int) map[api.Direction]int {
		got := map[api.Direction]int{}
		for seed := range uint64(200) {
			readings := seeping(rand.New(rand.NewPCG(seed, 1)), boilAge)
			got[r.RateAt(plan, 2, readings, api.KMRange{From: plan.KM(2, 0), To: plan.KM(2, 255)}).Direction]++
		}
		return got
	}
	if got := directions(120); got[api.Steady] > 10 || got[api.Rising] < 60 {
		t.Errorf("at its crest: %v", got)
	}
	if got := directions(0); got[api.Steady] < 160 || got[api.Rising] > 1 {
		t.Errorf("with no boil: %v", got)
	}
}

func TestBandsOfSensorsThatHaveWalkedOutOfABoilAreNoFall(t *testing.T) {
	plan, r := planOf(t, 200), rule(t, api.Threshold{Above: new(80.0)})
	direction := func(later roster.Range) api.Direction {
		random := rand.New(rand.NewPCG(1, 1))
		var readings []danger.Reading
		for i := range 512 {
			h := danger.Reading{Taken: second(i * 30 / 16), Sensor: roster.SensorID(i % 16), Value: exactly(120 + 13*random.NormFloat64()), X: uint8(100 + 2*(i%16)), Placed: true}
			if i >= 480 && i%4 > 0 {
				h.Value = later
			}
			readings = append(readings, h)
		}
		return r.RateAt(plan, 2, readings, api.KMRange{From: plan.KM(2, 100), To: plan.KM(2, 130)}).Direction
	}
	if banded, arrived := direction(roster.Range{Min: 451, Max: 500}), direction(exactly(48)); banded == api.Falling || arrived != api.Falling {
		t.Errorf("by calm bands it is %s, and by calm readings %s", banded, arrived)
	}
}

func TestSensorsThatDrownAreNoFall(t *testing.T) {
	plan, r := planOf(t, 200), rule(t, api.Threshold{Above: new(80.0)})
	rise := rule(t, api.Threshold{Rise: new(5.0)})
	for perMinute, want := range map[float64]api.Direction{0: api.Steady, 8: api.Rising} {
		got, met := map[api.Direction]int{}, 0
		for seed := range uint64(100) {
			random := rand.New(rand.NewPCG(seed, 1))
			var readings []danger.Reading
			for i := range 3200 {
				s, sensor := i*30/100, i*37%100
				kPa := 50 + perMinute*float64(max(0, s-720))/60 + 13*random.NormFloat64()
				if sensor < 30 {
					kPa += 45
				}
				if sensor >= 30 || s < 870 {
					readings = append(readings, danger.Reading{Taken: second(s), Sensor: roster.SensorID(sensor), Value: exactly(max(0, kPa)), X: uint8(sensor * 256 / 100), Placed: true})
				}
			}
			got[r.RateAt(plan, 2, readings, api.KMRange{From: plan.KM(2, 0), To: plan.KM(2, 255)}).Direction]++
			if rise.Met(slices.DeleteFunc(readings, func(h danger.Reading) bool { return h.Taken < second(960).Add(-rise.Window()) })) {
				met++
			}
		}
		if t.Log(got, met); got[api.Falling] > 0 || got[want] < 80 || want == api.Steady && met > 0 || want == api.Rising && met < 80 {
			t.Errorf("at %v a minute: %v, and a rise rule is met %d times", perMinute, got, met)
		}
	}
}
