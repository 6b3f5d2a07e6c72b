package sim_test

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/truth"
)

// outage is a levee whose faults can leave the middle of it out of everyone's hearing.
func outage(t *testing.T, faults string, settings ...string) story {
	sc, err := scenario.Parse(t.Name(), []byte(`
extends: storm
layout: {subregions: 7, sensors: 50, length: 200}
mobility: {roam: 60}
queries: {rate: 0, watch: 0.2, census: 0.2}
faults: [`+faults+"]\n"+strings.Join(settings, "\n")))
	if err != nil {
		t.Fatal(err)
	}
	return tellWith(t, sc, sim.Options{})
}

func TestOneOutageIsOneAlarmAndDrownsNobody(t *testing.T) {
	t.Parallel()
	const when = "at: 40s, for: 4m"
	for name, tc := range map[string]struct{ faults, reason string }{
		"tower":  {"{what: cut, who: storage 2-4, from: backhaul, " + when + "}", "down or cut off"},
		"feeder": {"{what: power-loss, who: storage 2-4, " + when + "}", "down or cut off"},
		"site":   {fmt.Sprintf("{what: cut, who: control 0, %s}, {what: cut, who: control 1, %[1]s}", when), "cannot reach most"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, asks := outage(t, tc.faults), 0
			var alarms []api.Alarm
			for at := 5 * time.Second; at < 8*time.Minute; at += 5 * time.Second {
				alarms = s.alarmsAt(at, api.NodeDown)
				for _, a := range alarms {
					if a.Acknowledged == nil && a.Raised > s.Now().Add(-5*time.Second).Stamp() {
						asks++
					}
				}
			}
			if len(alarms) != 1 || asks != 1 || alarms[0].Closed == nil || !strings.Contains(alarms[0].Reason, tc.reason) {
				t.Errorf("asked %d times, by %+v", asks, alarms)
			}
			if silence := s.alarmsAt(s.Elapsed(), api.Silence); len(silence) > 0 {
				t.Errorf("got %+v", silence)
			}
		})
	}
}

func TestSensorsThatDrownInAnOutageAlarmOnceThatCanBeKnown(t *testing.T) {
	t.Parallel()
	const tower = "{what: cut, who: storage 2-4, from: backhaul, at: 40s, for: 2m}"
	for name, tc := range map[string]struct {
		subregion int
		share     float64
		by        time.Duration
	}{
		"half, under it":  {3, 0.5, 160*time.Second + 90*time.Second},
		"a few, under it": {3, 0.15, 160*time.Second + 330*time.Second},
		"half, beside it": {1, 0.6, 60*time.Second + 90*time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := outage(t, fmt.Sprintf("%s, {what: kill, who: subregion %d, share: %v, at: 60s}", tower, tc.subregion, tc.share))
			if alarms := s.alarmsAt(tc.by, api.Silence); len(alarms) != 1 || !slices.Contains(alarms[0].Subregions, tc.subregion) {
				t.Errorf("got %+v", alarms)
			}
		})
	}
}

func TestAnOutageDoesNotCloseASilenceAlarm(t *testing.T) {
	t.Parallel()
	s := outage(t, "{what: kill, who: subregion 3, share: 0.2, at: 10s}, {what: power-loss, who: storage 2-4, at: 100s}")
	before, after := s.alarmsAt(100*time.Second, api.Silence), s.alarmsAt(4*time.Minute, api.Silence)
	if len(before) != 1 || len(after) != 1 || after[0].Closed != nil || after[0].Raised != before[0].Raised {
		t.Errorf("it was %+v, and is %+v", before, after)
	}
}

func TestAReplicaThatNeverReadTheDrownedSensorsKeepsTheirAlarmOpen(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Parse(t.Name(), []byte(`
extends: calm
layout: {subregions: 3, sensors: 70, length: 150}
mobility: {min_speed: 0, max_speed: 0}
protocol: {period: 10s, transmit_budget: 0.3, retention: 70s}
queries: {rate: 0, watch: 0, census: 0}
faults: [{what: kill, who: subregion 1, share: 0.08, at: 25s, for: 275s}, {what: wipe, who: control 1, at: 180s, for: 1s}]`))
	if err != nil {
		t.Fatal(err)
	}
	s := tellWith(t, sc, sim.Options{})
	if alarms := s.alarmsAt(290*time.Second, api.Silence); len(alarms) != 1 || alarms[0].Closed != nil {
		t.Errorf("while they are dead: %+v", alarms)
	}
	if alarms := s.alarmsAt(7*time.Minute, api.Silence); len(alarms) != 1 || alarms[0].Closed == nil {
		t.Errorf("once they are back: %+v", alarms)
	}
}

// The network's history is shorter than a patch can take to form, as it is for any alarm that outlasts the retention.
func TestASensorThatWasSilentLongBeforeHoldsNoSilenceAlarmOpen(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Parse(t.Name(), []byte(`
extends: calm
layout: {subregions: 3, sensors: 70, length: 150}
mobility: {min_speed: 0, max_speed: 0}
protocol: {period: 10s, transmit_budget: 0.3, retention: 70s}
queries: {rate: 0, watch: 0, census: 0}
faults: [{what: kill, who: sensor 3, at: 0s}, {what: kill, who: subregion 1, share: 0.08, at: 25s, for: 275s}, {what: wipe, who: control 1, at: 180s, for: 1s}]`))
	if err != nil {
		t.Fatal(err)
	}
	s := tellWith(t, sc, sim.Options{})
	if alarms := s.alarmsAt(290*time.Second, api.Silence); len(alarms) != 1 || alarms[0].Closed != nil {
		t.Errorf("while the cluster is dead: %+v", alarms)
	}
	if alarms := s.alarmsAt(7*time.Minute, api.Silence); len(alarms) != 1 || alarms[0].Closed == nil {
		t.Errorf("once it is back: %+v", alarms)
	}
}

func TestARestartedNodesAlarmDoesNotBlameTheRadio(t *testing.T) {
	t.Parallel()
	// It hears no sensor for a few seconds after its start.
	s := tell(t, "faults: [{what: kill, who: storage 1, at: 40s, for: 30s}, {what: cut, who: storage 1, from: radio, at: 60s, for: 13s}]")
	for at := 47 * time.Second; at < 90*time.Second; at += time.Second {
		if alarms := s.alarmsAt(at, api.NodeDown); len(alarms) != 1 || !strings.Contains(alarms[0].Reason, "down or cut off") {
			t.Fatalf("at %v: %+v", at, alarms)
		}
	}
}

// detour is a flooded levee whose relays have a third of the usual budget, so that short subregions overload them.
func detour(t *testing.T, length int, faults string) story {
	return tellWith(t, detourScenario(t, length, faults), sim.Options{})
}

func detourScenario(t *testing.T, length int, faults string) *scenario.Scenario {
	sc, err := scenario.Parse(t.Name(), fmt.Appendf(nil, `
extends: storm
layout: {subregions: 3, sensors: 90, length: %d}
mobility: {roam: 60}
protocol: {transmit_budget: 0.0034}
queries: {rate: 0, watch: 0, census: 0}
values: {floods: [{subregions: all, at: 30s, share: 0.8}]}
faults: [`+faults+`]`, length))
	if err != nil {
		t.Fatal(err)
	}
	return sc
}

func TestADetourDrownsNobody(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct{ length, node int }{"heavy": {200, 0}, "too heavy": {400, 0}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := detour(t, tc.length, fmt.Sprintf("{what: power-loss, who: storage %d, at: 1m, for: 7m}", tc.node))
			if silence := s.alarmsAt(10*time.Minute, api.Silence); len(silence) > 0 {
				t.Errorf("got %+v", silence)
			}
		})
	}
}

// The case "too heavy" above is quiet on only about half of all seeds. On the rest the detour fails, and the living are
// unheard, which is a known issue. The flood must still be told, and the alarm must end with the repair.
func TestADetourThatFailsCallsNobodyDrownedAndHidesNoFlood(t *testing.T) {
	t.Parallel()
	for seed := uint64(2); seed <= 5; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			sc := detourScenario(t, 400, "{what: power-loss, who: storage 0, at: 1m, for: 7m}")
			sc.Seed = seed
			s := tellWith(t, sc, sim.Options{})
			if a := s.danger(7 * time.Minute); a.Closed != nil || a.Level != api.LevelAction || !slices.Equal(a.Subregions, api.Span(0, 2)) {
				t.Errorf("in the outage, the flood's alarm is %+v", a)
			}
			during := s.alarmsAt(s.Elapsed(), api.Silence)
			after := s.alarmsAt(10*time.Minute, api.Silence)
			if slices.ContainsFunc(slices.Concat(during, after), func(a api.Alarm) bool { return check.SaysStopped(&a) }) {
				t.Errorf("the living are said to have stopped: %+v, and then %+v", during, after)
			}
			if slices.ContainsFunc(after, func(a api.Alarm) bool { return a.Closed == nil }) {
				t.Errorf("two minutes after the repair: %+v", after)
			}
		})
	}
}

// This seed once failed, as did about one in a hundred. None of 540 does now, but the cause was never traced.
func TestTheLivingBesideADetourThatFailsAreNotSaidToHaveStopped(t *testing.T) {
	t.Parallel()
	sc := detourScenario(t, 400, "{what: power-loss, who: storage 0, at: 1m, for: 7m}")
	sc.Seed = 25
	result, err := sim.Run(t.Context(), sc, sim.Options{For: 7 * time.Minute, CopyRate: -1})
	if err != nil {
		t.Fatal(err)
	}
	if strings.Contains(result.Details(), "stopped reporting") {
		t.Error("an alarm says that sensors have stopped, and none has")
	}
}

// A node that is only cut off still takes its sensors' digests, so those whose reports miss the detour leave no trace.
func TestALossyDetourRoundACutOffNodeDrownsNobody(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Parse(t.Name(), []byte(`version: 1
seed: 8100303
layout: {subregions: 4, sensors: 140, length: 500, spares: 2}
mobility: {min_speed: 2, max_speed: 5, roam: 240}
radio: {loss: 0.15, fringe: 0.4}
protocol: {witnesses: 2, encoding: plain, routing: spread}
deployment: {replicas: 1}
queries: {rate: 0, watch: 0, census: 0}
values: {floods: [{subregions: 2-3, share: 0.66}]}
faults: [{what: cut, who: storage 1, from: control, at: 3m, for: 115s}]`))
	if err != nil {
		t.Fatal(err)
	}
	if silence := tellWith(t, sc, sim.Options{}).alarmsAt(5*time.Minute, api.Silence); len(silence) > 0 {
		t.Errorf("got %+v", silence)
	}
}

// aFifthUnheard has a fifth of the sensors behind a dead node stranded or killed. The stranded are heard again with their node.
const aFifthUnheard = "{what: power-loss, who: storage 3, at: 40s, for: 6m}, {what: %s, who: subregion 3, share: 0.2, at: 50s, for: 6m}"

// A detour can shed reports without a trace if there is one witness. With more, it leaves readings that are known only by their digests.
// Either way their neighbours still hear the living. They do not hear the stranded, whom nobody can tell from the drowned.
func TestBehindALossyDetourOnlySensorsThatNobodyHearsRaiseAnAlarm(t *testing.T) {
	const squall = "radio: {squalls: [{at: 40s, for: 6m10s, first: 3, last: 3, report_loss: 0.9}]}"
	for name, settings := range map[string][]string{"one witness": {squall, "protocol: {witnesses: 1}"}, "the usual witnesses": {squall}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if silence := outage(t, "{what: power-loss, who: storage 3, at: 40s, for: 6m}", settings...).alarmsAt(8*time.Minute, api.Silence); len(silence) > 0 {
				t.Errorf("got %+v", silence)
			}
			silence := outage(t, fmt.Sprintf(aFifthUnheard, "strand"), settings...).alarmsAt(170*time.Second, api.Silence)
			if len(silence) != 1 || check.SaysStopped(&silence[0]) {
				t.Errorf("with a fifth stranded, got %+v", silence)
			}
		})
	}
}

// Behind a detour that loses nothing else, no control center can tell the two apart, so to spare the stranded an alarm would hide the dead.
func TestStrandedSensorsBehindAClearDetourAlarmJustAsTheDeadDo(t *testing.T) {
	t.Parallel()
	alarms := func(fault string) []api.Alarm {
		return outage(t, fmt.Sprintf(aFifthUnheard, fault)).alarmsAt(3*time.Minute, api.Silence)
	}
	if stranded, dead := alarms("strand"), alarms("kill"); len(dead) != 1 || len(stranded) != 1 || stranded[0].Opened != dead[0].Opened {
		t.Errorf("the stranded raise %+v, and the dead %+v", stranded, dead)
	}
}

func TestSensorsThatDrownBehindAnOverloadedDetourAlarm(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct {
		length int
		share  float64
		repair string
		by     time.Duration
	}{
		"half, with no repair":    {200, 0.5, "1h", time.Minute + 330*time.Second},
		"half, with no way round": {400, 0.5, "1h", 8 * time.Minute},
		"all, after the repair":   {400, 1, "1m", 2*time.Minute + 100*time.Second},
		"some, after the repair":  {200, 0.15, "1m", 2*time.Minute + 330*time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := detour(t, tc.length, fmt.Sprintf("{what: power-loss, who: storage 0, at: 1m, for: %s}, {what: kill, who: subregion 0, share: %v, at: 1m}", tc.repair, tc.share))
			if alarms := s.alarmsAt(tc.by, api.Silence); len(alarms) != 1 || !slices.Contains(alarms[0].Subregions, 0) {
				t.Errorf("got %+v", alarms)
			}
		})
	}
}

// The flood's own reports use up the relays' budget, with every node working. When they have done so is down to chance,
// and is later the better the relays husband it. So the alarm is timed from then.
func TestSensorsBehindAFullPathAreOnlyUnheard(t *testing.T) {
	t.Parallel()
	var took []time.Duration
	for seed := range uint64(3) {
		sc := detourScenario(t, 600, "")
		sc.Seed += seed
		unanswered := map[readingKey]bool{}
		silence := tellWith(t, sc, sim.Options{Truth: sinkFunc(func(e truth.Event) {
			switch key := (readingKey{e.Sensor, e.Time}); {
			case e.Event == truth.Produced:
				unanswered[key] = true
			case e.Event == truth.Acknowledged && time.Duration(e.At-e.Time)*time.Millisecond < 20*time.Second:
				delete(unanswered, key)
			}
		})}).alarmsAt(5*time.Minute+30*time.Second, api.Silence)
		if len(silence) == 0 || slices.ContainsFunc(silence, func(a api.Alarm) bool {
			return !strings.Contains(a.Reason, "losing living sensors' reports too, so it is not known")
		}) {
			t.Fatalf("seed %d: got %+v", sc.Seed, silence)
		}
		// The path is full once 30 readings have had no receipt in time.
		full := slices.SortedFunc(maps.Keys(unanswered), func(a, b readingKey) int { return cmp.Compare(a.taken, b.taken) })[30].taken
		first := slices.MinFunc(silence, func(a, b api.Alarm) int { return cmp.Compare(a.Opened, b.Opened) })
		took = append(took, time.Duration(first.Opened-full)*time.Millisecond)
	}
	if max(took[0], min(took[1], took[2])) > 205*time.Second {
		t.Errorf("the alarms opened %v after the path was full", took)
	}
}

// Sensors that stand still never walk to where a neighbour's node would hear them.
func TestADetourThatGivesWayToCarriedAlarmsDrownsNobody(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Parse(t.Name(), []byte(`
extends: storm
layout: {subregions: 3}
mobility: {min_speed: 0, max_speed: 0}
deployment: {replicas: 1}
queries: {rate: 0, watch: 0, census: 0}
values: {floods: [{subregions: 0-1, at: 30s, share: 0.5}]}
radio: {loss: 0.15}
faults: [{what: power-loss, who: storage 0, at: 1m}]`))
	if err != nil {
		t.Fatal(err)
	}
	if silence := tellWith(t, sc, sim.Options{}).alarmsAt(8*time.Minute, api.Silence); len(silence) > 0 {
		t.Errorf("got %+v", silence)
	}
}

func TestSensorsThatDrownBesideALastingOutageAlarm(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct {
		faults string
		by     time.Duration
	}{
		"just before the replicas restart": {"{what: kill, who: storage 3, at: 35s}, {what: kill, who: subregion 2, share: 0.2, at: 75s}, " +
			"{what: restart, who: control 0, at: 85s}, {what: restart, who: control 1, at: 105s}", 85*time.Second + 340*time.Second},
		"while their own node is out too": {"{what: cut, who: storage 2, from: backhaul, at: 35s, for: 4m}, {what: cut, who: storage 3, from: backhaul, at: 35s}, " +
			"{what: kill, who: subregion 2, share: 0.5, at: 45s}", 275*time.Second + 340*time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := outage(t, tc.faults)
			if alarms := s.asking(tc.by, api.Silence); len(alarms) != 1 || !slices.Contains(alarms[0].Subregions, 2) {
				t.Errorf("got %+v", alarms)
			}
		})
	}
}
