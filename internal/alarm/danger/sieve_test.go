package danger_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/proto/roster"
)

// The rules are drawn so that chance meets them now and then, also across a border, by carried bands, and among sensors that drown.
func TestNoWindowThatMeetsARuleIsSievedOut(t *testing.T) {
	met, spared := 0, 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		r := rule(t, api.Threshold{Above: new(80.0), Count: 2 + random.IntN(9), Share: 0.1 * float64(random.IntN(2)),
			Over: api.Duration(time.Duration(10+random.IntN(100)) * time.Second), Within: float64(50 * random.IntN(4))})
		rises := seed%3 == 0
		if rises {
			r = rule(t, api.Threshold{Rise: new(0.5 + 3*random.Float64()), Over: r.Over})
		}
		draw := func() (readings []danger.Reading) {
			share, drowned := 0.1*random.Float64(), second(100+random.IntN(600))
			for at := second(0); at < second(300); at += second(1) / 3 {
				if at > drowned && random.IntN(2) == 0 {
					continue
				}
				h := danger.Reading{Taken: at, Sensor: roster.SensorID(at / (second(1) / 3) % 90), Value: exactly(50), X: uint8(random.NormFloat64() * 50), Placed: true}
				if random.Float64() < share {
					h.Value, h.Carried = exactly(90), !rises && random.IntN(20) == 0
					h.Placed = !h.Carried
				}
				readings = append(readings, h)
			}
			return readings
		}
		sides := [3][]danger.Reading{draw(), draw(), draw()}
		ends := danger.Span{From: second(120), To: second(300)}
		may := r.MayBeMetIn(ends, r.BeyondLimit(sides[1]))
		for end := ends.From + second(1); end <= ends.To; end += second(1) {
			window := func(side int) []danger.Reading {
				return slices.DeleteFunc(slices.Clone(sides[1+side]), func(h danger.Reading) bool { return h.Taken > end || h.Taken <= end-roster.Time(r.Over) })
			}
			switch isMet, sieved := r.MetWith(window(0), window), !slices.ContainsFunc(may, func(s danger.Span) bool { return s.From < end && end <= s.To }); {
			case isMet && sieved:
				t.Fatalf("seed %d: %v is met at %v, outside %v", seed, r.Threshold, end, may)
			case isMet:
				met++
			case sieved:
				spared++
			}
		}
	}
	if met < 5000 || spared < 5000 {
		t.Errorf("%d windows met a rule, and %d were spared", met, spared)
	}
}
