package danger_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/proto/roster"
)

func planOf(t *testing.T, sensors int) *roster.Plan {
	c := roster.DefaultConfig(0, 6)
	c.Sensors, c.Stretches = slices.Repeat([]int{sensors}, 6), api.Stretches{{Name: "Pump house", Subregions: api.Span(2, 3)}}
	plan, err := roster.NewPlan(c)
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func rule(t *testing.T, threshold api.Threshold) *danger.Rule {
	book, err := danger.NewBook(planOf(t, 200), []api.Rule{{Threshold: threshold}})
	if err != nil {
		t.Fatal(err)
	}
	return book.In(0)[0]
}

// window has so many readings of 50 kPa, spread over two minutes and the
// subregion, of which the first have other values.
func window(all int, first ...roster.Range) []danger.Reading {
	readings := make([]danger.Reading, all)
	for i := range readings {
		readings[i] = danger.Reading{Taken: roster.Time(2 * time.Minute * time.Duration(i) / time.Duration(all)), Sensor: roster.SensorID(i),
			Value: exactly(50), X: uint8(256 * i / all), Placed: true}
		if i < len(first) {
			readings[i].Value = first[i]
		}
	}
	return readings
}

func exactly(kPa float64) roster.Range {
	return roster.Range{Min: roster.ValueOf(kPa), Max: roster.ValueOf(kPa)}
}

func times(n int, v roster.Range) []roster.Range { return slices.Repeat([]roster.Range{v}, n) }

func TestWhatMeetsARuleAndWhatEndsIt(t *testing.T) {
	r := rule(t, api.Threshold{Above: new(82.0), Share: 0.07, Count: 6})
	high, band, straddling := exactly(82.1), roster.Range{Min: 851, Max: 900}, roster.Range{Min: 801, Max: 850}
	for name, c := range map[string]struct {
		readings    []danger.Reading
		silent      int
		met, ceased bool
	}{
		"calm":                   {window(100), 0, false, true},
		"at the limit":           {window(100, times(50, exactly(82))...), 0, false, true},
		"the share exactly":      {window(100, times(7, high)...), 0, true, false},
		"one short":              {window(100, times(6, high)...), 0, false, false},
		"under half":             {window(100, times(3, high)...), 0, false, true},
		"the share, but too few": {window(10, times(5, high)...), 0, false, false},
		"known by their band":    {window(100, times(7, band)...), 0, true, false},
		"bands that may be":      {window(100, times(7, straddling)...), 0, false, false},
		"silence thins no share": {window(100, times(7, high)...), 300, true, false},
		"silence could meet it":  {window(100, times(3, high)...), 5, false, false},
		"silence could not":      {window(100, times(3, high)...), 4, false, true},
		"nothing but silence":    {nil, 400, false, false},
	} {
		if met, ceased := r.Met(c.readings), r.Ceased(c.readings, c.silent); met != c.met || ceased != c.ceased {
			t.Errorf("%s: met %v, ceased %v", name, met, ceased)
		}
	}
	low := rule(t, api.Threshold{Below: new(10.0)})
	if readings := window(9, exactly(10), exactly(9.9), exactly(3)); low.Met(readings[:1]) || low.Peak(planOf(t, 200), 0, readings).Value != 3 || !low.Met(readings[:2]) {
		t.Error("below is strict, and its peak is the lowest")
	}
}

// However readings go missing, a window that meets a rule never looks ceased.
func TestMissingReadingsNeverEndARule(t *testing.T) {
	random, met := rand.New(rand.NewPCG(1, 2)), 0
	scale := planOf(t, 200).Scales[roster.Pressure]
	for range 3000 {
		r := rule(t, api.Threshold{Above: new(float64(78 + random.IntN(6))), Share: random.Float64() * 0.3, Count: random.IntN(12), Within: float64(random.IntN(3) * 60)})
		truth := window(20 + random.IntN(200))
		for i := range truth {
			truth[i].Value = exactly(65 + 13*random.NormFloat64())
		}
		if !r.Met(truth) {
			continue
		}
		met++
		var known []danger.Reading
		for _, reading := range truth {
			// It is mostly the high ones that go.
			if reading.Value.Min < 780 && random.IntN(10) > 0 {
				known = append(known, reading)
			} else if random.IntN(2) == 0 {
				known = append(known, danger.Reading{Taken: reading.Taken, Value: scale.Range(scale.Band(reading.Value.Min))})
			}
		}
		if r.Ceased(known, len(truth)-len(known)) {
			t.Fatalf("%v has ceased with %d of %d known", r.Threshold, len(known), len(truth))
		}
	}
	if met < 500 {
		t.Errorf("only %d windows met their rule", met)
	}
}

func TestABoilIsFoundAmongStrays(t *testing.T) {
	plan, readings := planOf(t, 200), window(400)
	for i := range readings {
		if i%97 == 5 || 200 <= i && i < 212 {
			readings[i].Value = exactly(90 + float64(i%7))
		}
	}
	local, wide := rule(t, api.Threshold{Above: new(80.0), Share: 0.25, Count: 9, Within: 50}), rule(t, api.Threshold{Above: new(80.0), Share: 0.05})
	if !local.Met(readings) || wide.Met(readings) {
		t.Errorf("within 50 m: %v; the subregion: %v", local.Met(readings), wide.Met(readings))
	}
	if km := local.Where(plan, 4, readings); km.From < 2.245 || km.From > 2.252 || km.To < 2.262 || km.To > 2.27 {
		t.Errorf("at km %v", &km)
	}
}

func TestARise(t *testing.T) {
	r := rule(t, api.Threshold{Rise: new(5.0)})
	rising := func(perMinute float64) []danger.Reading {
		readings := window(400)
		for i := range readings {
			readings[i].Value = exactly(50 + perMinute*time.Duration(readings[i].Taken).Minutes() + float64(i%2*10))
		}
		return readings
	}
	switch {
	case !r.Met(rising(5.2)) || r.Met(rising(4.8)) || r.Met(rising(-9)):
		t.Error("the threshold is wrong")
	case r.Met(rising(50)[:60]):
		t.Error("18 s of readings are no trend over 2 minutes")
	case r.Ceased(rising(3), 0) || !r.Ceased(rising(2), 20) || r.Ceased(rising(0), 21) || r.Ceased(nil, 0):
		t.Error("it ends at half the rate, and only in clear sight")
	}
}

func TestALaterRuleOfOneNameTakesOverInItsStretch(t *testing.T) {
	book, err := danger.NewBook(planOf(t, 200), []api.Rule{
		{Name: "high", Threshold: api.Threshold{Above: new(80.0)}},
		{Name: "high", Subregions: "pump HOUSE,5", Threshold: api.Threshold{Above: new(95.0)}},
	})
	if err != nil {
		t.Fatal(err)
	}
	for s, want := range []float64{80, 80, 95, 95, 80, 95} {
		if rules := book.In(s); len(rules) != 1 || *rules[0].Above != want {
			t.Errorf("subregion %d: %+v", s, rules)
		}
	}
	if got := book.Rules()[1]; got.Subregions != "2-3,5" || got.Level != api.LevelWarning || got.String() != "1 or more of the pressure readings above 95 kPa over 2m" {
		t.Errorf("filled in: %+v", got)
	}
}

func TestTheDefaultCountsFollowTheRoster(t *testing.T) {
	for sensors, want := range map[int][]int{200: {20, 10, 9, 20, 9}, 20: {8, 5, 5, 8, 5}} {
		var counts []int
		for _, r := range danger.Defaults(planOf(t, sensors)) {
			counts = append(counts, r.Count)
		}
		if !slices.Equal(counts, want) {
			t.Errorf("%d sensors: %v", sensors, counts)
		}
	}
}

func TestBadRulesAreRefusedWithTheCause(t *testing.T) {
	above := api.Threshold{Above: new(80.0)}
	for cause, r := range map[string]api.Rule{
		"one of above, below and rise":    {},
		"no stretch or district is named": {Subregions: "Weir", Threshold: above},
		"no subregion 6":                  {Subregions: "5-6", Threshold: above},
		"one line":                        {Name: "a\nb", Threshold: above},
		"unknown level":                   {Threshold: api.Threshold{Above: new(80.0), Level: "red"}},
		"unknown kind":                    {Threshold: api.Threshold{Above: new(80.0), Kind: "wind"}},
		"share 5":                         {Threshold: api.Threshold{Above: new(80.0), Share: 5}},
		"over 2h":                         {Threshold: api.Threshold{Above: new(80.0), Over: api.Duration(2 * time.Hour)}},
		"negative":                        {Threshold: api.Threshold{Above: new(80.0), Count: -1}},
		"tenths":                          {Threshold: api.Threshold{Above: new(80.05)}},
		"no share or within":              {Threshold: api.Threshold{Rise: new(5.0), Within: 30}},
		"rise -1":                         {Threshold: api.Threshold{Rise: new(-1.0)}},
	} {
		if _, err := danger.NewBook(planOf(t, 200), []api.Rule{r}); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("want %q, got %v", cause, err)
		}
	}
}
