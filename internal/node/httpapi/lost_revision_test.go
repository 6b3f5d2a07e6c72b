package httpapi

import (
	"net/http"
	"testing"
	"time"

	"example.com/levee/internal/platform/known"
)

// Two control disks have the revocation, since storage is out. One process then dies, and the other loses its disk.
func TestKnownIssueAWipedReplicaTakesATokenThatOnlyItsDeadTwinKnowsToBeRevoked(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	storageOut := func(out bool) {
		for s := range w.dead {
			w.dead[s].Store(out)
		}
	}
	w.grantAt(0, "eve", "stolen")
	w.runFor(time.Minute)
	storageOut(true)
	w.cut[2].Store(true)
	w.cut[3].Store(true)
	w.revokeAt(0, "eve")
	w.runFor(2 * time.Second)
	if head, _ := w.request("GET", "/v1/settings", "stolen", ""); head.StatusCode != http.StatusUnauthorized {
		t.Fatalf("once it has been revoked: %s", head.Status)
	}

	w.cut[1].Store(true)
	w.kill(1)
	w.disks[0] = w.disk(func(pending uint64) { w.controls[0].Synced(w.clockOf(0), pending) })
	w.restart(0)
	storageOut(false)
	w.connect(0)
	w.runFor(time.Minute)
	found := ""
	if head, _ := w.request("GET", "/v1/settings", "stolen", ""); head.StatusCode == http.StatusOK {
		found = "it takes the token"
	}
	known.Issue(t, found)
}

func TestKnownIssueAWokenReplicaThatReachesNobodyYetServesARevokedTokensReads(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	w.grantAt(0, "eve", "stolen")
	w.runFor(time.Minute)
	w.cut[0].Store(true)
	w.revokeAt(1, "eve")
	w.runFor(time.Second)
	for other := 1; other <= 3; other++ {
		w.kill(other)
	}
	w.servers[0].stalls = &stallDetector{ran: time.Now().Add(-time.Minute)}
	found := ""
	if head, _ := w.request("GET", "/v1/settings", "stolen", ""); head.StatusCode == http.StatusOK {
		found = "it takes the token"
	}
	known.Issue(t, found)
}
