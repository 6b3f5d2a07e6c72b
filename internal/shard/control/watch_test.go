package control

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/office"
	"example.com/levee/internal/shard/view"
)

// stands reports whether subregion 2 has an open alarm of a kind.
func (r *rig) stands(kind api.AlarmKind) bool {
	e := r.sub.alarms.Latest(kind)
	return e != nil && e.Open()
}

// until watches subregion 2 once a second, and returns how long its alarm takes to open or close, or -1.
func (r *rig) until(kind api.AlarmKind, open bool, watch func(s int)) int {
	for seconds := range 700 {
		watch(r.sub.index)
		if r.stands(kind) == open {
			return seconds
		}
		r.after(time.Second)
	}
	return -1
}

func TestANodesAlarmOpensAndClosesFiveSecondsAfterEachChange(t *testing.T) {
	for name, tc := range map[string]struct {
		fail  func(*rig)
		level int
	}{
		"down":                {func(r *rig) { r.primary.down = true }, alarm.LevelDown},
		"it has no backup":    {func(r *rig) { r.primary.trouble = message.NoBackup }, alarm.LevelImpaired},
		"it hears no sensors": {func(r *rig) { r.primary.trouble = message.RadioQuiet }, alarm.LevelImpaired},
	} {
		r := newRig(t)
		tc.fail(r)
		want := 5 * time.Second
		if r.primary.trouble == message.RadioQuiet {
			want += alarm.RadioPatience(r.Plan.AsPlanned(), 2)
		}
		r.watcher.WatchNode(r.sub.index)
		r.after(want - 1)
		if r.watcher.WatchNode(r.sub.index); r.stands(api.NodeDown) {
			t.Errorf("%s: it opens within %v", name, want)
		}
		r.after(1)
		if r.watcher.WatchNode(r.sub.index); !r.stands(api.NodeDown) || r.sub.alarms.Latest(api.NodeDown).Standing[0].Level != tc.level {
			t.Fatalf("%s: after %v, %+v", name, want, r.Episodes())
		}
		r.after(time.Minute)
		r.primary.down, r.primary.trouble = false, message.Well
		if got := r.until(api.NodeDown, false, r.watcher.WatchNode); got != 5 {
			t.Errorf("%s: it closes after %d s", name, got)
		}
	}
}

func TestOnlyAnUnbrokenMinuteOfCatchingUpIsAnIncident(t *testing.T) {
	r := newRig(t)
	lags := &r.sub.holders[0].lagging
	*lags = true
	if got := r.until(api.NodeDown, true, r.watcher.WatchNode); got != -1 {
		t.Errorf("it is called down after %d s", got)
	}
	r.watcher.WatchStuck(r.sub.index)
	r.after(50 * time.Second)
	if got := r.until(api.NodeDown, true, r.watcher.WatchStuck); got != 60 {
		t.Errorf("it opens after %d s", got)
	}
	r.after(4 * time.Second)
	r.watcher.WatchStuck(r.sub.index)
	*lags, r.primary.down = false, true
	if got := r.until(api.NodeDown, false, r.watcher.WatchStuck); got != 5 {
		t.Errorf("it closes after %d s", got)
	}
}

func TestAProcessJustBackFromAPauseAccusesNobody(t *testing.T) {
	r := newRig(t)
	r.SawControl(r.now(), 1, false)
	r.after(time.Minute) // that it was not heard meanwhile counts for nothing
	r.startup.blindAt = r.now()
	for seconds := range 16 {
		r.SawControl(r.now(), 1, false)
		if raised := len(r.Episodes()) > 0; raised != (seconds >= 5) {
			t.Fatalf("after %d s: %+v", seconds, r.Episodes())
		}
		r.after(time.Second)
	}
}

func TestSilenceIsJudgedOnlyFromALogThatHasBeenRead(t *testing.T) {
	r := newFloodRig(t)
	r.after(time.Minute)
	r.sub.holders[0].lagging = true
	if r.watcher.WatchSilence(r.sub.index); r.stands(api.Silence) {
		t.Error("an unread log is taken for silence")
	}
	r.sub.holders[0].lagging = false
	if r.watcher.WatchSilence(r.sub.index); !r.stands(api.Silence) || r.Maintenance(r.now(), 2) != nil {
		t.Fatalf("a minute of silence gives %+v", r.Episodes())
	}
	r.after(time.Minute)
	r.watcher.WatchSilence(r.sub.index)
	for _, back := range []roster.Period{4, 3, 2, 1} {
		r.allReport(r.Plan.LastDue(29, r.now()) + 1 - back)
	}
	if got := r.until(api.Silence, false, r.watcher.WatchSilence); got != 5 {
		t.Errorf("it closes %d s after they are heard", got)
	}
}

// inSlotOrder returns a subregion's sensors in the order in which its log has their readings, if none is late.
func (r *rig) inSlotOrder(subregion int) []roster.SensorID {
	ids := slices.Values(r.Plan.Members(subregion)[:r.Plan.Sensors[subregion]])
	return slices.SortedFunc(ids, func(a, b roster.SensorID) int { return cmp.Compare(r.Plan.Phase(a), r.Plan.Phase(b)) })
}

// Every storage node is well, but subregion 2's alarming readings need a resend.
func TestTheDetectorsFindingOpensAndClosesAnAlarm(t *testing.T) {
	for name, tc := range map[string]struct {
		hinder func(*rig)
		alarms bool
	}{
		"its node is well":  {func(*rig) {}, true},
		"its node is not":   {func(r *rig) { r.sub.holders[0].lagging = true; r.watcher.WatchNode(r.sub.index) }, false},
		"its node faltered": {func(r *rig) { r.primary.faltered = true }, false},
	} {
		r := newRig(t, func(c *roster.Config) { c.Sensors = slices.Repeat([]int{200}, 5) })
		r.watcher.WatchNode(r.sub.index)
		for p := roster.Period(60); p < 66; p++ {
			r.at(r.Plan.PeriodStart(p+1) - 1)
			for _, id := range r.inSlotOrder(2) {
				rep := &report.Report{Header: report.Header{Slot: roster.Slot{Sensor: id, Period: p}, Subregion: 2, HasReading: true, Value: 500}}
				if id%4 == 1 && p >= 63 && roster.Period(id/4%3) == p%3 {
					rep.Value, rep.Attempt = 900, 1
				}
				r.reader.detector.Report(r.now(), 2, rep, nil, nil)
			}
			tc.hinder(r)
			r.watchLosses()
		}
		if r.stands(api.Misbehaviour) != tc.alarms || tc.alarms && len(r.sub.alarms.Doubts()) != 1 {
			t.Errorf("%s: %+v", name, r.Episodes())
		}
		r.after(11 * time.Minute)
		if r.watchLosses(); r.stands(api.Misbehaviour) {
			t.Errorf("%s: it stays open", name)
		}
	}
}

func TestAnAlarmIsPlacedWhereItsSuspectsWereHeard(t *testing.T) {
	r := newFloodRig(t)
	e := &alarm.Event{Suspects: []message.Name{message.SensorName(22)}, Proven: []message.Name{message.SensorName(34)}}
	r.office.RecordEvent(r.sub.view, e)
	if e.KM.From < 1.09 || e.KM.From > 1.1 || e.KM.To < 1.69 || e.KM.To > 1.7 {
		t.Errorf("it is at km %v", e.KM)
	}
}

func TestVitalsAreTakenOnlyOfThisProcessAndItsStorageNodes(t *testing.T) {
	full := api.Vitals{Version: "v1.2", DiskFree: 1, DiskSize: 1 << 40}
	self, other := message.Addr{Role: message.Control}, message.Addr{Role: message.Control, Index: 1}
	r := newRig(t)
	for _, who := range []message.Addr{other, {Role: message.Storage, Index: 9}, self, r.primary.addr} {
		r.TakeVitals(r.now(), who, full)
	}
	r.watcher.WatchDisks()
	var processes []string
	for _, e := range r.Episodes() {
		for _, f := range e.Standing {
			processes = append(processes, f.Process)
		}
	}
	if slices.Sort(processes); !slices.Equal(processes, []string{"", self.String()}) || r.Vitals(self).Version != "v1.2" || r.Vitals(other).Version != "" {
		t.Errorf("the alarms are %+v", r.Episodes())
	}
}

func TestIsolationIsRaisedOnlyWhereANodeIsOutAndHasNoAlarm(t *testing.T) {
	for name, tc := range map[string]struct {
		edit   func(*rig)
		raised bool
	}{
		"its node is out":     {func(*rig) {}, true},
		"its node is well":    {func(r *rig) { r.watcher.WatchNode(r.sub.index) }, false},
		"it has just started": {func(r *rig) { r.startup.began = r.steady().Add(1 - view.SettleAfter) }, false},
		"it has settled":      {func(r *rig) { r.startup.began = r.steady().Add(-view.SettleAfter) }, true},
		"its node's alarm":    {func(r *rig) { r.office.Raise(r.sub.view, alarm.Finding{Kind: api.NodeDown}) }, false},
	} {
		r := newRig(t)
		r.probes.isolated.Store(true)
		tc.edit(r)
		if r.watcher.WatchIsolation(r.sub.index); (r.sub.alarms.Standing(alarm.Isolation, "") != nil) != tc.raised {
			t.Errorf("%s: %+v", name, r.Episodes())
		}
	}
}

func TestAProcessRaisesNothingBeforeItHasCaughtUpOrAboutAnotherShard(t *testing.T) {
	r := newRig(t, func(c *roster.Config) { c.ShardSize = 2 })
	r.primary.down = true
	if got := r.until(api.NodeDown, true, r.watcher.WatchNode); r.layout.owned.Contains(2) || got != -1 {
		t.Errorf("another shard's node is called down after %d s", got)
	}
	r = newRig(t)
	r.startup.ready.Store(false)
	r.sub.holders[0].lagging = true
	r.TakeVitals(r.now(), r.primary.addr, api.Vitals{DamagedStores: 1})
	if r.until(api.NodeDown, true, r.watcher.WatchStuck); len(r.Episodes()) > 0 {
		t.Errorf("before catching up: %+v", r.Episodes())
	}
}

func TestABorderDoesNotHideAClusterOfSilentSensors(t *testing.T) {
	// fewest returns how many must be lost at once for an alarm in subregion 2, if only so many of them are in it.
	fewest := func(inside int) int {
		for lost := 1; lost < 10; lost++ {
			r := newRig(t, func(c *roster.Config) { c.Sensors = slices.Repeat([]int{200}, 5) })
			for n := range lost {
				rep := readingOf(roster.SensorID(400+n), 59)
				rep.Subregion, rep.X = 2, 255
				if n >= inside {
					rep.Subregion, rep.X = 3, 0
				}
				r.logIn(rep.Subregion, r.entries(rep)...)
			}
			var others []*report.Report
			for id := 400 + lost; id < 600; id++ {
				others = append(others, readingOf(roster.SensorID(id), 65))
				others[len(others)-1].Subregion = 2
			}
			r.at(r.Plan.PeriodStart(66))
			r.log(others...)
			if _, clustered := r.watcher.SilentIn(r.now(), 2); clustered {
				return lost
			}
		}
		return -1
	}
	if inside, astride := fewest(10), fewest(1); inside != 3 || astride != inside {
		t.Errorf("it takes %d inside, and %d astride the border", inside, astride)
	}
}

// A process that wakes from a pause can read the records before it has found that its date is old.
func TestWhatAProcessKnewBeforeATroubleEndsNoClearOfIt(t *testing.T) {
	r := newRig(t)
	r.clock.read(r.now().Add(time.Second))
	later := r.now().Add(time.Minute)
	r.office.RecordEvent(r.sub.view, &alarm.Event{At: later, Step: alarm.Raise, Finding: alarm.Finding{Kind: api.Silence}})
	r.office.RecordEvent(r.sub.view, r.sub.alarms.Open()[0].Answer(later+1, alarm.Clear, api.Action{}))
	if r.office.End(r.sub.view, api.Silence, ""); len(r.records()) != 2 {
		t.Errorf("there are %d records", len(r.records()))
	}
}

func TestASensorThatWasNeverHeardGivesNoPlace(t *testing.T) {
	if km := alarm.LastHeardAt([]api.Sensor{{X: 100}, {X: 700, LastHeard: new(roster.Time(1).Stamp())}}); km.From != 0.7 || km.To != 0.7 {
		t.Errorf("they are at km %v", km)
	}
}

func TestIsolationThatTheOtherReplicaRaisedIsNotRaisedAgain(t *testing.T) {
	r := newRig(t)
	r.probes.isolated.Store(true)
	r.office.Record(r.sub.view, office.Record{Event: &alarm.Event{At: r.now(), Step: alarm.Raise, Finding: alarm.Finding{Kind: alarm.Isolation}}}, nil)
	for range 10 {
		r.after(time.Minute)
		r.watcher.WatchIsolation(r.sub.index)
	}
	if len(r.records()) != 1 {
		t.Errorf("there are %d records", len(r.records()))
	}
}

func TestTheWatchesStopAtAShardsEdge(t *testing.T) {
	r := newRig(t, func(c *roster.Config) { c.Sensors, c.ShardSize = slices.Repeat([]int{10}, 9), 3 })
	r.log(readingOf(21, 50))
	r.watchLosses()
	e := &alarm.Event{Suspects: []message.Name{message.SensorName(41)}}
	r.office.RecordEvent(r.layout.subregion(r.layout.followed.Last).view, e)
	if silent, clustered := r.watcher.SilentIn(r.now(), 2); len(silent) != 10 || !clustered || e.KM != (api.KMRange{}) {
		t.Errorf("%d are silent, and a stranger is at km %v", len(silent), e.KM)
	}
}

func TestAnotherControlsAlarmOpensAndClosesFiveSecondsAfterEachChange(t *testing.T) {
	r := newRig(t)
	for seconds := range 30 {
		r.SawControl(r.now(), 1, seconds < 3 || seconds >= 20)
		e := r.layout.keeper().alarms.Latest(api.ControlDown)
		if open := e != nil && e.Open(); open != (seconds >= 7 && seconds < 25) {
			t.Fatalf("after %d s: %+v", seconds, e)
		}
		r.after(time.Second)
	}
}

// It answers over HTTP, but reads no log.
func TestAReplicaThatHasMissedAnUpgradeHasAnAlarm(t *testing.T) {
	r := newRig(t)
	refusal := "control 1 runs another release"
	r.OtherRelease = func(message.Addr) string { return refusal }
	for _, open := range []bool{true, false} {
		for range 10 {
			r.SawControl(r.now(), 1, true)
			r.after(time.Second)
		}
		if all := r.Episodes(); len(all) != 1 || all[0].Open() != open || !strings.Contains(all[0].Reason, "runs another release") {
			t.Fatalf("with the refusal %q: %+v", refusal, all)
		}
		refusal = ""
	}
}

func TestAStorageNodesRestartEndsTheClearOfItsDiskTrouble(t *testing.T) {
	r := newRig(t)
	damaged := func() bool {
		for range 20 {
			r.after(time.Second)
			r.watcher.TakeVitals(r.primary.addr, api.Vitals{DiskFree: 1 << 40, DiskSize: 1 << 40, DamagedStores: 1})
			r.watcher.WatchDisks()
		}
		return r.stands(api.Disk)
	}
	damaged()
	r.office.RecordEvent(r.sub.view, r.sub.alarms.Latest(api.Disk).Answer(r.now(), alarm.Clear, api.Action{}))
	if damaged() {
		t.Fatal("the clear does not hold")
	}
	if r.primary.restarts++; !damaged() {
		t.Error("the store that it has set aside since passes for the last")
	}
}
