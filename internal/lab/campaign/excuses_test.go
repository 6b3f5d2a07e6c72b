package campaign

import (
	"cmp"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

func quiet(t *testing.T, settings string) (*trial, *scenario.Scenario) {
	t.Helper()
	sc, err := scenario.Parse(t.Name(), []byte("version: 1\nlayout: {subregions: 9, sensors: 10, length: 60}\nmobility: {roam: 20}\nqueries: {rate: 0, watch: 0, census: 0}\n"+settings))
	if err != nil {
		t.Fatal(err)
	}
	s, err := sim.New(sc, sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	return &trial{Simulation: s}, sc
}

func TestOnlyALateAlarmAfterAnAttackIsClearedAgain(t *testing.T) {
	const cleared = 1000
	late, open, closed := api.Alarm{Opened: cleared}, api.Alarm{}, api.Alarm{Closed: new(api.Time(cleared))}
	for name, tc := range map[string]struct {
		attackers int
		alarms    []api.Alarm
		want      bool
	}{
		"a late first alarm":       {1, []api.Alarm{late}, true},
		"a late second alarm":      {1, []api.Alarm{closed, late}, true},
		"a false alarm":            {0, []api.Alarm{late}, false},
		"a clear that did nothing": {1, []api.Alarm{open, late}, false},
		"doubt with no open alarm": {1, []api.Alarm{closed}, false},
	} {
		if got := cameToLightLate(&scenario.Scenario{Attackers: make([]scenario.Attacker, tc.attackers)}, tc.alarms, cleared); got != tc.want {
			t.Errorf("%s: %v", name, got)
		}
	}
}

func TestOnlyASwampedNodeWithManyReadersHasLongerToCloseItsAlarm(t *testing.T) {
	const swamp, three = "attackers: [{kind: swamp, share: 1, subregions: '0'}]\n", "deployment: {replicas: 3}\n"
	for _, tc := range []struct {
		settings  string
		subregion int
		want      bool
	}{{swamp + three, 0, true}, {swamp + three, 1, false}, {swamp, 0, false}, {three, 0, false}} {
		if run, sc := quiet(t, tc.settings); longInDebt(sc, run.Plan, []int{tc.subregion}) != tc.want {
			t.Errorf("%+v", tc)
		}
	}
}

func TestAnOldReadingMayStayOnlyWhileEachOfItsBatchesHasAFreshOne(t *testing.T) {
	t.Parallel()
	run, _ := quiet(t, "protocol: {retention: 5m}")
	if err := run.RunUntil(t.Context(), run.Plan.Retention+clearBefore+time.Minute); err != nil {
		t.Fatal(err)
	}
	now := run.Plan.LastDue(0, run.Now())
	old, fresh, ahead := roster.Slot{}, roster.Slot{Period: now}, roster.Slot{Period: now + 9}
	for name, tc := range map[string]struct {
		batches [][]roster.Slot
		want    bool
	}{
		"among fresh ones":        {[][]roster.Slot{{old, fresh}}, true},
		"alone":                   {[][]roster.Slot{{old}, {fresh}}, false},
		"alone, and logged again": {[][]roster.Slot{{old}, {old, fresh}}, false},
		"beside one dated ahead":  {[][]roster.Slot{{old, ahead}}, false},
	} {
		authority, d := keys.Authority{Secret: keys.Secret{1}}, disk.NewMemory()
		log, err := signedlog.Open(run.Plan, authority.Public(roster.Span{}), d, signedlog.Log{})
		if err != nil {
			t.Fatal(err)
		}
		h := &holding{log, segment.Store{Disk: d}, map[segment.Interval]map[roster.Slot]bool{}}
		head := signedlog.Head{Incarnation: 1}
		for _, slots := range tc.batches {
			c := signedlog.Contents{Parent: head}
			for _, slot := range slots {
				r := report.Report{Header: report.Header{Slot: slot, HasReading: true}}
				c.Entries = append(c.Entries, r.Encode(run.Plan, authority.Ring().For(0)))
			}
			b := signedlog.Sign(authority.Storage(0).Signer, c)
			if head = b.Head; !h.log.Add(b).New() {
				t.Fatal("the batch was refused")
			}
		}
		if got := run.onlyAmongFresh(h, old); got != tc.want {
			t.Errorf("%s: %v", name, got)
		}
	}
}

// The second growth adds a control process, which the simulator starts though no other has heard of either.
func TestAGrowthIsNotTakenByTheProcessThatItAdds(t *testing.T) {
	t.Parallel()
	o := tried(t, `layout: {subregions: 4, sensors: 30, length: 100}
deployment: {shard_size: 3, replicas: 1}
faults:
- {what: pause, who: control 0, at: 22s, for: 4m}
- {what: pause, who: control 1, at: 22s, for: 4m}
- {what: kill, who: control 0, at: 117s, for: 1m}
changes: [{at: 53s, subregions: 6}, {at: 88s, subregions: 9}]
queries: {rate: 0.5, watch: 0.5, max_window: 9m}`)
	if len(o.Violations) > 0 {
		t.Error(o)
	}
}

func TestTheLastRefillEarnsTimeOnlyWhileALinkIsBusyWithIt(t *testing.T) {
	const allowed = 20 * time.Second
	for faults, want := range map[string]struct{ least, most time.Duration }{
		"":                                     {0, 0},
		"{at: 5m, what: kill, who: storage 4}": {0, allowed / 2},
		"{at: 5m, what: wipe, who: storage 4, for: 1s}": {100 * time.Millisecond, allowed / 2},
	} {
		run, _ := quiet(t, "deployment: {backhaul: {round_trip: 50ms, mbits: 0.5}}\nfaults: ["+faults+"]")
		if err := cmp.Or(run.RunUntil(t.Context(), 5*time.Minute), run.runRefilling(t.Context(), 6*time.Minute, new(allowed))); err != nil {
			t.Fatal(err)
		}
		if got := run.When(0); got < want.least || got > want.most {
			t.Errorf("with the faults [%s], the end is put off by %v", faults, got)
		}
	}
}
