package alarm

import (
	"testing"

	"example.com/levee/api"
)

var stretches = api.Stretches{{Name: "North", Subregions: api.Span(0, 5)}, {Name: "Pump house", Subregions: api.Span(2, 3)}}

// outageAcrossStretches is in subregions 1 and 2.
func outageAcrossStretches() Incident {
	var episodes []Episode
	for _, s := range []int{1, 2} {
		l := NewLog(s)
		ev := l.Raise(at(0), down(""))
		ev.Stretches = stretches.Holding(s)
		l.Add(*ev)
		episodes = append(episodes, l.Episodes()...)
	}
	return Incidents(episodes)[0]
}

func TestAStretchThatHoldsOnlySomeSubregionsIsMarked(t *testing.T) {
	for _, got := range []string{listed(outageAcrossStretches(), 0).Alarm().Place(), stretches.Name(api.Span(1, 2))} {
		if got != "subregions 1-2 (North, partly Pump house)" {
			t.Errorf("got %q", got)
		}
	}
}
