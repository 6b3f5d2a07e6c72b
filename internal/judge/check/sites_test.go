package check

import (
	"testing"

	"example.com/levee/api"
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
