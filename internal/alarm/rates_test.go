package alarm

import (
	"strings"
	"testing"

	"example.com/levee/api"
)

func TestAnAlarmDatesItsRatesAndGivesThatOfItsWorstPlace(t *testing.T) {
	rated := func(second, s int, direction api.Direction, perMinute float64) PlacedEvent {
		e := met(second, s, "high", api.LevelWarning, 100)
		e.Measure.Rate = &api.LocalRate{Subregion: s, KM: api.KMRange{From: float64(s) / 2, To: float64(s)/2 + 0.1},
			Rate: api.Rate{Direction: direction, PerMinute: perMinute, Margin: 4, To: api.Time(1000 * second)}}
		return PlacedEvent{s, e}
	}
	lucky := rated(3, 4, api.Rising, 40) // of a few readings
	lucky.Event.Measure.Rate.Margin = 38
	a := Incident(Replay([]PlacedEvent{
		rated(1, 3, api.Rising, 30), rated(2, 4, api.Rising, 20), lucky, rated(8, 4, api.Rising, 9), rated(9, 3, api.Steady, 3), rated(9, 5, api.Falling, -12),
	})).Alarm()
	if a.Rate.Subregion != 4 || a.Rate.PerMinute != 9 || a.Fastest.Subregion != 3 || a.Rise != 30 {
		t.Errorf("it is %+v, and was %+v", a.Rate, a.Fastest)
	}
	for _, want := range []string{
		"The readings at km 2-2.1 were rising by 9.0 ± 4.0 kPa a minute from 1970-01-01 00:00:00 to 00:00:08 UTC.",
		"At their fastest, those at km 1.5-1.6 were rising by 30.0 ± 4.0 kPa a minute from 1970-01-01 00:00:00 to 00:00:01 UTC.",
	} {
		if !strings.Contains(a.Detail, want) {
			t.Errorf("no %q in %q", want, a.Detail)
		}
	}
	if a := Incident(Replay([]PlacedEvent{rated(1, 3, api.Steady, 3.5)})).Alarm(); a.Rise != 0 || a.Fastest != nil || !strings.Contains(a.Detail, "steady to within 7.5 kPa") {
		t.Errorf("of noise: %+v", a)
	}
}
