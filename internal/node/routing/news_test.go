package routing

import (
	"slices"
	"testing"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

func TestOnlyNewsHasASeatWhereTrainsAreCrowdedAndTheSensorIsTired(t *testing.T) {
	bands := []roster.Band{18, 18, 17, 19, 19}
	for name, tc := range map[string]struct {
		load  int
		spent Need
		want  []roster.Band
	}{
		"crowded":           {crowdedLoad + 1, 0, bands},
		"tired":             {1, Spare, bands},
		"crowded and tired": {crowdedLoad + 1, Spare, []roster.Band{18, 19}},
	} {
		r := newRelay(t)
		r.fringe.opinion = 0
		r.bring(2, tc.load, 39, 20, 99)
		r.spend(tc.spent)
		var seated []roster.Band
		for i, band := range bands {
			if r.Seat(r.now, report.Claim{Slot: roster.Slot{Sensor: 1, Period: roster.Period(95 + i)}, Subregion: 40, Band: band}) {
				seated = append(seated, band)
			}
		}
		if !slices.Equal(seated, tc.want) {
			t.Errorf("%s: bands %v have seats", name, seated)
		}
	}
}

func TestABandIsNewsAgainLaterOrInAnotherSubregion(t *testing.T) {
	plan, c := testPlan(t, 2), report.Claim{Slot: roster.Slot{Sensor: 1}, Band: 18}
	var n news
	n.note(plan.Start, plan, c)
	later := plan.Start.Add(newsLasts)
	if n.note(later-1, plan, c) || !n.note(later, plan, c) {
		t.Errorf("it does not stand for just %v", newsLasts)
	}
	if c.Subregion++; !n.note(later, plan, c) {
		t.Error("it stands for a reading next door")
	}
}

func TestAWorseBandGainsOnePlaceAHop(t *testing.T) {
	r := newRelay(t)
	for sensor, band := range []roster.Band{19, 18, 17, 30} {
		r.hear(2, Wagon{Load: []Ticket{r.ticket(sensor, 39, band, 99, 0)}})
	}
	if at := slices.IndexFunc(r.depart(), func(d report.Digest) bool { return d.Band == 30 }); at != 2 {
		t.Errorf("it came after 3 digests, and left after %d", at)
	}
}
