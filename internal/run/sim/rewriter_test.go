package sim_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/levee/api"
)

// Each start forks one more chain, until a status names them only by a digest. The
// wipe brings old reports again, and a batch with those is let in only by a fetch.
func TestANodeThatRewritesItsLogStaysSuspectThroughRestarts(t *testing.T) {
	t.Parallel()
	for seed := range 3 {
		s := tell(t, fmt.Sprintf(`
seed: %d
protocol: {seal_after: 1m}
deployment: {backhaul: storm-cellular}
attackers: [{kind: rewrite-log, subregions: 1, at: 20s}]
faults:
  - {what: kill, who: storage 1, at: 60s, for: 5s}
  - {what: wipe, who: storage 1, at: 150s, for: 1s}
`, 1+seed))
		for at := 4 * time.Minute; at < 5*time.Minute; at += 5 * time.Second {
			s.expect(at, struck, api.Suspect)
		}
	}
}
