package scenario

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestTheHurricaneFitsAnyLeveeAndLength(t *testing.T) {
	for n, links := range map[int]int{9: 3, 30: 9, 200: 60} {
		short, long := mustLoad(t, "hurricane", Overrides{Subregions: n}), mustLoad(t, "hurricane", Overrides{Subregions: n, Set: []string{"lasts=3d"}})
		if tower := long.Faults[0].Who; tower.More+1 != links {
			t.Errorf("of %d subregions, the tower takes %v", n, tower)
		}
		before, after := short.Happenings(), long.Happenings()
		for i, h := range after {
			if h.At != 216*before[i].At || h.Until != 216*before[i].Until || h.Begins != before[i].Begins {
				t.Errorf("%v became %v", before[i], h)
			}
		}
		if last := fmt.Sprintf("72h0m0s storage %d without power }", n-1); !strings.Contains(fmt.Sprint(after), last) {
			t.Errorf("the last of %d nodes does not die for good: %v", n, after)
		}
	}
}

func TestATimeBesideANewLengthIsMeantForThat(t *testing.T) {
	s := mustLoad(t, "hurricane", Overrides{Set: []string{"faults.0.at=1h", "lasts=10h"}})
	if s.Faults[0].At != time.Hour || s.Faults[0].For != 5*time.Hour {
		t.Errorf("it is at %v for %v", s.Faults[0].At, s.Faults[0].For)
	}
	if s := mustLoad(t, "tower-down", Overrides{Set: []string{"lasts=1h"}}); s.Faults[0].At != 3*time.Minute {
		t.Errorf("a first length moved a fault to %v", s.Faults[0].At)
	}
}

func TestAFrontCrossesInItsTimeWhateverTheLength(t *testing.T) {
	for _, layout := range []string{"small", "long"} {
		s := mustLoad(t, "calm", Overrides{Subregions: 6, Set: []string{"layout=" + layout, "floods=[{subregions: 1-4, at: 1m, crosses: 8m, for: 5m, share: 0.5}]"}})
		plan, err := s.Plan(0)
		if err != nil {
			t.Fatal(err)
		}
		if from, until := s.Values.Floods[0].In(plan, 4); from.Round(time.Second) != 7*time.Minute || until.Round(time.Second) != 14*time.Minute {
			t.Errorf("%s: the last subregion is wet from %v until %v", layout, from, until)
		}
	}
}

func TestBadStoriesNameTheCause(t *testing.T) {
	for pair, want := range map[string]string{
		"lasts=5s": "use 1m to 30d", "lasts=-1h": "use 1m to 30d", "crowds.0.times=1": "times above 1", "crowds.0.times=1e9": "queries a second",
		"floods.0.speed=3": "takes the place of speed", "faults.2.who=subregion 190-200": "no subregion 200",
	} {
		if _, err := Load("hurricane", Overrides{Set: []string{pair}}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", pair, err, want)
		}
	}
}
