package sim_test

import (
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
)

// Once the replicas are back, a standby reads no old history. It must still fetch what they seal of the recent past, before the originals go.
func TestAStandbyKeepsAnsweringForTheRecentPastWhileThatIsSealed(t *testing.T) {
	r := beginTakeover(t, 0, append(loseReplicas(1, "what: pause, at: 2m, for: 40s"), "seal_after=1m", "deployment.backhaul=cellular")...)
	r.await(160*time.Second, "the standby is awake", r.awake(7))
	r.runUntil(160 * time.Second)
	asked, unread := 0, 0
	for ; r.awake(7)(); r.runUntil(r.Elapsed() + 200*time.Millisecond) {
		r.SendTo(7, api.Query{Kind: "pressure", Subregions: middleShard, Last: 3 * time.Minute, Above: new(80.0)}, func(x *loadgen.Exchange) {
			if asked++; x.Answer != nil && strings.Contains(x.Answer.Subregions[1].Reason, "sealed history") {
				unread++
			}
		})
		if r.Elapsed() > 10*time.Minute {
			t.Fatal("the standby does not go back to sleep")
		}
	}
	if asked < 300 || unread > 0 {
		t.Errorf("of %d answers, %d wait for sealed history", asked, unread)
	}
	r.keptEveryPromise()
}
