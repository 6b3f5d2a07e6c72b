package alarm

import (
	"slices"
	"testing"

	"example.com/levee/api"
)

// toldBothWays returns the notices of some records, and those of the same without the fields that 0.5.0 passes over.
func toldBothWays(events ...PlacedEvent) (now, earlier []api.Notice) {
	var read []PlacedEvent
	for _, p := range events {
		p.Event.MarksPartly, p.Event.Newly = false, ""
		if p.Event.Measure != nil {
			p.Event.Measure = new(*p.Event.Measure)
			p.Event.Measure.Speaks, p.Event.Measure.GoesOn = false, false
		}
		read = append(read, p)
	}
	return Incidents(Replay(events))[0].Notices("n"), Incidents(Replay(read))[0].Notices("n")
}

func sameID(a, b api.Notice) bool { return a.ID == b.ID }

func TestWordsThatAnEarlierReleaseLacksChangeNoID(t *testing.T) {
	outage := func(s int) PlacedEvent {
		return PlacedEvent{s, Event{At: secondsIn(0), Step: Raise, Finding: down(""), Stretches: stretches.Holding(s), MarksPartly: true}}
	}
	boil := inRound(met(600, 4, "local", api.LevelWarning, 100), 2)
	boil.Measure.Speaks = true
	for name, events := range map[string][]PlacedEvent{
		"a stretch that is partly in it": {outage(1), outage(2)},
		"the latest ask":                 {{3, met(0, 3, "severe", api.LevelAction, 150)}, {4, boil}},
		"the latest cluster": {{3, Event{At: secondsIn(0), Step: Raise, Finding: silence(100)}},
			{3, Event{At: secondsIn(60), Step: Raise, Finding: silence(104), Round: 1, Newly: "The latest cluster was at km 0.29."}}},
	} {
		now, earlier := toldBothWays(events...)
		if now[len(now)-1].Text == earlier[len(earlier)-1].Text {
			t.Errorf("%s: both say %q", name, now[len(now)-1].Text)
		}
		if !slices.EqualFunc(now, earlier, sameID) {
			t.Errorf("%s: the ids differ", name)
		}
	}
}
