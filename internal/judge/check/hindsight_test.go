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

func TestALateAlarmMustEndWhenARuleWasMet(t *testing.T) {
	const flood, found = start + minute, start + 20*minute
	for until, rule := range map[api.Time]Rule{flood + minute: allowed, flood + 9*minute: dangerIsReal} {
		w := new(world)
		for sensor := range 3 {
			w.add(store(sensor, flood, 90, 1)...)
		}
		w.add(store(3, flood+9*minute, 300, 1)...)
		w.observations = []loadgen.Observation{{
			At:     nanos(found),
			Rules:  []api.Rule{{Threshold: api.Threshold{Kind: "pressure", Level: api.LevelWarning, Above: new(80.0), Count: 3, Over: api.Duration(2 * time.Minute)}}},
			Alarms: []api.Alarm{{ID: "late", Kind: api.Danger, Opened: found, Severity: api.Severity{Late: true, During: &api.Interval{From: flood, To: until}}, Affected: []int{1}}},
		}}
		expectOnly(t, until.String(), w.checker(Options{}).Result(), rule)
	}
}
