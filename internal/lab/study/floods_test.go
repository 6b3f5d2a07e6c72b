package study

import (
	"strings"
	"testing"
)

func TestEveryFloodJobHasWaterAndNoAttacker(t *testing.T) {
	seeds := map[uint64]bool{}
	for _, j := range FloodJobs(1, 20) {
		sc, limit, err := j.scenario(attackFor)
		if err != nil {
			t.Fatalf("%v, seed %d: %v", j, j.Seed, err)
		}
		if hours := floodedHours(sc); len(sc.Attackers) > 0 || hours <= 0 || hours >= 3*limit.Hours() || seeds[j.Seed] {
			t.Errorf("%v, seed %d: %v flooded hours in %v, and attackers %+v", j, j.Seed, hours, limit, sc.Attackers)
		}
		seeds[j.Seed] = true
	}
}

func TestFalseAlarmsInFloodsAreCountedByFloodedHours(t *testing.T) {
	run := func(kind string, flooded float64, alarms ...string) Outcome {
		return Outcome{Job: Job{Case{Water: kind}, 7}, Hours: 1000, FloodedHours: flooded, FalseAlarms: map[string]int{product: len(alarms)}, Reasons: alarms}
	}
	runs := []Outcome{run("deep", 100, "wolf"), run("wet", 300), run("", 0, "weather")}
	text := Floods(runs).String()
	for _, want := range []string{"| deep | 1 | 100 | 1 | 2 (", "| all | 2 | 400 | 1 | 0.5 (0.01 to 2.79) |", "seed 7 (deep): wolf"} {
		if !strings.Contains(text, want) {
			t.Errorf("no %q in:\n%s", want, text)
		}
	}
	if r := Masking(runs).falseAlarms(product); r.alarms != 1 || r.days != 1000.0/networkDay {
		t.Errorf("floods count as weather: %+v", r)
	}
}
