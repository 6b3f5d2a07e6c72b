package sim_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/run/sim"
)

// narrowLevee has the default density, in subregions of 200 m.
const narrowLevee = "layout: {subregions: 7, sensors: 80, length: 200}\nmobility: {roam: 40}\n"

// The outages begin at 40 s. Subregion 3 lies in the middle of each.
var outagesAroundThree = map[string]struct {
	fault, more string
	within      time.Duration
}{
	"a dead node in a flood": {"{what: kill, who: storage 3, at: 40s}", "values: {floods: [{subregions: 2-4, at: 20s, share: 0.5}]}", 120 * time.Second},
	"a lost tower":           {"{what: cut, who: storage 1-5, from: backhaul, at: 40s}", "", 150 * time.Second},
	"a power cut":            {"{what: power-loss, who: storage 1-6, at: 40s}", "", 150 * time.Second},
	"a tower of two shards":  {"{what: cut, who: storage 2-6, from: backhaul, at: 40s}", "deployment: {shard_size: 3}", 150 * time.Second},
}

func alarmIn(subregion int, alarms []api.Alarm) *api.Alarm {
	if i := slices.IndexFunc(alarms, func(a api.Alarm) bool { return slices.Contains(a.Subregions, subregion) }); i >= 0 {
		return &alarms[i]
	}
	return nil
}

func TestADrowningAlarmsInAnOutageAndTheLivingDoNot(t *testing.T) {
	t.Parallel()
	for name, c := range outagesAroundThree {
		for _, drowning := range []struct {
			share float64
			at    time.Duration
		}{{0.33, 40 * time.Second}, {0.33, 5 * time.Minute}, {1, 3 * time.Minute}} {
			t.Run(fmt.Sprint(name, drowning), func(t *testing.T) {
				t.Parallel()
				w := watch(t, fmt.Sprintf("%s%s\nfaults: [%s, {what: kill, who: subregion 3, share: %v, at: %v}]", narrowLevee, c.more, c.fault, drowning.share, drowning.at))
				if early := w.alarmsAt(drowning.at, api.Silence); len(early) > 0 {
					t.Errorf("with nobody dead: %+v", early)
				}
				a := alarmIn(3, w.alarmsAt(drowning.at+c.within, api.Silence))
				if a == nil || a.Closed != nil {
					t.Fatalf("after %v there is no alarm", c.within)
				}
				if c.more == "" && check.SaysStopped(a) {
					t.Errorf("it cannot know that, but says: %s", a.Reason)
				}
			})
		}
	}
}

// A place from before the outage says nothing of where a sensor was when it drowned.
func TestASecondDrowningInALongOutageAsksAgainAndHasNoPlace(t *testing.T) {
	t.Parallel()
	w := watch(t, narrowLevee+`faults: [{what: cut, who: storage 1-5, from: backhaul, at: 40s},
  {what: kill, who: subregion 3, share: 0.15, at: 4m}, {what: kill, who: subregion 3, share: 0.33, at: 8m}]`)
	first := alarmIn(3, w.alarmsAt(8*time.Minute, api.Silence))
	if first == nil || !slices.ContainsFunc(first.Cells, func(c api.CellRun) bool { return c.Unplaced }) || first.KM.From > 0.6 || first.KM.To < 0.8 {
		t.Fatalf("the first is %+v", first)
	}
	if second := alarmIn(3, w.alarmsAt(8*time.Minute+150*time.Second, api.Silence)); second.Raised <= first.Raised {
		t.Errorf("the second asks nobody: %+v", second)
	}
}

// The alarm has counted every sensor there, dead or alive, so a drowning passes none of its steps.
func TestADrowningAsksWhereItsWholeSubregionIsUnheardAlready(t *testing.T) {
	t.Parallel()
	const drowns = 7 * time.Minute
	for _, verb := range []string{api.VerbAck, api.VerbClear} {
		t.Run(verb, func(t *testing.T) {
			t.Parallel()
			w := watch(t, fmt.Sprintf(`layout: {subregions: 7, sensors: 80, length: 200}
mobility: {min_speed: 0, max_speed: 0}
faults: [{what: strand, who: subregion 3, at: 40s, for: 4m},
  {what: cut, who: storage 1-5, from: backhaul, at: 4m}, {what: kill, who: subregion 3, share: 0.33, at: %v}]`, drowns))
			asking := func(at time.Duration) *api.Alarm {
				return alarmIn(3, slices.DeleteFunc(w.alarmsAt(at, api.Silence), func(a api.Alarm) bool { return a.Closed != nil || a.Acknowledged != nil }))
			}
			w.ActOnAlarm(asking(drowns-20*time.Second).ID, verb)
			if a := asking(drowns + 30*time.Second); a != nil {
				t.Fatalf("it asks before it can know: %+v", a)
			}
			a := asking(drowns + 120*time.Second)
			if a == nil || !strings.Contains(a.Reason, "word of most others") {
				t.Fatalf("after the drowning it has %+v", a)
			}
			w.ActOnAlarm(asking(drowns+150*time.Second).ID, verb)
			if a := asking(drowns + 5*time.Minute); a != nil {
				t.Errorf("it asks again: %+v", a)
			}
		})
	}
}

func TestAGroupThatRollsLackedForAWhileHidesNoDrowningOfItsSize(t *testing.T) {
	t.Parallel()
	const drowns = 12 * time.Minute
	w := watch(t, fmt.Sprintf(`layout: {subregions: 7, sensors: 80, length: 200}
mobility: {min_speed: 0, max_speed: 0}
faults: [{what: strand, who: subregion 3, at: 40s, for: 4m}, {what: cut, who: storage 1-5, from: backhaul, at: 4m},
  {what: strand, who: subregion 3, share: 0.35, at: 7m, for: 3m}, {what: kill, who: subregion 3, share: 0.2, at: %v}]`, drowns))
	before := alarmIn(3, w.alarmsAt(drowns, api.Silence))
	if after := alarmIn(3, w.alarmsAt(drowns+120*time.Second, api.Silence)); after.Raised <= before.Raised {
		t.Errorf("the drowning asks nobody: %+v", after)
	}
}

func TestANewBoilAlarmsInAnOutage(t *testing.T) {
	t.Parallel()
	const begins = 4 * time.Minute
	for name, c := range outagesAroundThree {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// In the flood it is the boil that is far worse. Otherwise an older one stands two subregions away.
			values := fmt.Sprintf("values: {boils: [{km: 0.3, width: 60, lift: 70, at: 1m}, {km: 0.7, width: 60, lift: 55, at: %v}]}\n%s", begins, c.more)
			if name == "a dead node in a flood" {
				values = fmt.Sprintf("values: {floods: [{subregions: 2-4, at: 20s, share: 0.5}], boils: [{km: 0.7, width: 60, lift: 150, at: %v}]}", begins)
			}
			inBoil := func(c api.CellRun) bool {
				return c.KM.From <= 0.7 && 0.7 <= c.KM.To && (c.Step > 0 || name != "a dead node in a flood")
			}
			w := watch(t, narrowLevee+values+"\nfaults: ["+c.fault+"]")
			a := alarmIn(3, w.alarmsAt(begins+c.within, api.Danger))
			if began := sim.Start.Add(begins).Stamp(); a == nil || a.Raised <= began || !slices.ContainsFunc(a.Cells, inBoil) {
				t.Errorf("after %v it has asked nobody: %+v", c.within, a)
			}
		})
	}
}
