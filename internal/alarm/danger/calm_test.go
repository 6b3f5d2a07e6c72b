package danger_test

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/proto/roster"
)

// A boil dies down for five minutes, to one high reading every so often, and returns: in full, or just enough to meet the rule.
func TestABoilAsksAgainAfterACalmWithStrayReadings(t *testing.T) {
	local := rule(t, api.Threshold{Above: new(80.0), Count: 9, Share: 0.25, Within: 50})
	for _, tc := range []struct {
		name        string
		every, then int
		// why is part of the second ask's, if there is to be one.
		why    string
		others []*danger.Rule
	}{
		{"under half of the count", 60, 1, "after a calm", nil},
		{"under half of the share", 10, 1, "after a calm", nil},
		{"under half, and barely back", 10, 4, "after a calm", nil},
		{"half met throughout", 6, 4, "", nil},
		{"half met, and then a boil", 6, 1, "far more", nil},
		{"another rule goes on", 10, 4, "", []*danger.Rule{rule(t, api.Threshold{Above: new(80.0), Count: 20})}},
		{"another rule goes on, and then a boil", 10, 1, "far more", []*danger.Rule{rule(t, api.Threshold{Above: new(80.0), Count: 20})}},
		{"one about low pressure goes on", 10, 1, "after a calm", []*danger.Rule{rule(t, api.Threshold{Below: new(60.0)})}},
	} {
		var readings []danger.Reading
		for s := 1; s <= 700; s++ {
			h := danger.Reading{Taken: second(s), Sensor: roster.SensorID(s % 30), Value: exactly(50), X: 100, Placed: true}
			if s <= 200 || s > 500 && s%tc.then == 0 || s <= 500 && s%tc.every == 0 {
				h.Value = exactly(85)
			}
			readings = append(readings, h)
		}
		c := caseOf(planOf(t, 60), readings)
		c.Rules, c.Remind = tc.others, time.Hour
		if asks, _ := local.Uncovered(c, 0, second(700)); len(asks) != 1+min(1, len(tc.why)) || !strings.Contains(asks[len(asks)-1].Why, tc.why) {
			t.Errorf("%s: %d asks, the last since: %s", tc.name, len(asks), asks[len(asks)-1].Why)
		}
	}
}

// lingering has 30 sensors that wander through water which comes and goes at the limit. Some of them are unheard.
func lingering(random *rand.Rand, seconds int) (readings []danger.Reading) {
	west, width := random.IntN(128), 16<<random.IntN(5)
	for s := 1; s <= seconds; {
		share, heard := []float64{0.01, 0.02, 0.04, 0.15, 0.3}[random.IntN(5)]*256/float64(width), 12+random.IntN(19)
		for until := s + 30 + random.IntN(300); s < until; s++ {
			h := danger.Reading{Taken: second(s), Sensor: roster.SensorID(s * 7 % 30), Value: exactly(50), X: uint8(random.IntN(256)), Placed: true}
			if int(h.X-uint8(west)) < width && random.Float64() < share {
				h.Value = exactly(85)
			}
			if int(h.Sensor) < heard {
				readings = append(readings, h)
			}
		}
	}
	return readings
}

// This owes nothing to strips or spells: once no rule as grave has had half its count for 40 s, a rule that is met has been asked about since.
func TestRandomStoriesOfLingeringWaterAskAfterEachCalm(t *testing.T) {
	const seconds, calmLasts = 1800, 40
	rules := []*danger.Rule{
		rule(t, api.Threshold{Above: new(80.0), Count: 12, Share: 0.2, Level: api.LevelAction}),
		rule(t, api.Threshold{Above: new(80.0), Count: 12, Share: 0.05}),
		rule(t, api.Threshold{Above: new(80.0), Count: 7, Share: 0.15, Over: api.Duration(20 * time.Second)}),
		rule(t, api.Threshold{Above: new(80.0), Count: 9, Share: 0.25, Within: 50}),
	}
	returns := 0
	for seed := range uint64(50) {
		c := caseOf(planOf(t, 60), lingering(rand.New(rand.NewPCG(seed, 3)), seconds))
		c.Rules, c.Remind = rules, time.Hour
		stirred, calm := make([]int, len(rules)), make([]int, len(rules))
		for s := 1; s <= seconds; s++ {
			window := func(r *danger.Rule) []danger.Reading { return c.Heard(0, second(s).Add(-r.Window()), second(s)) }
			for _, r := range rules {
				high := 0
				for _, h := range window(r) {
					if h.Value == exactly(85) {
						high++
					}
				}
				for i, other := range rules {
					if 2*high >= r.Count && (r.Level == other.Level || r.Level == api.LevelAction) {
						stirred[i] = s
					}
				}
			}
			for i, r := range rules {
				if s-stirred[i] > calmLasts {
					calm[i] = s
				}
				if s%5 != 0 || !r.Met(window(r)) {
					continue
				}
				asks, _ := r.Uncovered(c, second(s)-1, second(s))
				if c.Asks = append(c.Asks, asks...); c.Asks[len(c.Asks)-1].At < second(calm[i]) {
					t.Errorf("seed %d: calm at %d s, %v is met at %d s, and nobody is asked", seed, calm[i], r.Threshold, s)
				}
				if second(calm[i]) > c.Asks[0].At {
					returns++
				}
				calm[i] = 0
			}
		}
	}
	if returns < 100 {
		t.Errorf("the stories have only %d returns", returns)
	}
}
