package ledger

import (
	"slices"
	"testing"

	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
)

func TestARecordedPlaceAccountsForNoSlot(t *testing.T) {
	heard := threeSubregions(t)
	heard.Enter(lateReadingIn(0))
	places := heard.UnrecordedPlaces(0, 11)
	if heard.RecallPlaces(places); len(places) != 1 || heard.UnrecordedPlaces(0, 12) != nil {
		t.Fatalf("it records %+v, and then %+v", places, heard.UnrecordedPlaces(0, 12))
	}
	l := threeSubregions(t)
	l.RecallPlaces(places)
	q := query.Query{Kind: l.plan.Kind(0), Values: roster.AllValues,
		From: l.plan.PeriodStart(9) - 1e6, To: l.plan.PeriodStart(13) - 1e6, Watermark: l.plan.PeriodStart(20)}
	charged := func(s int) (periods []roster.Period) {
		a := q.EmptyAnswer()
		l.AppendPart(a, q, s, Standing{})
		for _, g := range a.Gaps {
			if g.Sensor == 0 {
				periods = append(periods, l.plan.PeriodAt(query.Instant(g.From)), l.plan.PeriodAt(query.Instant(g.To)))
			}
		}
		return periods
	}
	if home, next := charged(0), charged(1); !slices.Equal(home, []roster.Period{9, 12}) || !slices.Equal(next, []roster.Period{9, 10}) {
		t.Errorf("the gap at home is %v, and next door %v", home, next)
	}
}

// The process was away while the sensor last reported, and those reports have expired.
func TestAPlaceThatALaterOneHasReplacedIsNotRecordedAgain(t *testing.T) {
	l := threeSubregions(t)
	l.Enter(lateReadingIn(0))
	stale := l.UnrecordedPlaces(0, 11)
	later := stale[0]
	later.Fix.Period += 1000
	l.Expire(l.plan.PeriodStart(2000))
	l.RecallPlaces([]Sighting{later})
	if l.RecallPlaces(l.UnrecordedPlaces(0, 2010)); l.UnrecordedPlaces(0, 2011) != nil {
		t.Errorf("it records %+v in every period", l.UnrecordedPlaces(0, 2011))
	}
}
