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

// carried returns so many readings of the band above some kPa, spread over the time from one second to another, of 200 a minute.
func carried(n int, kPa float64, from, to time.Duration) (readings []danger.Reading) {
	for i := range n {
		readings = append(readings, danger.Reading{Taken: roster.Time((from + (to-from)*time.Duration(i+1)/time.Duration(n)) * time.Second),
			Value: roster.Range{Min: roster.ValueOf(kPa) + 1, Max: roster.ValueOf(kPa + 5)}, Carried: true, Among: int32(int(to-from)*200/60/n - 1)})
	}
	return readings
}

func TestALengthIsJudgedByCarriedReadings(t *testing.T) {
	at := func(readings []danger.Reading, place func(i int) int) []danger.Reading {
		for i := range readings {
			readings[i].X, readings[i].Placed = uint8(place(i)), true
		}
		return readings
	}
	for name, tc := range map[string]struct {
		above    float64
		readings []danger.Reading
		says     string
	}{
		"no places, and as many as chance gives": {80, carried(12, 80, 0, 120), ""},
		"no places, and more":                    {80, carried(20, 80, 0, 120), "may lie within 50 m"},
		"a limit that chance seldom passes":      {110, carried(10, 110, 0, 120), "may lie within 50 m"},
		"places together":                        {80, at(carried(12, 80, 0, 120), func(i int) int { return 100 + i }), "At least 12 of about"},
		"places apart":                           {80, at(carried(25, 80, 0, 120), func(i int) int { return 10 * i }), ""},
	} {
		r := rule(t, api.Threshold{Above: &tc.above, Count: 9, Share: 0.25, Within: 50})
		if met := r.Met(tc.readings); met != (tc.says != "") || met && !strings.Contains(r.Explain(0, tc.readings), tc.says) {
			t.Errorf("%s: met is %v. %s", name, met, r.Explain(0, tc.readings))
		}
	}
}

func TestARiseIsJudgedByTheHighestCarriedReadings(t *testing.T) {
	r := rule(t, api.Threshold{Rise: new(5.0)})
	for name, tc := range map[string]struct {
		readings []danger.Reading
		met      bool
	}{
		"calm":                            {carried(4, 85, 0, 120), false},
		"a flood begins":                  {carried(60, 90, 60, 120), true},
		"it is steady":                    {carried(120, 90, 0, 120), false},
		"its newest are still on the way": {carried(70, 90, 0, 70), false},
		"it deepens":                      {append(carried(60, 90, 0, 60), carried(60, 100, 60, 120)...), true},
		"it deepens slowly":               {append(carried(60, 90, 0, 60), append(carried(50, 90, 60, 120), carried(10, 95, 60, 120)...)...), false},
	} {
		if met := r.MayRise(tc.readings, roster.Time(2*time.Minute)); met != tc.met || met && !strings.Contains(r.Explain(0, tc.readings), "the mean is not known") {
			t.Errorf("%s: met is %v", name, met)
		}
	}
}

func TestAThinWindowDoesNotRiseByChance(t *testing.T) {
	r, random := rule(t, api.Threshold{Rise: new(5.0)}), rand.New(rand.NewPCG(1, 1))
	met := func(rise float64) (times int) {
		for range 100 {
			readings := window(40)
			for i := range readings {
				readings[i].Value = exactly(57 + 10*random.NormFloat64() + rise*float64(i)/20)
			}
			if r.Met(readings) {
				times++
			}
		}
		return times
	}
	if calm, flood := met(0), met(25); calm > 0 || flood < 100 {
		t.Errorf("of 100 windows, %d calm ones meet it, and %d in a flood", calm, flood)
	}
}

// Most sensors are dead, so the carried reading is among many that nobody has heard.
func TestACarriedReadingNeverUndoesWhatTheLoggedOnesMeet(t *testing.T) {
	one := carried(1, 80, 0, 120)
	whole := rule(t, api.Threshold{Above: new(80.0), Count: 4, Share: 0.5})
	flood := append(at(90, 10, 20, 30, 40), one...)
	if says := whole.Explain(0, flood); !whole.Met(flood) || !strings.Contains(says, "4 of 4 ") {
		t.Errorf("met is %v. %s", whole.Met(flood), says)
	}
	local := rule(t, api.Threshold{Above: new(80.0), Count: 4, Share: 0.5, Within: 50})
	for name, sides := range map[string][2][]danger.Reading{
		"here":      {append(at(90, 250, 255), one...), at(90, 0, 5)},
		"next door": {at(90, 250, 255), append(at(90, 0, 5), one...)},
	} {
		if !local.MetWith(sides[0], func(int) []danger.Reading { return sides[1] }) {
			t.Errorf("one that was carried %s undoes a boil on the border", name)
		}
	}
}

// A tenth of the readings are high, and the detour has brought those first.
func TestWhatIsLoggedOfAnOutageMeetsNoShareByItself(t *testing.T) {
	half := rule(t, api.Threshold{Above: new(80.0), Count: 4, Share: 0.5})
	if half.Met(append(at(90, 10, 20, 30, 40), carried(4, 80, 0, 120)...)) {
		t.Error("it is met")
	}
}

func TestALengthAcrossABorderIsJudgedByCarriedReadings(t *testing.T) {
	for name, tc := range map[string]struct {
		above     float64
		own, east []danger.Reading
		met       bool
	}{
		"the larger side":            {120, carried(15, 120, 0, 120), carried(11, 120, 0, 120), true},
		"the smaller side":           {120, carried(11, 120, 0, 120), carried(15, 120, 0, 120), false},
		"too few together":           {120, carried(9, 120, 0, 120), carried(6, 120, 0, 120), false},
		"as many as chance gives":    {80, carried(10, 80, 0, 120), carried(9, 80, 0, 120), false},
		"the others are logged":      {120, carried(12, 120, 0, 120), at(130, 0, 1, 2, 3, 4), true},
		"the others are logged afar": {120, carried(12, 120, 0, 120), at(130, 200, 201, 202, 203, 204), false},
	} {
		r := rule(t, api.Threshold{Above: &tc.above, Count: 16, Within: 50})
		if met := r.MetWith(tc.own, func(side int) []danger.Reading { return map[int][]danger.Reading{+1: tc.east}[side] }); met != tc.met {
			t.Errorf("%s: met is %v", name, met)
		}
	}
}
