package check

import (
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/truth"
)

// Node 1 is down as the alarm is filed. Then node 0 is cut off, node 2 loses its disk, and so does the only control process.
func TestARecordIsNotMissedWhileItsOnlyCopyIsOutOfReach(t *testing.T) {
	const filed, struck, looked = start + minute, start + 3*minute, start + 6*minute
	type faults struct {
		back, cut, healed, wiped api.Time
		control                  string
		shownElsewhere           bool
	}
	for name, tc := range map[string]struct {
		change func(*faults)
		broken int
	}{
		"all four faults":                       {func(*faults) {}, 0},
		"the cut has healed":                    {func(f *faults) { f.healed = looked - minute }, 1},
		"node 1 was back in time to get a copy": {func(f *faults) { f.back = struck - minute }, 1},
		"node 1 met node 0 before the cut":      {func(f *faults) { f.cut = struck + minute }, 1},
		"node 1 met node 2 before the wipe":     {func(f *faults) { f.wiped = struck + minute }, 1},
		"the control process kept its disk":     {func(f *faults) { f.control = truth.Kill }, 1},
		"another replica shows it":              {func(f *faults) { f.shownElsewhere = true }, 1},
	} {
		f := faults{back: struck + 10*second, cut: struck, healed: looked + minute, wiped: struck, control: truth.Wipe}
		tc.change(&f)
		w, alarms := new(world), []api.Alarm{{ID: "a", Kind: api.NodeDown, Subregions: []int{1}}}
		outage := func(what, who string, s int, from, to api.Time) {
			w.fault(what, who, s, from)
			w.repair(who, s, to)
		}
		outage(truth.Kill, "storage 1", 1, start, f.back)
		outage(truth.Cut, "storage 0", 0, f.cut, f.healed)
		outage(truth.Wipe, "storage 2", 2, f.wiped, f.wiped+second)
		outage(f.control, "control 0", 0, struck, struck+second)
		w.observe(filed, alarms)
		if f.shownElsewhere {
			w.observe(looked-1, alarms)
			w.observations[1].Control = 1
		}
		w.observe(looked, nil)
		if r := w.checker(Options{}).Result(); r.Broken[recordsAreKept] != tc.broken {
			t.Errorf("%s: %s", name, r.Details())
		}
	}
}

func TestANodeDownMayBecomeAControlDownOnlyWhileJustAProcessIsOut(t *testing.T) {
	const shown, looked = start + minute, start + 2*minute
	ack := api.Action{What: api.VerbAck, Subject: "a", At: shown}
	for name, tc := range map[string]struct {
		change func(*api.Alarm)
		kept   bool
	}{
		"the node has recovered":    {func(*api.Alarm) {}, true},
		"the node is still down":    {func(a *api.Alarm) { a.Subregions = []int{1} }, false},
		"it has closed":             {func(a *api.Alarm) { a.Closed = new(looked) }, false},
		"it has lost its subregion": {func(a *api.Alarm) { a.Affected = nil }, false},
		"it has lost its ack":       {func(a *api.Alarm) { a.Acknowledged = nil }, false},
	} {
		w := new(world)
		w.observe(shown, []api.Alarm{{ID: "a", Kind: api.NodeDown, Subregions: []int{1}, Affected: []int{1}, Acknowledged: &ack}})
		later := api.Alarm{ID: "a", Kind: api.ControlDown, Affected: []int{1}, Acknowledged: &ack}
		tc.change(&later)
		w.observe(looked, []api.Alarm{later})
		if r := w.checker(Options{}).Result(); (r.Broken[recordsAreKept] == 0) != tc.kept {
			t.Errorf("%s: %s", name, r.Details())
		}
	}
}

func TestAListOfSomeSubregionsMayDropOnlyAnotherShardsAlarmAboutAProcess(t *testing.T) {
	for name, tc := range map[string]struct {
		id     string
		asked  *roster.Span
		broken int
	}{
		"it lies elsewhere":    {"control-down-6-1799122825", &roster.Span{Last: 3}, 0},
		"it lies in the list":  {"control-down-2-1799122825", &roster.Span{Last: 3}, 1},
		"the list is of all":   {"control-down-6-1799122825", nil, 1},
		"its id names nothing": {"a", &roster.Span{Last: 3}, 1},
	} {
		w := new(world)
		w.observe(start+minute, []api.Alarm{{ID: tc.id, Kind: api.ControlDown}})
		w.observe(start+2*minute, nil)
		w.observations[0].Stretch, w.observations[1].Stretch = tc.asked, tc.asked
		if r := w.checker(Options{Network: Network{Sharded: true}}).Result(); r.Broken[recordsAreKept] != tc.broken {
			t.Errorf("%s: %s", name, r.Details())
		}
	}
}

func TestAListMayDropAnotherShardsAlarmOnlyOnceItHasClosed(t *testing.T) {
	for name, tc := range map[string]struct {
		closed *api.Time
		broken int
	}{
		"it had closed":    {new(start + 2*minute), 0},
		"it closed later":  {new(start + 3*minute), 1},
		"it is still open": {nil, 1},
	} {
		w, down := new(world), api.Alarm{ID: "control-down-6-1799122825", Kind: api.ControlDown}
		w.observe(start+minute, []api.Alarm{down})
		w.observe(start+2*minute, nil)
		down.Closed = tc.closed
		w.observe(start+4*minute, []api.Alarm{down})
		w.observations[0].Stretch, w.observations[1].Stretch = &roster.Span{Last: 3}, &roster.Span{Last: 3}
		if r := w.checker(Options{Network: Network{Sharded: true}}).Result(); r.Broken[recordsAreKept] != tc.broken {
			t.Errorf("%s: %s", name, r.Details())
		}
	}
}
