package sim_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
)

// Each start forks one more chain, until a status names them only by a digest. The
// wipe brings old reports again, and a batch with those is let in only by a fetch.
func tellOfRewriter(t *testing.T, seed int, backhaul string) story {
	return tell(t, fmt.Sprintf(`
seed: %d
protocol: {seal_after: 1m}
deployment: {backhaul: %s}
attackers: [{kind: rewrite-log, subregions: 1, at: 20s}]
faults:
  - {what: kill, who: storage 1, at: 60s, for: 5s}
  - {what: wipe, who: storage 1, at: 150s, for: 1s}
`, seed, backhaul))
}

// The link is storm-cellular without its losses.
func TestANodeThatRewritesItsLogStaysSuspectThroughRestarts(t *testing.T) {
	t.Parallel()
	for seed := range 3 {
		s := tellOfRewriter(t, 1+seed, "{round_trip: 150ms, jitter: 60ms, loss: 0, mbits: 0.256}")
		for at := 4 * time.Minute; at < 5*time.Minute; at += time.Second {
			s.expect(at, struck, api.Suspect)
		}
	}
}

// What the rewriter claims must be fetched. Lost packets can hold one fetch past the deadline, and that answer is then unavailable.
func TestALossyLinkHidesARewriterForOneAnswerAtMost(t *testing.T) {
	t.Parallel()
	for seed := range 3 {
		s, labels := tellOfRewriter(t, 1+seed, "storm-cellular"), []api.Label{api.Suspect, api.Unavailable}
		for at := 4 * time.Minute; at < 5*time.Minute; at += 5 * time.Second {
			if part := s.expect(at, struck, labels...).Subregions[0]; part.Label == api.Unavailable {
				if labels = labels[:1]; !strings.Contains(part.Reason, "has not handed over batches") {
					t.Errorf("seed %d, at %v: %s", 1+seed, at, part.Reason)
				}
			}
		}
	}
}
