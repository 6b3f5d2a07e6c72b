package check

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
)

func TestABacklogEarnsGraceByItsLengthAndNotItsAge(t *testing.T) {
	const now = 5000 * minute
	for want, backlog := range [][]api.Time{{now - 9*minute}, {minute, 2 * minute}, {minute, now - 15*minute, now - minute}} {
		if got := looksAt(backlog, now); got != api.Time(want) {
			t.Errorf("%v takes %d looks, not %d", backlog, got, want)
		}
	}
}

func TestOneReadingDatesALateAlarmOnlyIfItIsFarBeyondTheLimitWhileAnAlarmStands(t *testing.T) {
	const flood, grew, found = start + minute, start + 10*minute, start + 20*minute
	for name, tc := range map[string]struct {
		value        float64
		taken        api.Time
		joined, left api.Time
		rule         Rule
	}{
		"half as far again":         {120, grew, flood, grew + minute, allowed},
		"not so far":                {119.9, grew, flood, grew + minute, dangerIsReal},
		"before the window":         {120, grew - 2*minute, flood, grew + minute, dangerIsReal},
		"after the window":          {120, grew + second, flood, grew + minute, dangerIsReal},
		"the alarm has just left":   {120, grew, flood, grew - minute, dangerIsReal},
		"the alarm has yet to come": {120, grew, grew + minute, grew + 2*minute, dangerIsReal},
	} {
		w := new(world)
		for sensor := range 3 {
			w.add(store(sensor, flood, 90, 1)...)
		}
		w.add(store(3, tc.taken, tc.value, 1)...)
		w.observations = []loadgen.Observation{{
			At:    nanos(found),
			Rules: []api.Rule{{Threshold: api.Threshold{Kind: "pressure", Level: api.LevelWarning, Above: new(80.0), Count: 3, Over: api.Duration(2 * time.Minute)}}},
			Alarms: []api.Alarm{
				{ID: "stood", Kind: api.Danger, Opened: flood, Severity: api.Severity{History: []api.Stage{{At: flood, Subregions: "2"}, {At: tc.joined, Subregions: "1-2"}, {At: tc.left}}}},
				{ID: "late", Kind: api.Danger, Opened: found, Severity: api.Severity{Late: true, During: &api.Interval{From: flood, To: grew}}, Affected: []int{1}},
			},
		}}
		expectOnly(t, name, w.checker(Options{}).Result(), tc.rule)
	}
}
