package check

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/truth"
)

func expectOnly(t *testing.T, name string, r *Result, rule Rule) {
	t.Helper()
	got := slices.Collect(maps.Keys(r.Broken))
	if rule == allowed && len(got) > 0 || rule != allowed && !slices.Equal(got, []Rule{rule}) {
		t.Errorf("%s: want %q, got:\n%s", name, rule, r.Details())
	}
}

// later asks the same of the same window, some minutes on.
func (w *world) later(by api.Time) {
	w.Query.Last, w.Query.From, w.Query.To = 0, w.Answer.From, w.Answer.To
	w.Sent, w.Received = nanos(w.Sent.Stamp()+by), nanos(w.Received.Stamp()+by)
	w.Answer.Watermark += by
}

func TestAnAddedSubregionHasItsPartThoughItsSensorsAreSilent(t *testing.T) {
	for name, tc := range map[string]struct {
		began api.Time
		label api.Label
		rule  Rule
	}{
		"it has begun":                   {start, api.Complete, answersTheQuery},
		"nobody took the growth":         {start, api.Complete, allowed},
		"it has not":                     {start + 2*minute, api.Complete, allowed},
		"the answer vouches for nothing": {start, api.Unavailable, allowed},
	} {
		w := newWorld()
		w.completed()
		w.Query.Subregions = nil
		if w.label(tc.label); tc.label == api.Unavailable {
			w.Answer.Subregions[0].Label, w.Answer.Subregions[0].Reason, w.Answer.Subregions[1].Reason = tc.label, "down", "down"
		}
		added := []Addition{{roster.Span{First: 2, Last: subregions - 1}, tc.began}}
		c := w.checker(Options{Network: Network{Added: added}})
		for s := 2; s < subregions && name == "nobody took the growth"; s++ {
			c.Untaken(s)
		}
		c.Exchange(&w.Exchange)
		expectOnly(t, name, c.Result(), tc.rule)
	}
}

func TestOnlyAShardThatDidNotAnswerMayGiveAnEmptyPart(t *testing.T) {
	for reason, rule := range map[string]Rule{"the audit is behind": nothingExpires, "no control process of shard 1 answered": allowed} {
		w := newWorld()
		w.hideOld()
		w.Answer.Subregions[1].Reason = reason
		expectOnly(t, reason, w.check(Options{Network: Network{Sharded: true}}), rule)
	}
}

func TestAnUnavailablePartStillListsWhatWasShown(t *testing.T) {
	for name, tc := range map[string]struct {
		plant func(*world)
		rule  Rule
	}{
		"all is there":  {func(*world) {}, allowed},
		"a gap is gone": {func(w *world) { w.Answer.Gaps = w.Answer.Gaps[1:] }, witnessedListed},
		"a row is gone": {func(w *world) { w.Answer.Readings = nil }, witnessedListed},
		"a gap is pending": {func(w *world) {
			w.Answer.Gaps, w.Answer.Pending = nil, []api.Pending{{Sensor: witnessed, Subregion: 1, Time: timeOf(witnessed), Band: *band(85, 90)}}
		}, allowed},
		"a control process has lost its disk": {func(w *world) { w.Answer.Gaps = nil; w.fault(truth.Wipe, "control 0", 0, timeOf(70)) }, allowed},
	} {
		first, w := newWorld(), newWorld()
		w.fault(truth.Kill, "storage 1", 1, timeOf(65))
		w.later(minute)
		w.label(api.Unavailable)
		tc.plant(w)
		c := w.checker(Options{})
		c.Exchange(&first.Exchange)
		c.Exchange(&w.Exchange)
		expectOnly(t, name, c.Result(), tc.rule)
	}
}

func TestAReadingIsLostOnlyWithEveryDiskThatHadIt(t *testing.T) {
	const struck = start + 2*minute
	for name, tc := range map[string]struct {
		plant func(*world)
		shown bool
		rule  Rule
	}{
		"a backup paused for a moment": {plant: func(w *world) {
			w.fault(truth.Pause, "storage 2", 2, timeOf(20))
			w.repair("storage 2", 2, timeOf(20)+1)
			w.wipe(1, timeOf(30))
		}, rule: storedSurvives},
		"a backup that is still out":             {plant: func(w *world) { w.fault(truth.Kill, "storage 2", 2, timeOf(20)); w.wipe(1, timeOf(30)) }},
		"two disks, soon after the receipt":      {plant: func(w *world) { w.wipe(1, timeOf(20)); w.wipe(2, timeOf(20)) }},
		"two disks, long after it":               {plant: func(w *world) { w.wipe(1, struck); w.wipe(2, struck) }, rule: storedSurvives},
		"three disks":                            {plant: func(w *world) { w.wipe(0, struck); w.wipe(1, struck); w.wipe(2, struck) }},
		"three disks, after it was in an answer": {plant: func(w *world) { w.wipe(0, struck); w.wipe(1, struck); w.wipe(2, struck) }, shown: true, rule: storedSurvives},
	} {
		w := newWorld()
		w.later(5 * minute)
		w.storedAsGap()
		tc.plant(w)
		c := w.checker(Options{})
		if tc.shown {
			c.history.sensor(stored).at(timeOf(stored)).returned = start + minute
		}
		c.Exchange(&w.Exchange)
		expectOnly(t, name, c.Result(), tc.rule)
	}
}

func TestEachRetentionCountsOnlyWhileItIsInForce(t *testing.T) {
	const short = 30 * time.Second
	edition := func(n string) api.Action { return api.Action{What: api.VerbGrow, Subject: "edition " + n} }
	command := func(at api.Time) api.Action {
		return api.Action{At: at, What: api.VerbSettings, Subject: "retention from 30s to 1h"}
	}
	undone := []RetentionChange{{Edition: 1, Retention: short}, {Edition: 2, Retention: time.Hour}}
	for name, tc := range map[string]struct {
		changes []RetentionChange
		shown   []api.Action
		rule    Rule
	}{
		"shortened":             {changes: []RetentionChange{{Edition: 1, Retention: short, NotBefore: start}}},
		"to be shortened later": {changes: []RetentionChange{{Edition: 1, Retention: short, NotBefore: start + 5*minute}}, rule: nothingExpires},
		"lengthened unseen":     {changes: undone, shown: []api.Action{edition("1")}},
		"lengthened long ago":   {changes: undone, shown: []api.Action{edition("1"), edition("2")}, rule: nothingExpires},
		"the same by a command": {changes: undone, shown: []api.Action{command(1), command(2)}, rule: nothingExpires},
	} {
		w := newWorld()
		w.label(api.Unavailable)
		w.Answer.Subregions[1].Reason = "the window reaches into expired data"
		w.observe(start-5*minute, nil, tc.shown...)
		expectOnly(t, name, w.check(Options{Network: Network{Retentions: tc.changes}}), tc.rule)
	}
}

func TestAnotherShardsRestartExcusesNoForgottenRecord(t *testing.T) {
	for merged, rule := range map[bool]Rule{false: recordsAreKept, true: allowed} {
		w := newWorld()
		w.observe(timeOf(10), nil, api.Action{At: start, What: "ack", Subject: "a"})
		w.fault(truth.Wipe, "control 2", 4, timeOf(11))
		w.observe(timeOf(12), nil)
		expectOnly(t, "a wipe", w.check(Options{Network: Network{Sharded: true}, Merges: func(int, int) bool { return merged }}), rule)
	}
}

func TestOnlyAnOutageOfItsOwnShardExcusesAnAlarmThatALookMissed(t *testing.T) {
	for name, tc := range map[string]struct {
		what         string
		merged, owns bool
		rule         Rule
	}{
		"its own is cut off":         {truth.Cut, true, true, allowed},
		"its own is only slow":       {slowFault, true, true, alarmIsSuspect},
		"another shard is cut off":   {truth.Cut, true, false, alarmIsSuspect},
		"another replica is cut off": {truth.Cut, false, true, alarmIsSuspect},
	} {
		w := newWorld()
		w.capture("sensor 7", 1)
		w.fault(tc.what, "control 2", 0, timeOf(19))
		w.repair("control 2", 0, timeOf(20))
		w.observe(timeOf(20), nil)
		w.observe(timeOf(21), []api.Alarm{{Kind: api.Misbehaviour, Subregions: []int{1}, Raised: w.Answer.From - minute}})
		expectOnly(t, name, w.check(Options{Merges: func(int, int) bool { return tc.merged }, Owns: func(int, int) bool { return tc.owns }}), tc.rule)
	}
}

// watched has 50 sensors report for four minutes, one in each 10 m of subregion 1, under one rule and with only the alarms that are given.
func watched(rule api.Threshold, value func(sensor int, t api.Time) float64, listed ...func(api.Time) api.Alarm) *Result {
	w := new(world)
	rule.Kind, rule.Level, rule.Over = "pressure", api.LevelWarning, api.Duration(2*time.Minute)
	for t := start; t < start+4*minute; t += 30 * second {
		for id := range 50 {
			taken := t + api.Time(id)*500
			events := store(id, taken, value(id, taken), 1)
			events[0].KM = 0.505 + float64(id)/100
			w.add(events...)
		}
	}
	for at := start; at < start+6*minute; at += 2 * second {
		w.observations = append(w.observations, loadgen.Observation{
			At: nanos(at), Rules: []api.Rule{{Name: "only", Threshold: rule}}, Nodes: []api.Node{{Subregion: 1, State: api.StateUp}},
		})
		for _, alarm := range listed {
			last := &w.observations[len(w.observations)-1]
			last.Alarms = append(last.Alarms, alarm(at))
		}
	}
	return w.checker(Options{Network: Network{Length: 500}}).Result()
}

func TestABoilMustAlarm(t *testing.T) {
	for name, tc := range map[string]struct {
		high []int
		due  bool
	}{
		"three sensors side by side": {[]int{20, 21, 22}, true},
		"the same at the border":     {[]int{47, 48, 49}, true},
		"three far apart":            {[]int{5, 21, 40}, false},
	} {
		r := watched(api.Threshold{Above: new(80.0), Share: 0.25, Count: 9, Within: 50}, func(sensor int, _ api.Time) float64 {
			return 50 + 60*float64(count(slices.Contains(tc.high, sensor)))
		})
		if (r.Broken[dangerIsShown] > 0) != tc.due || (r.Broken[dangerIsJudged] > 0) != tc.due {
			t.Errorf("%s: %s", name, r.Details())
		}
	}
}

func TestAPlainRiseMustAlarm(t *testing.T) {
	for slope, rule := range map[float64]Rule{8: dangerIsJudged, 5: allowed} {
		expectOnly(t, "a rise", watched(api.Threshold{Rise: new(5.0), Count: 20}, func(sensor int, t api.Time) float64 {
			return float64(40+sensor%5) + slope*between(start, t).Minutes()
		}), rule)
	}
}

func TestARevocationExcusesALaterSlotThatWasShownAsABandButNotAsARow(t *testing.T) {
	for asRow, rule := range map[bool]Rule{false: allowed, true: slotsAccounted} {
		w := newWorld()
		w.Answer.Gaps, w.Answer.Subregions[1].Retired = w.Answer.Gaps[:1], 1
		c := w.checker(Options{})
		c.Action(api.Action{At: timeOf(unheard) - second, What: api.VerbRevoke, Subject: "sensor 14"})
		r := c.history.sensor(unheard).at(timeOf(unheard))
		if r.shown = timeOf(20); asRow {
			r.returned = r.shown
		}
		c.Exchange(&w.Exchange)
		expectOnly(t, fmt.Sprint("as a row: ", asRow), c.Result(), rule)
	}
}

func TestAnEnrolledSpareThatIsRevokedUnheardIsCounted(t *testing.T) {
	for retired, rule := range map[int]Rule{1: allowed, 0: excusesAreCounted} {
		w := newWorld()
		w.completed()
		w.add(produce(700, timeOf(41), 90, 1))
		w.Answer.Subregions[1].Expected, w.Answer.Subregions[1].WitnessedOnly = 3-retired, 2-retired
		w.Answer.Subregions[1].Retired = retired
		c := w.checker(Options{})
		c.Confirmed(api.Action{At: timeOf(20), What: api.VerbEnroll, Subject: "sensor 700"}, timeOf(21))
		c.Action(api.Action{At: timeOf(35), What: api.VerbRevoke, Subject: "sensor 700"})
		c.Exchange(&w.Exchange)
		expectOnly(t, fmt.Sprint(retired, " retired"), c.Result(), rule)
	}
}

func TestAMarkedListTakesNoFalseAlarmOffTheCount(t *testing.T) {
	w := newWorld()
	w.observe(timeOf(20), []api.Alarm{{ID: "a", Kind: api.Misbehaviour, Subregions: []int{1}}})
	w.observe(timeOf(21), nil)
	w.observations[1].Short = true
	if got := w.checker(Options{}).Result().FalseAlarms; got != 1 {
		t.Errorf("%d false alarms", got)
	}
}
