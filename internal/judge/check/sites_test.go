package check

import (
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/truth"
)

func TestOnlyAProcessThatWasPoorOrCutOffMaySaySo(t *testing.T) {
	raised := start + 10*second
	for name, c := range map[string]struct {
		reason string
		cut    api.Time
		broken bool
	}{
		"the poor one":                     {"Control process 1 cannot reach most", 0, false},
		"the sound one":                    {"Control process 0 cannot reach most", 0, true},
		"that one, cut off since":          {"Control process 0 cannot reach most", 5 * second, false},
		"that one, cut off after it shows": {"Control process 0 cannot reach most", 30 * second, true},
		"a node is blamed":                 {"storage 1 is down or cut off", 5 * second, true},
	} {
		w := newWorld()
		w.fault(truth.Degrade, "control 1", 0, raised-5*second)
		if c.cut != 0 {
			w.fault(truth.Cut, "control 0", 0, raised+c.cut)
		}
		w.observe(raised+20*second, []api.Alarm{{ID: "a", Kind: api.NodeDown, Affected: []int{1}, Opened: raised, Raised: raised, Reason: c.reason}})
		var o Options
		o.SiteOf = func(control int) int { return control }
		if r := w.check(o); (r.Broken[poorSiteIsNamed] > 0) != c.broken {
			t.Errorf("%s: %s", name, r.Details())
		}
	}
}

func TestAPoorSiteMayRaiseANodesOldAlarmAgainIfItBlamesNoNode(t *testing.T) {
	const opened, raised = start, start + 5*minute
	for name, c := range map[string]struct {
		reason          string
		failed, allowed bool
	}{
		"it names the site":     {"Control 1 at site 1 is slow", true, true},
		"it blames the node":    {"storage 1 is down or cut off", true, false},
		"the node never failed": {"Control 1 at site 1 is slow", false, false},
	} {
		w := newWorld()
		if c.failed {
			w.wipe(1, opened)
		}
		w.fault(truth.Degrade, "control 1", 0, raised-5*second)
		w.observe(raised+20*second, []api.Alarm{{ID: "a", Kind: api.NodeDown, Affected: []int{1}, Opened: opened, Raised: raised, Reason: c.reason}})
		var o Options
		o.SiteOf = func(control int) int { return control }
		if r := w.check(o); (r.Broken[poorSiteIsNamed] == 0) != c.allowed {
			t.Errorf("%s: %s", name, r.Details())
		}
	}
}

// Controls 0 and 1 serve the world's subregions, and 2 and 3 are far from them. The odd ones are at one site.
func farAndNearSites() (o Options) {
	o.SiteOf = func(control int) int { return control % 2 }
	o.Touches = func(control, _ int) bool { return control < 2 }
	return o
}

func TestAPoorSiteIsBlamedForAllThatItsProcessesCanHaveCaused(t *testing.T) {
	const down, noReply = "storage 1 is down or cut off", "no control process of shard 0 replied"
	for name, c := range map[string]struct {
		poor   []string
		reason string
		blamed bool
	}{
		"a near process":                    {[]string{"control 1"}, down, true},
		"a far and a near process":          {[]string{"control 3", "control 1"}, down, true},
		"a far process":                     {[]string{"control 3"}, down, false},
		"a far process, and a missed reply": {[]string{"control 3"}, noReply, true},
	} {
		w := newWorld()
		for _, who := range c.poor {
			w.fault(slowFault, who, 0, start)
		}
		w.label(api.Unavailable)
		w.Answer.Subregions[1].Reason = c.reason
		checker := w.checker(farAndNearSites())
		const seconds = 10
		for range seconds {
			checker.Exchange(&w.Exchange)
			w.Received = nanos(w.Received.Stamp() + second)
		}
		r := checker.Result()
		if (r.Broken[poorSiteIsHidden] > 0) != c.blamed {
			t.Errorf("%s: %s", name, r.Details())
		}
		if r.HealthyUnavailable.Count != seconds {
			t.Errorf("%s: the guard has %+v", name, r.HealthyUnavailable)
		}
	}
}

func TestAPoorSiteIsBlamedForANodeDownAlarmOnlyWhereItsProcessesReach(t *testing.T) {
	raised := start + 10*second
	for poor, blamed := range map[string]bool{"control 1": true, "control 3": false} {
		w := newWorld()
		w.fault(slowFault, poor, 0, start)
		w.observe(raised+20*second, []api.Alarm{{ID: "a", Kind: api.NodeDown, Affected: []int{1}, Opened: raised, Raised: raised, Reason: "storage 1 is down or cut off"}})
		if r := w.check(farAndNearSites()); (r.Broken[poorSiteIsNamed] > 0) != blamed || r.NodeDownBeyondPoorSite != count(!blamed) {
			t.Errorf("%s: %s", poor, r.Details())
		}
	}
}

func TestAControlProcessTouchesAllOfItsShardAndOfThoseBesideIt(t *testing.T) {
	plan, err := roster.NewPlan(roster.DefaultConfig(0, 1000))
	if err != nil {
		t.Fatal(err)
	}
	control := plan.ReplicasOf(2)[1]
	for s, want := range map[int]bool{199: false, 200: true, 500: true, 799: true, 800: false} {
		if got := touches(plan)(control, s); got != want {
			t.Errorf("subregion %d: %v", s, got)
		}
	}
}
