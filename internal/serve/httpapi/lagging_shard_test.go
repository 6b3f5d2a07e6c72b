package httpapi

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"example.com/levee/internal/platform/known"
)

// A process that is short of CPU waits up to ten deadlines longer for a node, but another shard waits no longer for that process.
func TestAHungNodeInALaggingShardCostsOnlyThatShardsParts(t *testing.T) {
	t.Parallel()
	const path = "/v1/readings?kind=pressure&above=80&last=1m&subregions="
	w := newWorld(t, 3*time.Minute)
	w.hurry.Store(int64(5 * time.Millisecond))
	w.hung[7].Store(true)
	w.eventually("with no lag, a hung node costs only its own part", func() bool {
		head, body := w.requestAt(0, http.MethodGet, path+"7", operatorToken, "")
		return head.StatusCode == http.StatusOK && strings.Contains(body, `"unavailable"`)
	})

	w.hurry.Store(0)
	w.hangInLaggingShard(5)
	head, body := w.requestAt(0, http.MethodGet, path+"0,5", operatorToken, "")
	if head.StatusCode != http.StatusOK || !strings.Contains(body, `"unavailable"`) || !strings.Contains(body, `"complete"`) {
		t.Errorf("%s: %.500s", head.Status, body)
	}
	if head, body = w.requestAt(0, http.MethodGet, path+"5", operatorToken, ""); head.StatusCode != http.StatusOK || !strings.Contains(body, `"unavailable"`) {
		t.Errorf("about that shard alone, %s: %.500s", head.Status, body)
	}
}

// hangInLaggingShard hangs a node of the second shard, whose processes wait as if they were short of CPU.
func (w *world) hangInLaggingShard(node int) {
	for c := 2; c < 4; c++ {
		w.grace[c].Store(int64(10 * w.plan.Deadline))
	}
	w.hung[node].Store(true)
}

func TestKnownIssueALaggingShardsSoundPartIsUnavailableBesideAHungNode(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3*time.Minute)
	w.hangInLaggingShard(5)
	_, body := w.requestAt(0, http.MethodGet, "/v1/readings?kind=pressure&above=80&last=1m&subregions=4,5", operatorToken, "")
	known.IssueIf(t, !strings.Contains(body, `"complete"`) && !strings.Contains(body, `"gaps-explained"`), "nothing vouches for the sound subregion")
}
