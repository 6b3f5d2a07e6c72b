package sim_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

// The node still takes their reports and digests, and can pass on neither.
func TestKnownIssueTheLivingBehindACutOffNodeOnAThinLeveeRaiseASilenceAlarm(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Parse(t.Name(), []byte(`extends: storm
seed: 3
layout: {subregions: 3, sensors: 40, length: 500}
deployment: {replicas: 1}
queries: {rate: 0, watch: 0, census: 0}
faults: [{what: cut, who: storage 1, from: control, at: 2m}]`))
	if err != nil {
		t.Fatal(err)
	}
	s, err := sim.New(sc, sim.Options{CopyRate: -1})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	alarms := story{t, s}.alarmsAt(5*time.Minute, api.Silence)
	for _, a := range alarms {
		if check.SaysStopped(&a) {
			t.Errorf("it says that they have stopped: %s", a.Reason)
		}
	}
	if r := s.Result(); len(r.Broken) > 0 {
		t.Error(r.Details())
	}
	known.IssueIf(t, len(alarms) > 0, "an alarm says that sensors are unheard, and none is dead")
}

// With this seed, no word leaves subregion 4 for 73 s, and the alarm opens in the second in which its chain of relays mends.
func TestKnownIssueAChainThatMendsBehindADeadEndNodeRaisesASilenceAlarm(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Parse(t.Name(), []byte(`extends: storm
seed: 4
layout: {subregions: 5, sensors: 12, length: 120, width: 40}
mobility: {max_speed: 0.6, min_speed: 0.1, roam: 100}
queries: {rate: 0.01}
faults: [{what: kill, who: storage 4, at: 10m}]`))
	if err != nil {
		t.Fatal(err)
	}
	s, err := sim.New(sc, sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	alarms := story{t, s}.alarmsAt(2*time.Hour, api.Silence)
	for _, a := range alarms {
		if check.SaysStopped(&a) {
			t.Errorf("it says that they have stopped: %s", a.Reason)
		}
		t.Log(a.Opened, a.Reason)
	}
	known.IssueIf(t, len(alarms) > 0, "an alarm says that sensors are unheard, and none is dead")
}
