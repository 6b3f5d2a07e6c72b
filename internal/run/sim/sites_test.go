package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/world/backhaul"
	"example.com/levee/internal/world/scenario"
)

// twoSites is a flooded levee on cellular links, whose readings take about 0.2 Mbit/s.
func twoSites(t *testing.T, shardSize, faults string) *Simulation {
	t.Helper()
	sc, err := scenario.Parse(t.Name(), []byte(`
extends: storm
layout: {subregions: 8, sensors: 80, length: 200}
mobility: {roam: 60}
deployment: {backhaul: cellular, shard_size: `+shardSize+`, sites: {between: {round_trip: 40ms}}}
values: {floods: [{subregions: all, share: 0.3}]}
queries: {rate: 10, streams: 2}
faults: [`+faults+`]`))
	if err != nil {
		t.Fatal(err)
	}
	s, err := New(sc, Options{AskPoor: true, Encode: true, WarmUp: 45 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	return s
}

// watchUntil calls look every 50 ms, and returns the bytes a second on the storage links meanwhile.
func watchUntil(t *testing.T, s *Simulation, until time.Duration, look func()) float64 {
	t.Helper()
	bytes := func() (sum int64) {
		for _, h := range s.storage {
			sum += h.backhaul.Bytes[backhaul.Up] + h.backhaul.Bytes[backhaul.Down]
		}
		return sum
	}
	before, lasts := bytes(), until-s.Elapsed()
	for s.Elapsed() < until {
		if err := s.RunUntil(t.Context(), s.Elapsed()+50*time.Millisecond); err != nil {
			t.Fatal(err)
		}
		look()
	}
	return float64(bytes()-before) / lasts.Seconds()
}

func TestAPoorSiteIsNoWorseThanADeadOne(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ site, shardSize, link string }{
		"slow":          {"0", "8", "round_trip: 600ms"},
		"slow follower": {"1", "8", "round_trip: 600ms"},
		"slow shards":   {"0", "4", "round_trip: 600ms"},
		"narrow":        {"0", "8", "mbits: 0.128"},
		"narrow shards": {"0", "4", "mbits: 0.2"},
		"lossy":         {"0", "8", "loss: 0.2"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := twoSites(t, c.shardSize, "{what: pause, who: site 1, at: 10s, for: 1s}, {what: degrade, who: site "+c.site+", at: 40s, for: 100s, "+c.link+"}")
			sound := s.controls['1'-c.site[0]]
			watchUntil(t, s, 25*time.Second, func() {})
			usual := watchUntil(t, s, 40*time.Second, func() {})
			if s.controls[0].control.Led() == 0 || s.controls[1].control.Led() > 0 {
				t.Fatal("site 0 does not lead at first")
			}
			watchUntil(t, s, 45*time.Second, func() {})
			keepsTheLead := func() {
				if led := sound.control.Led(); led < sound.plan.Owned(sound.addr.Index).Len() {
					t.Fatalf("at %v the sound site leads %d nodes", s.Elapsed(), led)
				}
			}
			if bytes := watchUntil(t, s, 140*time.Second, keepsTheLead); bytes > 1.5*usual {
				t.Errorf("the storage links carry %.1f times the usual", bytes/usual)
			}
			names := func(a api.Alarm) bool {
				return a.Kind == api.ControlDown && a.Closed == nil && strings.Contains(a.Reason, "at site "+c.site)
			}
			if o, _ := s.Observe(sound.site); !slices.ContainsFunc(o.Alarms, names) {
				t.Errorf("no alarm names the site: %+v", o.Alarms)
			}

			watchUntil(t, s, 200*time.Second, keepsTheLead)
			for _, h := range s.controls {
				if o, _ := s.Observe(h.site); h.control.Limping() || slices.ContainsFunc(o.Alarms, names) {
					t.Errorf("a minute after the repair %s limps, or shows the alarm", h.addr)
				}
			}
			if r := s.Result(); r.BrokenPromises > 0 || r.PartsBesidePoorSite == 0 || r.Alarms[api.NodeDown] > 0 || r.Surface.All.Quantile(0.99) > 1500*time.Millisecond {
				t.Errorf("%v\n%v", r.Violations, r)
			}
		})
	}
}

// The link can just carry a follower, so its queue takes 19 s to make the site late.
func TestKnownIssueASiteOnALinkThatIsBarelyTooNarrowGetsItsAlarmLate(t *testing.T) {
	t.Parallel()
	found := ""
	for _, mbits := range []string{"0.2", "0.22"} {
		s := twoSites(t, "8", "{what: pause, who: site 1, at: 10s, for: 1s}, {what: degrade, who: site 1, at: 40s, mbits: "+mbits+"}")
		alarmedBy := func(at time.Duration) bool {
			watchUntil(t, s, at, func() {})
			return slices.ContainsFunc(s.AlarmsOf(0), func(a api.Alarm) bool { return a.Kind == api.ControlDown })
		}
		if !alarmedBy(time.Minute) && alarmedBy(2*time.Minute) {
			found = "the alarm opens over 20 s after the link fell to " + mbits + " Mbit/s"
		}
	}
	known.Issue(t, found)
}

func TestAPoorSiteStillAnswersWhenTheSoundOneDies(t *testing.T) {
	t.Parallel()
	s := twoSites(t, "8", "{what: degrade, who: site 0, at: 30s, round_trip: 600ms}, {what: power-loss, who: site 1, at: 60s}")
	watchUntil(t, s, 95*time.Second, func() {})
	a, err := s.Ask(t.Context(), api.Query{Kind: "pressure", Last: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	if limping := s.controls[0].control.Limping(); limping || a.Label == api.Unavailable {
		t.Errorf("it answers %s, and limping is %v", a.Label, limping)
	}
}

// Neither is the worse, so each has a better way than through the other.
func TestSitesWithASlowLinkBetweenThemBothUseTheirOwn(t *testing.T) {
	t.Parallel()
	s := twoSites(t, "8", "")
	for _, h := range s.controls {
		h.between.RoundTrip = time.Second
	}
	watchUntil(t, s, 20*time.Second, func() {})
	watchUntil(t, s, 80*time.Second, func() {
		for _, h := range s.controls {
			if h.control.Led() < 8 || h.control.Limping() {
				t.Fatalf("at %v, %s leads %d nodes", s.Elapsed(), h.addr, h.control.Led())
			}
		}
	})
	if r := s.Result(); r.BrokenPromises > 0 || r.HealthyUnavailable.Count > 0 {
		t.Error(r)
	}
}

func TestASiteThatHasJustMendedDoesNotFollowOneThatFails(t *testing.T) {
	t.Parallel()
	s := twoSites(t, "8", "{what: degrade, who: site 0, at: 30s, for: 20s, round_trip: 900ms}, {what: degrade, who: site 1, at: 58s, mbits: 0.032}")
	watchUntil(t, s, 62*time.Second, func() {})
	watchUntil(t, s, 80*time.Second, func() {
		if c := s.controls[0].control; c.Led() < 8 || c.Limping() {
			t.Fatalf("at %v it leads %d nodes", s.Elapsed(), c.Led())
		}
	})
}

func TestClientsStayAtTheSoundSiteThoughMostStorageIsOut(t *testing.T) {
	t.Parallel()
	s := twoSites(t, "8", "{what: degrade, who: site 0, at: 30s, for: 60s, round_trip: 600ms}, {what: cut, who: storage 3-7, from: backhaul, at: 45s}")
	poor, sound := s.controls[0], s.controls[1]
	watchUntil(t, s, 55*time.Second, func() {})
	watchUntil(t, s, 90*time.Second, func() {
		if !sound.control.Isolated() || !sound.control.OthersLimp() || poor.control.OthersLimp() || s.streams[0].connection.entry != sound {
			t.Fatalf("at %v, the sound site does not keep its clients", s.Elapsed())
		}
	})
	if watchUntil(t, s, 110*time.Second, func() {}); sound.control.OthersLimp() {
		t.Error("it still takes the other for poor after the repair")
	}
}
