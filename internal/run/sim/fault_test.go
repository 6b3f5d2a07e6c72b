package sim_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

// These tests are the table in docs/faults.md. Trouble strikes subregion 1 from
// strikeAt until repairAt, and the checker watches every answer throughout.
const (
	strikeAt = 40 * time.Second
	repairAt = strikeAt + 70*time.Second
	wellAt   = repairAt + 100*time.Second
	struck   = 1
)

type story struct {
	*testing.T
	*sim.Simulation
}

func tell(t *testing.T, settings string) story { return tellWith(t, small(t, settings), sim.Options{}) }

// tellWith has an empty control process read the logs, which is the harder way, unless the options give a CopyRate.
func tellWith(t *testing.T, sc *scenario.Scenario, o sim.Options) story {
	if o.CopyRate == 0 {
		o.CopyRate = -1
	}
	s, err := sim.New(sc, o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		defer s.Close()
		if result := s.Result(); result.BrokenPromises > 0 {
			t.Error(result.Details())
		}
	})
	return story{t, s}
}

func (s story) runUntil(at time.Duration) {
	s.Helper()
	if err := s.RunUntil(s.Context(), at); err != nil {
		s.Fatal(err)
	}
}

// ask returns the alarming readings of one subregion, since the network began.
func (s story) ask(at time.Duration, subregion int) *api.Answer {
	s.Helper()
	s.runUntil(at)
	a, err := s.Ask(s.Context(), api.Query{Kind: "pressure", Above: new(80.0), Subregions: []int{subregion}, Last: time.Hour})
	if err != nil {
		s.Fatal(err)
	}
	return a
}

func (s story) expect(at time.Duration, subregion int, labels ...api.Label) *api.Answer {
	s.Helper()
	a := s.ask(at, subregion)
	if !slices.Contains(labels, a.Label) {
		s.Errorf("at %v subregion %d is %s (%s); want %v", at, subregion, a.Label, a.Subregions[0].Reason, labels)
	}
	return a
}

// since asks for every reading of a kind from a time until now.
func (s story) since(kind string, from time.Duration) *api.Answer {
	s.Helper()
	a, err := s.Ask(s.Context(), api.Query{Kind: kind, Last: s.Elapsed() - from})
	if err != nil {
		s.Fatal(err)
	}
	return a
}

// troubles returns a replica's alarms but for the danger. A fifth of the small
// network's readings are always alarming, so that is one alarm, which no fault may close.
func (s story) troubles(replica int) []api.Alarm {
	s.Helper()
	o, ok := s.Observe(replica)
	if !ok {
		s.Fatal("the control center is not serving")
	}
	dangers := slices.DeleteFunc(slices.Clone(o.Alarms), func(a api.Alarm) bool { return a.Kind != api.Danger })
	if len(dangers) != 1 || dangers[0].Closed != nil {
		s.Errorf("want one open danger alarm, got %+v", dangers)
	}
	return slices.DeleteFunc(o.Alarms, func(a api.Alarm) bool { return a.Kind == api.Danger })
}

// alarms lists the kinds of trouble raised so far, and all who are proven cheats.
func (s story) alarms() (kinds, proven string) {
	s.Helper()
	var names, cheats []string
	for _, a := range s.troubles(s.Plan.Replicas - 1) {
		names, cheats = append(names, string(a.Kind)), append(cheats, a.Proven...)
	}
	return strings.Join(names, " "), strings.Join(cheats, ", ")
}

func TestFault(t *testing.T) {
	t.Parallel()
	const (
		complete, gaps, unavailable = api.Complete, api.GapsExplained, api.Unavailable
		noticed                     = 3 * time.Second
		atOnce, late                = time.Millisecond, repairAt - strikeAt - time.Second
	)
	for _, tc := range []struct {
		name, fault string
		// So long after the strike the subregion has this label.
		after time.Duration
		label api.Label
		// The alarms and the label in the end.
		alarms string
		final  api.Label
	}{
		{"kill", "what: kill, who: storage 1", atOnce, unavailable, "node-down", complete},
		{"pause", "what: pause, who: storage 1", atOnce, unavailable, "node-down", complete},
		{"power-loss", "what: power-loss, who: storage 1", atOnce, unavailable, "node-down", complete},
		{"empty-disk", "what: wipe, who: storage 1", atOnce, unavailable, "node-down", complete},
		{"old-disk", "what: rollback, who: storage 1, age: 20s", atOnce, unavailable, "node-down", complete},
		{"damaged-disk", "what: corrupt, who: storage 1", atOnce, unavailable, "node-down", complete},
		{"full-disk", "what: fill-disk, who: storage 1", 2 * time.Second, unavailable, "node-down", complete},
		{"slow", "what: slow, who: storage 1", late, complete, "", complete},
		{"clock-ahead", "what: skew-clock, who: storage 1, offset: 1000h", late, complete, "", complete},
		{"clock-behind", "what: skew-clock, who: storage 1, offset: -1000h", late, complete, "", complete},
		{"cut", "what: cut, who: storage 1", atOnce, unavailable, "node-down", complete},
		{"cut-in", "what: cut, who: storage 1, direction: in", atOnce, unavailable, "node-down", complete},
		{"cut-out", "what: cut, who: storage 1, direction: out", atOnce, unavailable, "node-down", complete},
		{"cut-control", "what: cut, who: storage 1, from: control", atOnce, unavailable, "node-down", complete},
		{"cut-backhaul", "what: cut, who: storage 1, from: backhaul", atOnce, unavailable, "node-down", complete},
		{"cut-backups", "what: cut, who: storage 1, from: backup", noticed, unavailable, "node-down", complete},
		{"cut-backups-in", "what: cut, who: storage 1, from: backup, direction: in", noticed, unavailable, "node-down", complete},
		{"cut-backups-out", "what: cut, who: storage 1, from: backup, direction: out", noticed, unavailable, "node-down", complete},
		{"cut-radio", "what: cut, who: storage 1, from: radio", noticed, unavailable, "node-down", complete},
		{"cut-radio-in", "what: cut, who: storage 1, from: radio, direction: in", noticed, unavailable, "node-down", complete},
		{"cut-radio-out", "what: cut, who: storage 1, from: radio, direction: out", noticed, unavailable, "node-down", complete},
		{"backup-down", "what: kill, who: storage 2", late, complete, "node-down", complete},
		{"control-killed", "what: kill, who: control 0", atOnce, complete, "control-down", complete},
		{"control-paused", "what: pause, who: control 0", atOnce, complete, "control-down", complete},
		{"control-cut-backhaul", "what: cut, who: control 0, from: backhaul", atOnce, complete, "", complete},
		{"control-clock-ahead", "what: skew-clock, who: control 0, offset: 1000h", atOnce, complete, "clock", complete},
		{"control-clock-behind", "what: skew-clock, who: control 1, offset: -5s", atOnce, complete, "clock", complete},
		{"control-wiped", "what: wipe, who: control 1", atOnce, complete, "control-down", complete},
		{"control-damaged", "what: corrupt, who: control 1, file: MANIFEST-*, harm: tear", atOnce, complete, "control-down", complete},
		{"radio-killed", "what: kill, who: radio 0", noticed, unavailable, "node-down silence", complete},
		{"sensors-killed", "what: kill, who: sensors 0", noticed, unavailable, "node-down silence", gaps},
		{"sensors-paused", "what: pause, who: sensors 0", 10 * time.Second, unavailable, "node-down silence", gaps},
		{"sensors-dead", "what: kill, who: subregion 1, share: 0.3", late, gaps, "silence", gaps},
		{"sensors-stranded", "what: strand, who: subregion 1, share: 0.3", late, gaps, "silence", complete},
	} {
		t.Run(tc.name, func(t *testing.T) {
			t.Parallel()
			s := tell(t, fmt.Sprintf("faults: [{%s, at: %v, for: %v}]", tc.fault, strikeAt, repairAt-strikeAt))
			s.expect(strikeAt-time.Second, struck, complete)
			s.expect(strikeAt+tc.after, struck, tc.label)
			s.expect(wellAt, struck, tc.final)
			if kinds, _ := s.alarms(); kinds != tc.alarms {
				t.Errorf("alarms %q; want %q", kinds, tc.alarms)
			}
			for _, a := range s.troubles(0) {
				if a.Closed == nil {
					t.Errorf("still open: %+v", a)
				}
			}
			o, _ := s.Observe(0)
			if n := o.Nodes[struck]; n.State != "up" || n.Copies != 3 {
				t.Errorf("not recovered: %+v", n)
			}
		})
	}
}

func TestReadingsOfADeadNodeArriveThroughItsNeighbours(t *testing.T) {
	t.Parallel()
	s := tell(t, fmt.Sprintf("faults: [{what: wipe, who: storage 1, at: %v, for: %v}]", strikeAt, repairAt-strikeAt))
	during := s.expect(repairAt-time.Second, struck, api.Unavailable)
	s.expect(repairAt-time.Second, 3, api.Complete)
	struckAt := sim.Start.Add(strikeAt).Stamp()
	if !slices.ContainsFunc(during.Readings, func(r api.Reading) bool { return r.Time > struckAt }) {
		t.Error("no reading taken since the node died is shown")
	}
	after := s.expect(wellAt, struck, api.Complete)
	for _, r := range during.Readings {
		if !slices.Contains(after.Readings, r) {
			t.Errorf("%+v is gone", r)
		}
	}
}

func TestANodeMayFailAgainWhileItRecovers(t *testing.T) {
	t.Parallel()
	s := tell(t, `faults:
  - {what: wipe, who: storage 1, at: 60s, for: 10s}
  - {what: power-loss, who: storage 1, at: 70500ms, for: 1s}
  - {what: wipe, who: storage 1, at: 72s, for: 1s}
  - {what: kill, who: storage 1, at: 73010ms, for: 1s}`)
	before := s.expect(59*time.Second, struck, api.Complete)
	if after := s.expect(150*time.Second, struck, api.Complete); !slices.Equal(after.Readings[:len(before.Readings)/2], before.Readings[:len(before.Readings)/2]) {
		t.Errorf("the old readings changed from %v to %v", before.Readings, after.Readings)
	}
}

func TestANodeThatHasReachedNoBackupIsUnavailable(t *testing.T) {
	t.Parallel()
	for name, second := range map[string]string{
		"since it started":    "what: restart, who: storage 1, at: 60s",
		"since a quiet spell": "what: pause, who: radio 0, at: 39s, for: 21s",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := tell(t, fmt.Sprintf("faults: [{what: cut, who: storage 1, from: backup, at: 41s}, {%s}]", second))
			for at := 61 * time.Second; at < 70*time.Second; at += time.Second {
				s.expect(at, struck, api.Unavailable)
			}
		})
	}
}

func TestReportsThatWaitedOutAPauseDoNotHideARadioCut(t *testing.T) {
	t.Parallel()
	s := tell(t, `faults:
  - {what: pause, who: storage 1, at: 40s, for: 20s}
  - {what: cut, who: storage 1, from: radio, at: 55s}`)
	for at := 60 * time.Second; at <= 65*time.Second; at += 500 * time.Millisecond {
		s.expect(at, struck, api.Unavailable)
	}
}

func TestTheWholeClusterLosesPower(t *testing.T) {
	t.Parallel()
	s := tell(t, `
attackers: [{kind: hide, subregions: 3, at: 1s, for: 50s}]
faults: [{what: power-loss, who: cluster, at: 60s, for: 20s}]`)
	before := s.expect(59*time.Second, struck, api.Complete)
	after := s.expect(150*time.Second, struck, api.GapsExplained)
	for _, r := range before.Readings {
		if r.Time <= before.Watermark && !slices.Contains(after.Readings, r) {
			t.Errorf("%+v is gone", r)
		}
	}
	if _, proven := s.alarms(); proven != "storage 3" {
		t.Errorf("the proof against storage 3 is now %q", proven)
	}
}

func TestRebootedAndEnrolledSensorsReport(t *testing.T) {
	t.Parallel()
	const spare = 205 // the second spare of subregion 1, which measures pressure
	s := tell(t, fmt.Sprintf(`faults:
  - {what: restart, who: subregion 1, at: 40s}
  - {what: enroll, who: sensor %d, at: 40s}`, spare))
	s.expect(150*time.Second, struck, api.Complete, api.GapsExplained)
	a, err := s.Ask(t.Context(), api.Query{Kind: "pressure", Last: 90 * time.Second})
	if err != nil || a.Label != api.Complete || !slices.ContainsFunc(a.Readings, func(r api.Reading) bool { return r.Sensor == spare }) {
		t.Errorf("want a complete answer with sensor %d, got %+v, %v", spare, a.Subregions, err)
	}
}

func TestRetiringDeadSensorsBringsCompleteBack(t *testing.T) {
	t.Parallel()
	s := tell(t, `faults:
  - {what: kill, who: subregion 1, share: 0.3, at: 40s}
  - {what: retire, who: subregion 1, share: 0.3, at: 140s}`)
	s.expect(139*time.Second, struck, api.GapsExplained)
	s.expect(200*time.Second, struck, api.GapsExplained) // no order changes the past
	if part := s.since("pressure", 141*time.Second).Subregions[struck]; part.Label != api.Complete || part.Retired == 0 {
		t.Errorf("since the order: %+v", part)
	}
	if all := s.troubles(1); len(all) != 1 || all[0].Kind != api.Silence || all[0].Closed == nil {
		t.Errorf("want one closed silence alarm, got %+v", all)
	}
}

// Stranded sensors go on measuring. Once they are back, their silence is no longer excused.
func TestStrandedSensorsThatWereRetiredOweEveryReading(t *testing.T) {
	t.Parallel()
	s := tell(t, `faults: [{what: strand, who: sensor 61, at: 40s, for: 160s}]`)
	s.ask(130*time.Second, struck)
	s.ActOnSensor(61, "retire")
	s.ask(199*time.Second, struck)
	if part := s.since("pressure", 131*time.Second).Subregions[struck]; part.Label != api.Complete || part.Retired != 1 {
		t.Errorf("while it is retired: %+v", part)
	}
	s.ask(300*time.Second, struck)
	if part := s.since("pressure", 131*time.Second).Subregions[struck]; part.Retired != 0 {
		t.Errorf("after its return: %+v", part)
	}
	if all := s.troubles(1); len(all) != 0 {
		t.Errorf("want no alarm for a lone sensor, got %+v", all)
	}
}

func TestAnOutageLeavesRadioBudgetForTheRepair(t *testing.T) {
	t.Parallel()
	sc := small(t, `faults:
  - {what: kill, who: storage 1, at: 1m, for: 90s}
  - {what: restart, who: sensors 0, at: 150s}
  - {what: cut, who: storage 1, from: backup, at: 150s, for: 90s}`)
	sc.Layout.Subregions, sc.Layout.Length, sc.Layout.Sensors, sc.Mobility.Roam = 2, 300, 60, 240
	sc.Radio.Loss, sc.Radio.ReportLoss = 0.15, 0.12
	s := tellWith(t, sc, sim.Options{})
	s.ask(6*time.Minute, struck)
	a, err := s.Ask(t.Context(), api.Query{Kind: "pressure", Last: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	for _, p := range a.Subregions {
		if 20*p.Delivered < 19*p.Expected {
			t.Errorf("two minutes after the repair: %+v", p)
		}
	}
}
