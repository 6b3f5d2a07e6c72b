package routing

import (
	"slices"
	"testing"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

func TestOnlyNewsHasASeatWhereTrainsAreCrowdedAndTheSensorIsTired(t *testing.T) {
	const both = BothWays
	for name, tc := range map[string]struct {
		// A train brings load digests from so many subregions to the west.
		load, from int
		spent      Need
		want       []Ways
	}{
		"crowded":               {crowdedLoad + 1, 20, 0, []Ways{both, both, both, both, both}},
		"tired":                 {1, 20, Spare, []Ways{both, both, both, both, both}},
		"in a narrow flood":     {crowdedLoad + 1, nearEdge, Spare, []Ways{both, both, both, both, both}},
		"at a wider one's edge": {crowdedLoad + 1, 2 * nearEdge, Spare, []Ways{both, East, East, both, East}},
		"at a very wide one's":  {crowdedLoad + 1, 20, Spare, []Ways{both, East, 0, both, 0}},
	} {
		r := newRelay(t)
		r.fringe.opinion = 0
		for id := range transceiver.Addr(usualCrowd) {
			r.Learn(r.now, 10+id, &Beacon{Fix: transceiver.Fix{X: r.x - 30, Y: 30}})
		}
		r.bring(2, tc.load, 40-tc.from, 20, 99)
		r.spend(tc.spent)
		var seats []Ways
		for i, band := range []roster.Band{18, 18, 17, 19, 19} {
			seats = append(seats, r.Seats(r.now, report.Claim{Slot: roster.Slot{Sensor: 1, Period: roster.Period(95 + i)}, Subregion: 40, Band: band}))
		}
		if !slices.Equal(seats, tc.want) {
			t.Errorf("%s: the seats are %v", name, seats)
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
