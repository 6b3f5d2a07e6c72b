package watch

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/parttest"
)

// field is a rig whose subregion 2 has 200 sensors, which stand evenly along it in the order of their ids.
type field struct {
	*rig
	members []roster.SensorID
	// dead has when each stops reporting, and wet those that read 110 kPa.
	dead map[roster.SensorID]roster.Time
	wet  []roster.SensorID
}

func newField(t *testing.T, adjust ...func(*roster.Config)) *field {
	r := newRig(t, append([]func(*roster.Config){func(c *roster.Config) { c.Period, c.Sensors[2] = 30*time.Second, 200 }}, adjust...)...)
	return &field{rig: r, members: r.Plan.Members(2)[:200], dead: map[roster.SensorID]roster.Time{}}
}

func (f *field) cellOf(id roster.SensorID) uint8 {
	home, member := f.Plan.Home(id)
	return uint8(member * 256 / f.Plan.Sensors[home])
}

func (f *field) retire(id roster.SensorID) {
	f.dead[id] = f.Now()
	f.Ledger.Obey(f.Ledger.NewOrder(f.Now(), f.Now(), id, ledger.Retire))
}

// run has the living report for some time, and calls look every two seconds.
func (f *field) run(d time.Duration, look func()) {
	for end := f.Now().Add(d); f.Now() < end; look() {
		before := f.Now()
		f.After(2 * time.Second)
		for s := range f.Plan.Subregions() {
			var due []*report.Report
			for _, id := range f.Plan.Members(s)[:f.Plan.Sensors[s]] {
				rep := parttest.Reading(id, f.Plan.LastDue(id, f.Now()))
				if rep.Subregion, rep.X, rep.Value = s, f.cellOf(id), 500; slices.Contains(f.wet, id) {
					rep.Value = 1100
				}
				if died, dies := f.dead[id]; rep.Period != f.Plan.LastDue(id, before) && (!dies || f.Now() < died) {
					due = append(due, rep)
				}
			}
			if len(due) > 0 {
				f.LogIn(s, f.Entries(due...)...)
			}
			f.watcher.WatchAudible(s)
			f.watcher.states.of(f.watcher.layout.Subregion(s)).health.observe(f.Now(), true)
		}
	}
}

// Patches drown in three places, moments or minutes apart, among sensors of which some are retired. The operator
// answers each ask at once, or never. A cell of each patch must ask within two periods and the lag.
func TestRandomDrowningsAreEachShownInTheirPlace(t *testing.T) {
	for seed := range uint64(36) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, answer := rand.New(rand.NewPCG(seed, 6)), []alarm.Step{0, alarm.Acknowledge, alarm.Clear}[seed%3]
			f := newField(t, func(c *roster.Config) { c.Lag = time.Duration(18+random.IntN(3)*30) * time.Second })
			look := func() {
				f.watcher.WatchSilence(f.Sub.Index)
				if open := f.Sub.Alarms.Standing(api.Silence, ""); open != nil && answer != 0 && !open.Answered() {
					f.Office.RecordEvent(f.Sub, open.Answer(f.Now(), answer, api.Action{At: f.Now().Stamp()}))
				}
			}
			f.run(2*f.Plan.Period+f.Plan.Lag, func() {})
			serving, retired := slices.Clone(f.members), 0.3*float64(random.IntN(2))
			serving = slices.DeleteFunc(serving, func(id roster.SensorID) bool {
				if random.Float64() < retired {
					f.retire(id)
				}
				return f.dead[id] != 0
			})
			var patches [][]roster.SensorID
			at := f.Now().Add(3 * f.Plan.Period)
			for _, quarter := range random.Perm(4)[:3] { // each begins in a cell of its own
				at = at.Add(time.Duration(random.IntN(100)) * time.Second)
				patches = append(patches, serving[quarter*len(serving)/4:][:3+random.IntN(4)])
				for _, id := range patches[len(patches)-1] {
					f.dead[id] = at
				}
			}
			allowed := 2*f.Plan.Period + f.Plan.Lag + 3*time.Second
			f.run(at.Sub(f.Now())+allowed+time.Minute, look)

			var asks []alarm.Ask
			for _, e := range f.Sub.Alarms.OfKind(api.Silence) {
				asks = append(asks, e.Asks...)
			}
			for _, patch := range patches {
				drowned := f.dead[patch[0]]
				if !slices.ContainsFunc(asks, func(ask alarm.Ask) bool {
					inside := func(id roster.SensorID) bool { _, open := ask.Cells.At(1 + f.Plan.CellOf(f.cellOf(id))); return open }
					return drowned < ask.At && ask.At <= drowned.Add(allowed) && slices.ContainsFunc(patch, inside)
				}) {
					t.Errorf("no ask has shown the %d sensors that drowned at km %v", len(patch), f.Plan.KM(2, f.cellOf(patch[0])))
				}
			}
			if len(asks) > 3*len(patches) {
				t.Errorf("it asked %d times", len(asks))
			}
		})
	}
}

func TestASilenceAsksAgainInOneCellOnlyForEachFurtherPatch(t *testing.T) {
	t.Parallel()
	f := newField(t)
	asksAfter := func(drowned []roster.SensorID) int {
		for _, id := range drowned {
			f.dead[id] = f.Now()
		}
		f.run(3*time.Minute, func() { f.watcher.WatchSilence(f.Sub.Index) })
		return len(f.Sub.Alarms.Latest(api.Silence).Asks)
	}
	f.run(3*time.Minute, func() {})
	first := asksAfter(f.members[10:13])
	if more, lone, patch := asksAfter(f.members[13:15]), asksAfter(f.members[150:151]), asksAfter(f.members[15:18]); more != first || lone != first || patch != first+1 {
		t.Errorf("it has asked %d, %d, %d and %d times", first, more, lone, patch)
	}
}

func TestTheDefaultRulesCountTheSensorsInService(t *testing.T) {
	t.Parallel()
	f := newField(t)
	look := func() { f.watchDanger(f.Sub) }
	f.run(time.Minute, look)
	for member, id := range f.members {
		if member%10 > 1 {
			f.retire(id)
		}
	}
	if f.run(3*time.Minute, look); f.dangerAsks() > 0 {
		t.Fatal("retirements alone raise an alarm")
	}
	f.wet = []roster.SensorID{f.members[1], f.members[51], f.members[101], f.members[151]}
	if f.run(130*time.Second, look); f.standing("severe high pressure") == nil {
		t.Fatalf("a fifth of the readings are at 110 kPa, with the alarms %+v", alarm.Group(f.Sub.Alarms.Episodes()))
	}
	asked := f.dangerAsks()
	for _, member := range []int{11, 21, 61, 71, 111, 121, 161, 171} {
		f.retire(f.members[member])
	}
	if f.run(2*time.Minute, look); f.dangerAsks() > asked || strings.Contains(f.briefed().openDanger(2).Reason, "taken away") {
		t.Errorf("further retirements make it %+v", alarm.Group(f.Sub.Alarms.Episodes()))
	}
	f.wet = nil
	if f.run(6*time.Minute, look); f.briefed().openDanger(2) != nil {
		t.Error("sensors that were retired before the flood hold its alarm open")
	}
}

func TestRetiringTheDeadEndsADangerUnlessItsPlaceIsUnheard(t *testing.T) {
	t.Parallel()
	for _, placeHeard := range []bool{true, false} {
		f := newField(t)
		look := func() { f.watchDanger(f.Sub) }
		f.run(time.Minute, look)
		f.wet = f.members[:40]
		f.run(time.Minute, look)
		for member, id := range f.members {
			if member%10 > 1 || !placeHeard && member < 100 {
				f.retire(id)
			}
		}
		f.wet = nil
		f.run(4*time.Minute, look)
		if e := f.Sub.Alarms.Latest(api.Danger); e.Open() == placeHeard || e.Open() && !strings.Contains(e.Reason, "Too few sensors") {
			t.Errorf("its place is heard: %v; it is open: %v; %s", placeHeard, e.Open(), e.Reason)
		}
	}
}

// The flood is judged afterwards, in one look with the enrolments. It has too few readings for the counts of a full subregion.
func TestLaterEnrolmentsHideNoFloodInABacklog(t *testing.T) {
	t.Parallel()
	for _, enrolled := range []bool{false, true} {
		f := newField(t)
		for member, id := range f.members {
			if member%10 > 1 {
				f.retire(id)
			}
		}
		f.run(3*time.Minute, func() {})
		f.wet = []roster.SensorID{f.members[1], f.members[51], f.members[101], f.members[151]}
		f.run(2*time.Minute, func() {})
		f.wet = nil
		f.run(2*time.Minute, func() {})
		for id := range f.dead {
			if enrolled {
				f.Ledger.Obey(f.Ledger.NewOrder(f.Now(), f.Now(), id, ledger.Enroll))
				delete(f.dead, id)
			}
		}
		f.run(2*time.Minute, func() {})
		if f.run(6*time.Minute, func() { f.watchDanger(f.Sub) }); f.dangerAsks() != 1 {
			t.Errorf("enrolled: %v; it asks %d times", enrolled, f.dangerAsks())
		}
	}
}

// With no sensor in service the rules look back for many minutes, in which a short flood is too small a share.
func TestEarlierRetirementsLowerNoFloodInABacklog(t *testing.T) {
	t.Parallel()
	f := newField(t)
	for _, id := range f.members {
		f.retire(id)
	}
	f.run(2*time.Minute, func() {})
	for member, id := range f.members {
		if member%10 <= 1 {
			f.Ledger.Obey(f.Ledger.NewOrder(f.Now(), f.Now(), id, ledger.Enroll))
			delete(f.dead, id)
		}
	}
	f.run(3*time.Minute, func() {})
	f.wet = []roster.SensorID{f.members[1], f.members[51], f.members[101], f.members[151]}
	f.run(150*time.Second, func() {})
	f.wet = nil
	f.run(2*time.Minute, func() {})
	f.run(6*time.Minute, func() { f.watchDanger(f.Sub) })
	if !slices.ContainsFunc(f.Sub.Alarms.Episodes(), func(e alarm.Episode) bool { return alarm.Incident{e}.Alarm().Level == api.LevelAction }) {
		t.Errorf("the alarms are %+v", alarm.Group(f.Sub.Alarms.Episodes()))
	}
}
