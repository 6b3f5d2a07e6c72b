package sim_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/damage"
)

func TestADamagedStoreCostsNoRowAndAccusesNobody(t *testing.T) {
	t.Parallel()
	for i, file := range []string{"MANIFEST-*", "*.log", "*.sst", "marker.manifest*", "*.sst", "*.log"} {
		harm := damage.Kinds[i]
		t.Run(fmt.Sprint(harm, " ", file), func(t *testing.T) {
			t.Parallel()
			s := tell(t, fmt.Sprintf(`
deployment: {replicas: 1}
faults:
  - {what: restart, who: control 0, at: 40s}
  - {what: corrupt, who: control 0, at: 70s, for: 1s, file: %[1]q, harm: %[2]s}
  - {what: corrupt, who: storage 1, at: 70s, for: 1s, file: %[1]q, harm: %[2]s}`, file, harm))
			before := s.expect(69*time.Second, struck, api.Complete)
			after := s.expect(130*time.Second, struck, api.Complete)
			if _, proven := s.alarms(); proven != "" || len(after.Readings) <= len(before.Readings) {
				t.Errorf("%d rows, then %d; proven cheats: %q", len(before.Readings), len(after.Readings), proven)
			}
		})
	}
}

func TestARunOnTheRealEngineReplays(t *testing.T) {
	t.Parallel()
	sc := small(t, `
faults:
  - {what: corrupt, who: storage 1, at: 30s, for: 2s}
  - {what: rollback, who: storage 1, at: 60s, age: 10s, for: 2s}
  - {what: corrupt, who: control 0, at: 50s, for: 2s, file: "*.sst", harm: flip}
  - {what: wipe, who: control 0, at: 80s, for: 1s}`)
	if first, second := fingerprint(t, sc, sim.Options{}), fingerprint(t, sc, sim.Options{}); first != second {
		t.Error("two runs of one seed differ")
	}
}
