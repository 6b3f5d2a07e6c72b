package alarm

import (
	"testing"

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
