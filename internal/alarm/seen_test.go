package alarm

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"example.com/levee/api"
)

func TestAnActionCoversNoEarlierAskThatItsListLacked(t *testing.T) {
	for name, tc := range map[string]struct {
		subregion, second, size int
		covered                 bool
	}{
		"next door, before the last ask":       {2, 20, 140, false},
		"in the subregion of the last ask":     {1, 20, 140, false},
		"another replica's word for the first": {2, 9, 5, true},
	} {
		t.Run(name, func(t *testing.T) {
			st := story{}
			st.raise(1, 10, silence(5))
			st.raise(2, 10, silence(5))
			st.raise(1, 30, silence(20))
			card := listed(Incidents(st.episodes())[0], 0).Alarm()
			st.raise(tc.subregion, tc.second, silence(tc.size))
			saw, whole, err := Members(st.episodes(), card.ID).AsShown(card.Shown())
			if err != nil || whole != tc.covered {
				t.Errorf("it saw all: %v, %v", whole, err)
			}
			for _, e := range saw {
				st[e.Subregion] = append(st[e.Subregion], *e.Answer(at(40), Acknowledge, api.Action{At: at(40).Stamp(), What: "ack"}))
			}
			if a := st.only(t); (a.Acknowledged != nil) != tc.covered || len(a.Acknowledgements) != 1 {
				t.Errorf("the alarm is %+v", a)
			}
		})
	}
}

func TestAsksThatAreNoAlarmsAreRefused(t *testing.T) {
	for _, asks := range []string{"?", "AAAA"} {
		if _, _, err := (Incident{}).AsShown(api.Shown{Asks: asks}); err == nil {
			t.Errorf("%q was read", asks)
		}
	}
}

func TestAnAlarmOfEverySubregionCanBeShown(t *testing.T) {
	st := story{}
	for s := range 10_000 {
		st.raise(s, 10+s%600, silence(5))
	}
	in := Incidents(st.episodes())[0]
	if saw, whole, err := in.AsShown(listed(in, 0).Alarm().Shown()); len(saw) != len(st) || !whole || err != nil {
		t.Errorf("it saw %d, all: %v, %v", len(saw), whole, err)
	}
}

func reminding(at, round int, strips uint64, kPa float64) Event {
	e := asking(at, round, api.LevelWarning, strips, kPa)
	e.Asks[0].Reminder = true
	return e
}

// answerAsListed acknowledges, among all the events, the alarm of a list that had only some. It returns all of them with that.
func answerAsListed(t *testing.T, second int, had, all []Event) (_ []Event, whole bool) {
	t.Helper()
	saw, whole, err := Incident(Episodes(3, all)).AsShown(listed(Episodes(3, had), 0).Alarm().Shown())
	if err != nil || len(saw) != 1 {
		t.Fatalf("it saw %+v: %v", saw, err)
	}
	if a := saw.Alarm(); a.Kind != api.Danger { // the answer that is kept with the action goes by it
		t.Fatalf("it saw %+v", a)
	}
	brief := saw[0].ToAnswer()
	return append(slices.Clone(all), *brief.Answer(secondsIn(second), Acknowledge, api.Action{At: secondsIn(second).Stamp()})), whole
}

func TestAnActionCoversNoBoilThatOnlyAnotherReplicaAskedAbout(t *testing.T) {
	had := []Event{asking(0, 1, api.LevelWarning, 0b1, 100), reminding(300, 2, 0b1, 100), reminding(350, 3, 0b1, 100)}
	boil := asking(310, 2, api.LevelWarning, 0b1001, 100)
	for name, tc := range map[string]struct {
		twin    []Event
		covered bool
	}{
		"nothing":                   {nil, true},
		"the same, a moment sooner": {[]Event{asking(-1, 1, api.LevelWarning, 0b1, 100), reminding(299, 2, 0b1, 100), reminding(349, 3, 0b1, 100)}, true},
		"another boil":              {[]Event{boil}, false},
		"and its reminder":          {[]Event{boil, reminding(340, 3, 0b1001, 100)}, false},
	} {
		all, whole := answerAsListed(t, 400, had, slices.Concat(had, tc.twin))
		if a := Group(Episodes(3, all))[0]; whole != tc.covered || (a.Acknowledged != nil) != tc.covered {
			t.Errorf("%s: it saw all: %v, and the alarm is %+v", name, whole, a)
		}
	}
}

func TestAnAlarmCanAlwaysBeAnsweredAsItIsListed(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		var events []Event
		for i := range rapid.IntRange(1, 80).Draw(r, "steps") {
			strips, kPa := rapid.Uint64Range(1, 15).Draw(r, "strips"), float64(rapid.IntRange(81, 200).Draw(r, "kPa"))
			switch step := rapid.IntRange(0, 20).Draw(r, "step"); {
			case i == 0 || step < 4:
				events = append(events, asking(100*i, i+1, api.LevelWarning, strips, kPa))
			case step < 19:
				events = append(events, reminding(100*i, i+1, strips, kPa))
			default: // from a dialog that was opened earlier
				events, _ = answerAsListed(t, 100*i, events[:rapid.IntRange(1, len(events)).Draw(r, "had")], events)
			}
		}
		for _, second := range []int{10_000, 10_001} {
			var whole bool
			if events, whole = answerAsListed(t, second, events, events); !whole || !Episodes(3, events)[0].Answered() {
				r.Fatalf("it saw all: %v, and the alarm is %+v", whole, Group(Episodes(3, events)))
			}
		}
	})
}
