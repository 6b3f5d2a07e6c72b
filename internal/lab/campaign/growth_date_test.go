package campaign

import "testing"

// A reading far beyond the limit counts as growth for two minutes. A late alarm was once dated by the end of those.
func TestALateAlarmAboutGrowthIsDatedByItsReading(t *testing.T) {
	t.Parallel()
	o := tried(t, `seed: 63100415
layout: {subregions: 3, sensors: 140, uneven: 0.2, spares: 2}
mobility: {min_speed: 2.0, max_speed: 5.0, roam: 160.0}
radio: {loss: 0.05, fringe: 0.0, report_loss: 0.12}
queries: {rate: 0.5, max_window: 9m0s}
values: {pressure: {mean: 50}, floods: [{subregions: 1-2, for: 3m, share: 0.95}]}
protocol: {retention: 3m}
deployment: {replicas: 1}
danger:
- {name: high, above: 82.5, share: 0.1, count: 5, over: 30s}
- {name: high, subregions: "0", level: action, above: 100, count: 1, over: 30s}
- {name: wet, kind: moisture, above: 55, share: 0.2, count: 5, over: 30s}
faults:
- {what: kill, who: control 0, at: 54.693s, for: 4m5.307s}
- {what: kill, who: radio 0, at: 1m, for: 2m}
- {what: restart, who: sensor 430, at: 1m33.336s}
changes: [{at: 43.997s, spares: 3}]`)
	if len(o.Violations) > 0 {
		t.Error(o.Violations)
	}
}
