package danger_test

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/proto/roster"
)

// caseOf has some readings in subregion 1, oldest first, and the same in each neighbour.
func caseOf(plan *roster.Plan, readings []danger.Reading) danger.Case {
	after := func(t roster.Time) int {
		i, _ := slices.BinarySearchFunc(readings, t+1, func(h danger.Reading, t roster.Time) int { return int(h.Taken - t) })
		return i
	}
	return danger.Case{Plan: plan, Subregion: 1, Remind: 10 * time.Minute,
		Heard: func(_ int, from, to roster.Time) []danger.Reading { return readings[after(from):after(to)] }}
}

// anyReadings has a reading each second for half an hour, in changing weather: calm, wet in places, unheard, or only carried.
func anyReadings(random *rand.Rand) (readings []danger.Reading) {
	for len(readings) == 0 || readings[len(readings)-1].Taken < second(1800) {
		from := 1
		if len(readings) > 0 {
			from = int(readings[len(readings)-1].Taken/second(1)) + 1 + random.IntN(2)*random.IntN(240)
		}
		west, width, share, kPa, carried := random.IntN(256), 1<<random.IntN(9), random.Float64(), []float64{5, 85, 100, 160, 900}[random.IntN(5)], random.IntN(5) == 0
		for s := range 20 + random.IntN(400) {
			sensor := (from + s) % 30
			h := danger.Reading{Taken: second(from + s), Sensor: roster.SensorID(sensor), Value: exactly(50), X: uint8(sensor*8 + random.IntN(20)), Placed: !carried, Carried: carried}
			if int(h.X-uint8(west)) < width && random.Float64() < share {
				h.Value = exactly(kPa * (1 + random.Float64()/3))
			}
			readings = append(readings, h)
		}
	}
	return readings
}

func TestRecordingWhatIsUncoveredLeavesNothing(t *testing.T) {
	plan := planOf(t, 60)
	var rules []*danger.Rule
	for _, threshold := range []api.Threshold{
		{Above: new(80.0), Count: 20, Share: 0.2, Level: api.LevelAction}, {Above: new(80.0), Count: 6, Share: 0.25, Within: 50},
		{Above: new(80.0), Count: 4, Share: 0.15, Over: api.Duration(20 * time.Second)}, {Above: new(150.0), Over: api.Duration(time.Second)},
		{Above: new(90.0), Count: 5, Over: api.Duration(20 * time.Minute)}, {Below: new(10.0), Count: 2}, {Rise: new(5.0)},
	} {
		rules = append(rules, rule(t, threshold))
	}
	made := 0
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 2))
		c := caseOf(plan, anyReadings(random))
		c.Stood, c.Restored = []danger.Span{{From: second(random.IntN(3600)), To: roster.Never}}, second(random.IntN(3600))
		// The rules are tried in any order, on pieces of time in any order.
		const pieces, length = 6, 300
		trials := random.Perm(pieces * len(rules))
		uncovered := func(trial int) []danger.Ask {
			asks, _ := rules[trial/pieces].Uncovered(c, second(trial%pieces*length), second(trial%pieces*length+length))
			return asks
		}
		for _, trial := range trials {
			c.Asks = append(c.Asks, uncovered(trial)...)
		}
		made += len(c.Asks)
		random.Shuffle(len(c.Asks), func(i, j int) { c.Asks[i], c.Asks[j] = c.Asks[j], c.Asks[i] })
		for _, trial := range trials {
			if left := uncovered(trial); left != nil {
				t.Errorf("seed %d: this is left: %+v", seed, left)
			}
		}
		if slices.ContainsFunc(c.Asks, func(a danger.Ask) bool { return a.Why == "" || !a.Answers(&a) }) {
			t.Errorf("seed %d: an ask does not say why, or does not answer itself", seed)
		}
	}
	if made < 300 {
		t.Errorf("the stories make only %d asks", made)
	}
}

func TestALowPressureAsksAgainAsItFalls(t *testing.T) {
	var readings []danger.Reading
	for s := 1; s <= 540; s++ {
		readings = append(readings, danger.Reading{Taken: second(s), Value: exactly([]float64{19, 12, 4}[(s-1)/180]), Placed: true})
	}
	asks, _ := rule(t, api.Threshold{Below: new(20.0)}).Uncovered(caseOf(planOf(t, 60), readings), 0, second(540))
	if len(asks) != 2 || asks[1].Marks[0].Value != roster.ValueOf(4) {
		t.Errorf("%+v", asks)
	}
}

// One sensor at the edge of a flood is wet later than the others, and much later reads what they have shown.
func TestAFloodsEdgeIsHeldAgainstWhatTheFloodHasShown(t *testing.T) {
	var readings []danger.Reading
	for s := 1; s <= 500; s++ {
		h := danger.Reading{Taken: second(s), Sensor: roster.SensorID(s % 20), Value: exactly(110), X: uint8(s % 20 * 13), Placed: true}
		if h.Sensor < 3 && s < 100 {
			h.Value = exactly(50)
		} else if s == 400 {
			h.Value = exactly(125)
		}
		readings = append(readings, h)
	}
	if asks, _ := rule(t, api.Threshold{Above: new(80.0), Count: 60}).Uncovered(caseOf(planOf(t, 60), readings), 0, second(500)); len(asks) != 1 {
		t.Errorf("%+v", asks)
	}
}

// The second place has a few high readings when the first asks, too few for the alarm to name it.
func TestAPlaceThatWasOnlyStirringAsksOnceItMeetsTheRule(t *testing.T) {
	var readings []danger.Reading
	for s := 1; s <= 500; s++ {
		first := danger.Reading{Taken: second(s), Sensor: roster.SensorID(s % 10), Value: exactly(50), X: 40, Placed: true}
		other := first
		other.Sensor, other.X = first.Sensor+10, 200
		if s > 100 {
			first.Value = exactly(95)
		}
		if s > 300 || s%30 == 0 {
			other.Value = exactly(95)
		}
		readings = append(readings, first, other)
	}
	plan := planOf(t, 60)
	asks, _ := rule(t, api.Threshold{Above: new(80.0), Count: 9, Share: 0.25, Within: 50}).Uncovered(caseOf(plan, readings), 0, second(500))
	if len(asks) != 2 || !asks[1].KM.Contains(plan.KM(1, 200)) {
		t.Errorf("%+v", asks)
	}
}

func TestAnAskAboutGrowthShowsThePlaceThatItCovers(t *testing.T) {
	var readings []danger.Reading
	for s := 1; s <= 400; s++ {
		readings = append(readings, danger.Reading{Taken: second(s), Sensor: roster.SensorID(s % 10), Value: exactly(85), X: 40, Placed: true})
		if s%30 == 0 {
			readings = append(readings, danger.Reading{Taken: second(s), Sensor: 11, Value: exactly(float64(85 + s/300*70)), X: 200, Placed: true})
		}
	}
	plan := planOf(t, 60)
	asks, _ := rule(t, api.Threshold{Above: new(80.0), Count: 9, Share: 0.25, Within: 50}).Uncovered(caseOf(plan, readings), 0, second(400))
	if len(asks) != 2 || asks[1].Grown == 0 || !asks[1].KM.Contains(plan.KM(1, 200)) {
		t.Errorf("%+v", asks)
	}
}

func TestABoilThatReachesAHigherLimitIsNotSaidToFollowACalm(t *testing.T) {
	var readings []danger.Reading
	for s := 1; s <= 400; s++ {
		readings = append(readings, danger.Reading{Taken: second(s), Sensor: roster.SensorID(s % 10), Value: exactly(float64(100 + s/300*30)), X: 40, Placed: true})
	}
	c := caseOf(planOf(t, 60), readings)
	c.Asks, _ = rule(t, api.Threshold{Above: new(80.0), Count: 9}).Uncovered(c, 0, second(400))
	asks, _ := rule(t, api.Threshold{Above: new(120.0), Count: 9, Level: api.LevelAction}).Uncovered(c, 0, second(400))
	if len(asks) != 1 || !strings.Contains(asks[0].Why, "graver") {
		t.Errorf("%+v", asks)
	}
}

// Inside an outage, a rule with a short window is met and unmet by chance throughout a flood.
func TestAFloodWithNoPlacesAsksOnlyForARuleThatNeedsMoreOfIt(t *testing.T) {
	var readings []danger.Reading
	for s := 1; s <= 500; s++ {
		h := danger.Reading{Taken: second(s), Sensor: roster.SensorID(s % 30), Value: exactly(50), Carried: true}
		if s%4 == 0 || s > 400 && s%2 == 0 {
			h.Value = exactly(85)
		}
		readings = append(readings, h)
	}
	c := caseOf(planOf(t, 60), readings)
	c.Asks, _ = rule(t, api.Threshold{Above: new(80.0), Count: 20, Share: 0.2, Level: api.LevelAction}).Uncovered(c, 0, second(500))
	brief := api.Duration(20 * time.Second)
	for _, tc := range []struct {
		api.Threshold
		asks int
	}{
		{api.Threshold{Above: new(80.0), Count: 8, Share: 0.15, Over: brief}, 0},
		{api.Threshold{Above: new(80.0), Count: 8, Share: 0.4, Over: brief}, 1},
		{api.Threshold{Above: new(84.0), Count: 8, Share: 0.15, Over: brief}, 1},
		{api.Threshold{Above: new(80.0), Count: 8, Over: brief}, 1},
	} {
		if asks, _ := rule(t, tc.Threshold).Uncovered(c, 0, second(500)); len(asks) != tc.asks {
			t.Errorf("%v: %+v", tc.Threshold, asks)
		}
	}
}

func TestRulesThatDifferInAnyFieldAreNotTheSame(t *testing.T) {
	whole := func() api.Threshold {
		return api.Threshold{Kind: "pressure", Level: api.LevelAction, Above: new(1.0), Below: new(2.0), Rise: new(0.0), Share: 0.5, Count: 3, Over: 4, Within: 5}
	}
	higher := whole()
	if *higher.Above++; !danger.Same(whole(), whole()) || danger.Same(whole(), higher) {
		t.Error("limits are not compared by value")
	}
	for i := range reflect.TypeFor[api.Threshold]().NumField() {
		other := whole()
		if reflect.ValueOf(&other).Elem().Field(i).SetZero(); danger.Same(whole(), other) {
			t.Errorf("field %d makes no difference", i)
		}
	}
}

func BenchmarkSame(b *testing.B) {
	x, y := api.Threshold{Kind: "pressure", Above: new(80.0), Count: 9}, api.Threshold{Kind: "pressure", Above: new(80.0), Count: 9}
	for b.Loop() {
		danger.Same(x, y)
	}
}

// A flood is shown, and then goes on in the west half alone for a while. The east is calm meanwhile, or has no sensors.
func TestPartOfAFloodAsksAgainUnlessItWasOnlyBrieflyDeserted(t *testing.T) {
	for _, tc := range []struct {
		deserted    bool
		lasts, asks int
	}{{true, 240, 1}, {false, 240, 2}, {true, 360, 2}} {
		var readings []danger.Reading
		for i := 4; i <= 4*900; i++ {
			h := danger.Reading{Taken: second(i) / 4, Sensor: roster.SensorID(i % 64), Value: exactly(95), X: uint8(i % 64 * 4), Placed: true}
			away := h.X >= 128 && 200 < i/4 && i/4 <= 200+tc.lasts
			if away {
				h.Value = exactly(50)
			}
			if !away || !tc.deserted {
				readings = append(readings, h)
			}
		}
		c := caseOf(planOf(t, 200), readings)
		c.Remind = time.Hour
		asks, _ := rule(t, api.Threshold{Above: new(80.0), Count: 100, Share: 0.2}).Uncovered(c, 0, second(900))
		if len(asks) != tc.asks || len(asks) > 1 && (asks[1].Reminder || !strings.Contains(asks[1].Why, "at km")) {
			t.Errorf("%+v: %d asks, the last since: %s", tc, len(asks), asks[len(asks)-1].Why)
		}
	}
}

// The boil's sensors wander across the border for a while, and leave one high reading in each window.
// That is a calm of the subregion, unless seepage elsewhere in it keeps the rule half met.
func TestABoilOnABorderStaysOneSpellByTheReadingsAcrossIt(t *testing.T) {
	for _, tc := range []struct {
		across, elsewhere float64
		asks              int
	}{{95, 95, 1}, {50, 95, 2}, {95, 50, 2}, {50, 50, 2}} {
		var own, west []danger.Reading
		for s := 5; s <= 900; s += 5 {
			if s < 200 || s > 700 || s%120 == 0 {
				own = append(own, danger.Reading{Taken: second(s), Sensor: roster.SensorID(s % 30), Value: exactly(95), X: 2, Placed: true})
			}
			if s%30 == 0 {
				own = append(own, danger.Reading{Taken: second(s), Sensor: 31, Value: exactly(tc.elsewhere), X: 200, Placed: true})
			}
			west = append(west, danger.Reading{Taken: second(s), Sensor: 40, Value: exactly(tc.across), X: 254, Placed: true})
		}
		plan := planOf(t, 60)
		c, sides := caseOf(plan, nil), []danger.Case{caseOf(plan, west), caseOf(plan, own), caseOf(plan, nil)}
		c.Remind, c.Heard = time.Hour, func(side int, from, to roster.Time) []danger.Reading { return sides[side+1].Heard(0, from, to) }
		if asks, _ := rule(t, api.Threshold{Above: new(80.0), Count: 9}).Uncovered(c, 0, second(900)); len(asks) != tc.asks {
			t.Errorf("%+v: %+v", tc, asks)
		}
	}
}
