package danger_test

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/proto/roster"
)

// line has so many readings, evenly over a time, that gain so much a minute.
func line(count int, over time.Duration, perMinute float64) []danger.Reading {
	readings := make([]danger.Reading, count)
	for i := range readings {
		at := over * time.Duration(i) / time.Duration(count)
		readings[i] = danger.Reading{Taken: roster.Time(at), Value: exactly(50 + perMinute*at.Minutes()), Placed: true}
	}
	return readings
}

func TestThePeakIsTheFirstThatIsCertainlyFurthest(t *testing.T) {
	plan, high, low := planOf(t, 200), rule(t, api.Threshold{Above: new(80.0)}), rule(t, api.Threshold{Below: new(10.0)})
	readings := window(7, exactly(6), exactly(88), roster.Range{Min: 851, Max: 900}, exactly(88), roster.Range{Min: 1, Max: 50}, exactly(5))
	readings[4].Placed = false
	for r, want := range map[*danger.Rule]*api.Peak{
		high: {Kind: "pressure", Value: 88, Sensor: 1, Subregion: 3, Time: readings[1].Taken.Stamp(), KM: new(plan.KM(3, readings[1].X))},
		low:  {Kind: "pressure", Value: 5, Low: true, ByBand: true, Sensor: 4, Subregion: 3, Time: readings[4].Taken.Stamp()},
	} {
		if got := r.Peak(plan, 3, readings); !reflect.DeepEqual(got, want) || r.Peak(plan, 3, nil) != nil {
			t.Errorf("%v: %+v", r.Threshold, *got)
		}
	}
}

func TestATrendTakesEnoughReadingsOverEnoughTime(t *testing.T) {
	r := rule(t, api.Threshold{Rise: new(5.0)})
	for name, c := range map[string]struct {
		readings []danger.Reading
		met      bool
	}{
		"enough":      {line(20, 2*time.Minute, 10), true},
		"one too few": {line(19, 2*time.Minute, 10), false},
		"too brief":   {line(100, 30*time.Second, 60), false},
	} {
		if r.Met(c.readings) != c.met {
			t.Errorf("%s: met is %v", name, !c.met)
		}
	}
	few := rule(t, api.Threshold{Rise: new(5.0), Count: 1})
	if few.Met(line(2, 2*time.Minute, 10)) || !few.Met(line(3, 2*time.Minute, 10)) {
		t.Error("a line takes three readings")
	}
	if got := few.Explain(1, at(50, 1, 2, 3)); got != "Mean pressure in subregion 1 changed by +0.0 kPa a minute over 2m." {
		t.Errorf("of readings at one instant: %s", got)
	}
}

func TestABandCountsInATrendByItsMiddleOrItsOnlyEdge(t *testing.T) {
	r := rule(t, api.Threshold{Rise: new(5.0)})
	for kPa, band := range map[float64]roster.Range{92: {Min: 900, Max: 940}, 150: {Min: 1500, Max: roster.MaxValue}, 3: {Min: roster.MinValue, Max: 30}} {
		banded, exact := line(4, 2*time.Minute, 0), line(4, 2*time.Minute, 0)
		if banded[3].Value, exact[3].Value = band, exactly(kPa); r.Explain(0, banded) != r.Explain(0, exact) {
			t.Errorf("%v: %s", band, r.Explain(0, banded))
		}
	}
}

func TestWhereADangerIs(t *testing.T) {
	plan, above := planOf(t, 200), rule(t, api.Threshold{Above: new(80.0)})
	run := func(kPa float64, from, to int) (readings []danger.Reading) {
		for x := from; x <= to; x++ {
			readings = append(readings, at(kPa, x)...)
		}
		return readings
	}
	for name, c := range map[string]struct {
		rule     *danger.Rule
		readings []danger.Reading
		from, to uint8
	}{
		"nothing is beyond": {above, run(50, 10, 20), 0, 255},
		"a rise":            {rule(t, api.Threshold{Rise: new(5.0)}), run(50, 10, 20), 0, 255},
		"two strays":        {above, slices.Concat(run(50, 0, 50), at(90, 10, 40)), 10, 40},
		"all in one place":  {above, slices.Concat(run(50, 0, 99), run(90, 100, 120), run(50, 121, 255), at(90, 3)), 100, 120},
		"and nowhere else":  {above, slices.Concat(run(50, 0, 99), run(90, 100, 120), run(50, 121, 255)), 100, 120},
		"not the dry part":  {above, slices.Concat(run(90, 0, 49), run(50, 50, 150), run(90, 151, 255)), 151, 255},
		"only the placed":   {above, append(at(90, 10, 40), danger.Reading{Value: exactly(90), X: 200}), 10, 40},
	} {
		if got := c.rule.Where(plan, 2, c.readings); got != (api.KMRange{From: plan.KM(2, c.from), To: plan.KM(2, c.to)}) {
			t.Errorf("%s: at km %v", name, &got)
		}
	}
	if got := above.Explain(2, window(9, exactly(90))); got != "1 of 9 pressure readings in subregion 2 were above 80 kPa over 2m." {
		t.Error(got)
	}
}

func TestARiseAtAPlaceIsOfTheReadingsKnownToLieThere(t *testing.T) {
	plan, unplaced, elsewhere := planOf(t, 200), line(40, 2*time.Minute, -20), line(40, 2*time.Minute, -20)
	for i := range unplaced {
		unplaced[i].Placed, elsewhere[i].X = false, 100
	}
	here := api.KMRange{From: plan.KM(2, 0), To: plan.KM(2, 10)}
	r, readings := rule(t, api.Threshold{Above: new(80.0)}), slices.Concat(line(20, 2*time.Minute, 10), unplaced, elsewhere)
	there := api.KMRange{From: plan.KM(2, 90), To: plan.KM(2, 110)}
	if got := r.RateAt(plan, 2, readings, there, here); got.PerMinute != 10 || got.KM != here || got.Subregion != 2 {
		t.Errorf("the worst of two places is %+v", got)
	}
	if got := r.RateAt(plan, 2, line(100, 30*time.Second, 60), here); got != nil {
		t.Errorf("half a minute gives %+v", got)
	}
}

// Alarming readings are logged first after an outage, so those alone would show a steep rise.
func TestWhatIsLoggedOfAnOutageGivesNoRate(t *testing.T) {
	plan, r, readings := planOf(t, 200), rule(t, api.Threshold{Above: new(80.0)}), line(120, 2*time.Minute, 0)
	for i := 60; i < 120; i++ {
		readings[i].Value, readings[i].Carried = exactly(90), i%2 == 1
	}
	if got := r.RateAt(plan, 2, readings, api.KMRange{To: 100}); got != nil {
		t.Errorf("%+v", got)
	}
}

func TestARiseWithinTheNoiseSaysSo(t *testing.T) {
	r, readings := rule(t, api.Threshold{Rise: new(1.0)}), line(400, 2*time.Minute, 2)
	for i := 1; i < len(readings); i += 2 {
		readings[i].Value = exactly(readings[i].Value.Min.Float() + 25)
	}
	if got := r.Explain(1, readings); !r.Met(readings) || !strings.HasSuffix(got, "which chance could explain.") {
		t.Error(got)
	}
}

func TestABoilsRateShowsInsideALongDanger(t *testing.T) {
	plan, readings, boil := planOf(t, 200), line(400, 2*time.Minute, 0), line(30, 2*time.Minute, 35)
	for i := range readings {
		readings[i].X = uint8(20 + i*7%230)
	}
	all := api.KMRange{From: plan.KM(2, 0), To: plan.KM(2, 255)}
	if got := rule(t, api.Threshold{Above: new(80.0)}).RateAt(plan, 2, append(readings, boil...), all); got.PerMinute != 35 || got.KM.To > all.From+0.05 {
		t.Errorf("%+v", got)
	}
}
