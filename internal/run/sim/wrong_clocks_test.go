package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

// calmStory has no queries but the test's own, unless the settings ask for them.
func calmStory(t *testing.T, settings string) story {
	sc, err := scenario.Parse(t.Name(), []byte("extends: calm\nmobility: {roam: 60}\n"+settings))
	if err != nil {
		t.Fatal(err)
	}
	return tellWith(t, sc, sim.Options{})
}

// presentAnswers asks the replicas in turn for a subregion's last minute, twenty times a second. No answer may be for
// another time. It returns how many had rows.
func (s story) presentAnswers(from, until time.Duration, subregion int) (withRows int) {
	s.Helper()
	for at := from; at < until; at += 50 * time.Millisecond {
		s.runUntil(at)
		sent := s.Now().Stamp().UTC()
		a, err := s.Ask(s.Context(), api.Query{Kind: "pressure", Subregions: []int{subregion}, Last: time.Minute})
		if err != nil {
			continue
		}
		if late := sent.Sub(a.To.UTC()); late.Abs() > 3*time.Second && a.Label != api.Unavailable {
			s.Fatalf("at %v the last minute is %s, and ended %v ago", at, a.Label, late)
		} else if late.Abs() <= 3*time.Second && len(a.Readings) > 0 {
			withRows++
		}
	}
	return withRows
}

func (s story) standing(replica int, kind api.AlarmKind) bool {
	o, _ := s.Observe(replica)
	return slices.ContainsFunc(o.Alarms, func(a api.Alarm) bool { return a.Kind == kind && a.Closed == nil })
}

// suspended has a machine sleep, with its clock, for two minutes until 3m45s.
func suspended(who string) string {
	return fmt.Sprintf("  - {what: skew-clock, who: %s, at: 105s, stop: 2m}\n  - {what: pause, who: %[1]s, at: 105s, for: 2m}\n", who)
}

const wakes = 225 * time.Second

func TestASuspendedReplicaAnswersForNoOldWindow(t *testing.T) {
	for name, more := range map[string]string{
		"among many nodes":   "layout: {subregions: 12, sensors: 30, length: 100}",
		"in an outage":       "  - {what: cut, who: storage 3-7, from: backhaul, at: 50s}\nlayout: {subregions: 8, sensors: 30, length: 100}",
		"with its only peer": suspended("control 1") + "  - {what: heal, who: control 1, at: 3m55s}\nlayout: {subregions: 4, sensors: 30, length: 100}",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := calmStory(t, "queries: {rate: 0, watch: 0, census: 0}\nfaults:\n"+suspended("control 0")+more)
			if got := s.presentAnswers(wakes, wakes+40*time.Second, 1); got < 400 {
				t.Errorf("%d of 800 answers had rows", got)
			}
		})
	}
}

func TestASuspendedReplicaEndsNoAlarmThatOpenedWhileItSlept(t *testing.T) {
	t.Parallel()
	s := calmStory(t, "layout: {subregions: 3, sensors: 100, length: 200}\nqueries: {rate: 0, watch: 0, census: 0}\nfaults:\n"+suspended("control 0")+
		"  - {what: kill, who: subregion 1, share: 0.3, at: 2m}")
	for at := wakes - time.Second; at < wakes+20*time.Second; at += time.Second {
		s.runUntil(at)
		o, _ := s.Observe(1)
		if silences := slices.DeleteFunc(o.Alarms, func(a api.Alarm) bool { return a.Kind != api.Silence }); len(silences) != 1 || silences[0].Closed != nil {
			t.Fatalf("at %v the silence alarms are %+v", at, silences)
		}
	}
}

// The flood is in subregion 0, whose alarming readings are carried to the one node that is left.
func TestOneWrongClockInAnOutageStopsNeitherAnswersNorAFloodsAlarm(t *testing.T) {
	for _, replicas := range []int{1, 2} {
		faults := []string{"who: storage 2, offset: -1h, at: 20s", "who: storage 2, offset: 1h, at: 20s", "who: storage 2, offset: -1h, at: 70s", "who: storage 2, offset: 1h, at: 70s"}
		if replicas > 1 {
			faults = append(faults, "who: control 0, offset: -1h, at: 70s", "who: control 0, offset: 1h, at: 70s")
		}
		for _, fault := range faults {
			t.Run(fmt.Sprint(replicas, " replicas, ", fault), func(t *testing.T) {
				t.Parallel()
				s := calmStory(t, fmt.Sprintf(`layout: {subregions: 4, sensors: 60, length: 200}
deployment: {replicas: %d}
queries: {rate: 0, watch: 0, census: 0}
values: {floods: [{subregions: 0, at: 90s, rise: 10s, share: 0.6}]}
faults:
  - {what: cut, who: storage 0-1, from: backhaul, at: 45s}
  - {what: cut, who: storage 3, from: backhaul, at: 45s}
  - {what: skew-clock, %s}`, replicas, fault))
				if got := s.presentAnswers(170*time.Second, 180*time.Second, 2); got < 200 || !s.standing(replicas-1, api.Danger) {
					t.Errorf("%d of 200 answers had rows; the flood has an alarm: %v", got, s.standing(replicas-1, api.Danger))
				}
			})
		}
	}
}

func TestOneNodeThatSharesItsErrorKeepsNoSlowClockInStep(t *testing.T) {
	for _, replicas := range []int{1, 2} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			t.Parallel()
			s := calmStory(t, fmt.Sprintf(`layout: {subregions: 3, sensors: 60, length: 200}
deployment: {replicas: %d}
queries: {rate: 0, watch: 0, census: 0}
faults:
  - {what: kill, who: control 0, at: 1m, for: 125s}
  - {what: skew-clock, who: control 0, offset: -2m, at: 3m, for: 40s}
  - {what: skew-clock, who: storage 0, offset: -2m, at: 2m}
  - {what: kill, who: storage 2, at: 2m}
  - {what: cut, who: storage 1, from: control, at: 3m4s, for: 4s}`, replicas))
			s.presentAnswers(185*time.Second, 220*time.Second, 1)
			if got := s.presentAnswers(235*time.Second, 240*time.Second, 1); got < 100 {
				t.Errorf("with the clock put right, %d of 100 answers had rows", got)
			}
		})
	}
}

// The checker holds each watermark against the true time. Subregion 3's reports go round by its neighbours, and take about as long as the clock is slow.
func TestReportsThatWereSentAgainDoNotVouchForASlowClock(t *testing.T) {
	for _, replicas := range []int{1, 2} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			t.Parallel()
			sc, err := scenario.Parse(t.Name(), fmt.Appendf(nil, `extends: calm
seed: 2001975
layout: {subregions: 4, sensors: 80, sizes: [{subregions: 2, sensors: 16}], spares: 2, length: 100}
mobility: {roam: 1}
radio: {loss: 0.15, fringe: 0.43}
values: {pressure: {mean: 60}, floods: [{subregions: 2, at: 20s, for: 4m40s, share: 0.8}]}
deployment: {shard_size: 1, replicas: %d}
queries: {rate: 10}
faults:
  - {what: cut, who: storage 1, at: 2m23.399s, for: 57.514s}
  - {what: skew-clock, who: control %d, at: 2m23.402s, for: 1m36.634s, offset: -7.703s}
  - {what: cut, who: storage 3, at: 2m23.551s, for: 2m15.458s, from: radio, direction: in}`, replicas, 3*replicas))
			if err != nil {
				t.Fatal(err)
			}
			tellWith(t, sc, sim.Options{}).expect(250*time.Second, 0, api.Complete, api.GapsExplained)
		})
	}
}

// The checker requires the cut to show within 3 s.
func TestAPauseThatANodesClockHidesHidesNoRadioCut(t *testing.T) {
	for _, clock := range []string{"at: 1m2s, offset: -5s", "at: 1m, stop: 5s"} {
		t.Run(clock, func(t *testing.T) {
			t.Parallel()
			s := calmStory(t, `layout: {subregions: 3}
queries: {rate: 20}
faults:
  - {what: cut, who: storage 1, from: radio, at: 59.9s, for: 10s}
  - {what: skew-clock, who: storage 1, `+clock+`}
  - {what: pause, who: storage 1, at: 1m, for: 5s}`)
			s.expect(65500*time.Millisecond, 1, api.Unavailable)
			s.expect(100*time.Second, 1, api.Complete, api.GapsExplained)
		})
	}
}

func TestAClockThatStandsStillUnderARunningServerBreaksNoPromise(t *testing.T) {
	for _, who := range []string{"control 0", "storage 1"} {
		t.Run(who, func(t *testing.T) {
			t.Parallel()
			s := tell(t, "faults: [{what: skew-clock, who: "+who+", at: 1m, stop: 30s}]")
			s.expect(2*time.Minute, 1, api.Complete, api.GapsExplained)
			if got := s.standing(1, api.Clock); got != (who == "control 0") {
				t.Errorf("there is a clock alarm: %v", got)
			}
		})
	}
}

// A query that has waited for the machine is taken before any other server has been heard.
func TestAReplicaThatHasJustWokenDatesNoOtherShardsParts(t *testing.T) {
	t.Parallel()
	s := calmStory(t, `layout: {subregions: 8, sensors: 30, length: 100}
deployment: {shard_size: 4, replicas: 1, backhaul: {round_trip: 600ms}}
queries: {rate: 0, watch: 0, census: 0}
faults:
`+suspended("control 0"))
	if got := s.presentAnswers(wakes, wakes+10*time.Second, 7); got == 0 {
		t.Error("no answer had rows")
	}
}

func TestANodeWhoseClockKeepsLeapingStopsNoAnswersInAnOutage(t *testing.T) {
	t.Parallel()
	settings := `layout: {subregions: 5, sensors: 40, length: 100}
deployment: {replicas: 1}
queries: {rate: 0, watch: 0, census: 0}
faults:
  - {what: cut, who: storage 3-4, from: backhaul, at: 45s}
  - {what: cut, who: storage 0, from: backhaul, at: 45s}`
	for at := 70; at < 100; at += 3 {
		settings += fmt.Sprintf("\n  - {what: skew-clock, who: storage 1, at: %ds, for: 1.5s, offset: 1h}", at)
	}
	if got := calmStory(t, settings).presentAnswers(85*time.Second, 95*time.Second, 2); got < 200 {
		t.Errorf("%d of 200 answers had rows", got)
	}
}

func TestTheOnlyReplicaRaisesAFloodsAlarmWhileItsClockStandsStill(t *testing.T) {
	t.Parallel()
	s := calmStory(t, "layout: {subregions: 3, sensors: 60, length: 200}\nqueries: {rate: 0, watch: 0, census: 0}\n"+
		"values: {floods: [{subregions: 1, at: 3m, share: 0.9}]}\nfaults:\n"+
		"  - {what: kill, who: control 1, at: 50s}\n  - {what: skew-clock, who: control 0, at: 1m, stop: 10m}\n  - {what: heal, who: control 0, at: 5m}")
	s.runUntil(4 * time.Minute)
	soon := s.Now().Stamp()
	s.runUntil(5*time.Minute + 45*time.Second)
	o, _ := s.Observe(0)
	for _, kind := range []api.AlarmKind{api.Danger, api.Clock} {
		if !slices.ContainsFunc(o.Alarms, func(a api.Alarm) bool { return a.Kind == kind && a.Opened < soon }) {
			t.Errorf("there was no %s alarm in time: %+v", kind, o.Alarms)
		}
	}
}

func TestAReplicaWhoseClockStandsStillAnswersForNoOldWindow(t *testing.T) {
	t.Parallel()
	s := calmStory(t, "layout: {subregions: 12, sensors: 30, length: 100}\nqueries: {rate: 0, watch: 0, census: 0}\nfaults:\n"+
		"  - {what: skew-clock, who: control 0, at: 105s, stop: 1m}")
	s.presentAnswers(105*time.Second, 105500*time.Millisecond, 5)
	if got := s.presentAnswers(108200*time.Millisecond, 128200*time.Millisecond, 1); got < 200 {
		t.Errorf("%d of 400 answers had rows", got)
	}
}
