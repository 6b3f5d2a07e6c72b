package scenario

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/internal/proto/roster"
)

func surgeOf(t *testing.T, name string, subregions int, seed uint64, set ...string) (*Scenario, *roster.Plan) {
	t.Helper()
	s := mustLoad(t, name, Overrides{Subregions: subregions, Seed: &seed, Set: set})
	plan, err := s.Plan(0)
	if err != nil {
		t.Fatal(err)
	}
	return s, plan
}

func TestASurgeHasItsEventsAtEverySize(t *testing.T) {
	for seed, n := range []int{20, 21, 57, 200, 201, 1000, 5000} {
		s, plan := surgeOf(t, "surge", n, uint64(seed))
		events, flooded := s.SurgeEvents(plan), s.Flooded(plan)
		if len(flooded) != events.Water.Len() || max(3*len(flooded)-n, n-3*len(flooded)) > 2 {
			t.Errorf("%d subregions: %d are flooded", n, len(flooded))
		}
		least, most := 1.0, 0.0
		for _, f := range events.Floods {
			least, most = min(least, f.Share), max(most, f.Share)
		}
		if water := s.Water(plan); least > 0.5001 || least < 0.4999 || most != 0.95 || water.Check(n) != nil || water.CheckLocal(plan) != nil {
			t.Errorf("%d subregions: shares of %v to %v; %v; %v", n, least, most, water.Check(n), water.CheckLocal(plan))
		}
		wetBoils := 0
		for _, b := range events.Boils {
			if events.Water.Contains(plan.SubregionAt(b.KM * 1000)) {
				wetBoils++
			}
		}
		if wetBoils == 0 || wetBoils == len(events.Boils) {
			t.Errorf("%d subregions: %d of %d boils are in the flood", n, wetBoils, len(events.Boils))
		}

		// slow has the processes that are slow at the end.
		slow, cut, wiped, returns := map[Target]bool{}, 0, 0, map[time.Duration]bool{}
		for _, f := range s.Timeline(plan) {
			if err := f.Check(plan); err != nil || f.At > s.Surge.Ends() {
				t.Fatalf("%d subregions: %v at %v: %v", n, f, f.At, err)
			}
			switch f.What {
			case Slow:
				slow[f.Who] = true
			case Heal:
				returns[f.At] = true
				delete(slow, f.Who)
			case Cut:
				if cut++; !events.Water.Contains(f.Who.Index) {
					t.Errorf("%d subregions: %v is dry", n, f)
				}
			default:
				if wiped++; f.What != Wipe || plan.Owned(f.Who.Index) != events.LostShard.Span || !slices.ContainsFunc(flooded, events.LostShard.Contains) {
					t.Errorf("%d subregions: %v is not of a flooded shard that is lost", n, f)
				}
			}
		}
		if len(slow) != (n+plan.Controls()+19)/20 || cut != (len(flooded)+3)/4 || len(returns) != 1 || wiped != 2*min(1, plan.Shards()-1) {
			t.Errorf("%d subregions: %d are slow, %d cut with %d returns, and %d wiped", n, len(slow), cut, len(returns), wiped)
		}
	}
}

func TestTheSeedAlonePlacesASurge(t *testing.T) {
	events := func(seed uint64, set ...string) SurgeEvents {
		s, plan := surgeOf(t, "surge", 600, seed, set...)
		return s.SurgeEvents(plan)
	}
	whole, other, spared := events(1), events(2), events(1, "shard_lost=false")
	if !reflect.DeepEqual(whole, events(1)) || whole.Water == other.Water || reflect.DeepEqual(whole.Faults, other.Faults) {
		t.Errorf("seeds 1 and 2 flood %v and %v", whole.Water, other.Water)
	}
	if spared.LostShard != nil || !reflect.DeepEqual(spared.Faults, whole.Faults[:len(whole.Faults)-2]) || !reflect.DeepEqual(spared.Floods, whole.Floods) {
		t.Errorf("sparing the shard changed more: %v", spared.Faults)
	}
}

func TestASurgeEbbsAndAFloodStays(t *testing.T) {
	for name, want := range map[string][]bool{"surge": {false, true, true, false, true}, "flood": {false, true, true, true, true}} {
		s, plan := surgeOf(t, name, 21, 3, "least_alarming=1", "most_alarming=1", "sand_boils=0")
		source, err := s.source(plan)
		if err != nil {
			t.Fatal(err)
		}
		x := (float64(s.SurgeEvents(plan).Water.First) + 0.5) * plan.Length
		for i, at := range []time.Duration{0, time.Minute, 17 * time.Minute, 20 * time.Minute, 26 * time.Minute} {
			all := true
			for id := range roster.SensorID(4000) {
				if value, _ := source.Measure(id, x, plan.Start.Add(at)); plan.Kind(id) == roster.Pressure && value.Float() <= 80 {
					all = false
				}
			}
			if all != want[i] {
				t.Errorf("%s at %v: all pressures alarm: %v", name, at, all)
			}
		}
	}
	if s, plan := surgeOf(t, "flood", 400, 1); len(s.Timeline(plan)) > 0 || len(s.Flooded(plan)) != 400 || s.Surge.Filling+s.Surge.Height != 35*time.Minute {
		t.Errorf("flood is %+v", s.Surge)
	}
}

func TestACrowdKeepsItsPlaceInASurgeOrAStory(t *testing.T) {
	for _, c := range []struct {
		name    string
		elapsed time.Duration
		want    []Crowd
	}{
		{"surge", 20 * time.Second, []Crowd{{At: 11*time.Minute + 40*time.Second, For: time.Minute, Times: 11, Viewers: true}}},
		{"surge", 12*time.Minute + 20*time.Second, []Crowd{{For: 40 * time.Second, Times: 11, Viewers: true}}},
		{"surge", 13 * time.Minute, nil},
		{"hurricane", time.Minute, []Crowd{{At: 9 * time.Minute, For: time.Minute, Times: 10}}},
	} {
		s, plan := surgeOf(t, c.name, 200, 1)
		if got := s.Mix(plan, c.elapsed).Crowds; !slices.Equal(got, c.want) {
			t.Errorf("%s after %v: %+v", c.name, c.elapsed, got)
		}
	}
}

func TestABadSurgeIsRefused(t *testing.T) {
	for set, cause := range map[string]string{
		"flooded=1.5": "shares from 0 to 1", "least_alarming=0.99": "the least first", "height=1s": "at least 30s", "viewers=-1": "0 to 100",
		"lasts=1h": "surge.height", "consoles=-1": "0 to 10000", "wide_answer_every=1ms": "at least 1s",
	} {
		if _, err := Load("surge", Overrides{Set: []string{set}}); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: %v", set, err)
		}
	}
}
