package httpapi

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/kept"
	"example.com/levee/internal/platform/known"
)

const floodedInStart = 2

// startInFlood restarts some control processes so that they do not catch up, and floods a subregion of the first shard.
func (w *world) startInFlood(controls ...int) {
	w.unaudited.Store(true)
	for _, c := range controls {
		w.restart(c)
	}
	if got, body := w.request("GET", "/v1/alarms", viewerToken, ""); got.StatusCode != http.StatusServiceUnavailable {
		w.Errorf("just after its start: %s %s", got.Status, body)
	}
	for range 4 {
		w.runFor(w.plan.Period)
		w.carryOut(floodedInStart)
	}
	w.runFor(5 * time.Second)
	w.keepRunning()
}

// floodListedBy returns the danger, and what the list may lack.
func (w *world) floodListedBy(control int) (api.Alarm, []int) {
	w.Helper()
	list, err := w.client(control).Alarms(w.Context())
	if err != nil {
		w.Fatal(err)
	}
	i := slices.IndexFunc(list.Alarms, func(a api.Alarm) bool { return a.Kind == api.Danger })
	if i < 0 {
		w.Fatalf("control %d lists %+v", control, list)
	}
	return list.Alarms[i], list.Unreachable
}

func TestAFloodIsListedAndAcknowledgedWhileItsShardCatchesUp(t *testing.T) {
	t.Parallel()
	for name, asked := range map[string]int{"there": 0, "at another shard": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 0)
			w.runFor(settled)
			w.startInFlood(0, 1)
			w.kill(1)
			flood, lacking := w.floodListedBy(asked)
			if flood.Closed != nil || !slices.Equal(among(lacking, api.Span(0, 3)), api.Span(0, 3)) {
				t.Errorf("it lists %+v, and may lack %v", flood, lacking)
			}
			for _, step := range []struct {
				method, path, token string
				want                int
			}{
				{"GET", "/v1/alarms", "", http.StatusUnauthorized},
				{"GET", "/v1/status", viewerToken, http.StatusServiceUnavailable},
				{"GET", consoleStatusPath, viewerToken, http.StatusOK},
				{"POST", "/v1/alarms/" + flood.ID + "/ack", viewerToken, http.StatusForbidden},
			} {
				if got, body := w.request(step.method, step.path, step.token, ""); got.StatusCode != step.want {
					t.Errorf("%s with the token %q: %s %s", step.path, step.token, got.Status, body)
				}
			}
			const note = `{"by": "duty", "comment": "patrol sent"}`
			if got, body := w.requestAt(asked, "POST", "/v1/alarms/"+flood.ID+"/ack", operatorToken, note); got.StatusCode != http.StatusOK {
				t.Fatalf("the acknowledgement: %s %s", got.Status, body)
			}
			if got, body := w.requestAt(asked, "POST", "/v1/alarms/"+flood.ID+"/clear", operatorToken, note); got.StatusCode != http.StatusServiceUnavailable {
				t.Errorf("the clear: %s %s", got.Status, body)
			}
			if _, metrics := w.request("GET", "/metrics", viewerToken, ""); !strings.Contains(metrics, `levee_danger_level{subregion="2"} 1`) ||
				strings.Contains(metrics, `levee_danger_level{subregion="0"}`) {
				t.Errorf("the gauges are %s", metrics)
			}
			if w.controls[0].Ready() {
				t.Fatal("it has caught up")
			}
			w.unaudited.Store(false)
			w.hurry.Store(int64(20 * time.Millisecond))
			w.eventually("it has caught up", w.controls[0].Ready)
			if flood, _ = w.floodListedBy(0); len(flood.Acknowledgements) != 1 {
				t.Errorf("once it has caught up it lists %+v", flood)
			}
		})
	}
}

func TestAnAcknowledgementKeepsAnAnswerWhileItsShardCatchesUp(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	w.runFor(settled)
	w.paced.Store(true)
	w.startInFlood(0, 1)
	w.kill(1)
	flood, _ := w.floodListedBy(0)
	ack := must(w.client(0).ActOnAlarm(t.Context(), flood.ID, api.VerbAck, api.Note{}))
	w.servers[0].keeper.Settle(t.Context())
	// On a starved machine the answer may be late.
	if k := (kept.Store{Disk: w.disks[0]}).Describe(ack.Kept); k.Late == nil && (!k.State.HasEntries() || k.Label != api.Unavailable) {
		t.Errorf("it has kept %v", k)
	}
	err := keeperHost{w.servers[0]}.Answer(t.Context(), kept.Order{Query: "kind=pressure&subregions=0&last=2m"}, func(a *api.Answer) {
		if p := a.Subregions[0]; a.Label != api.Unavailable || p.Label != api.Unavailable || !strings.Contains(p.Reason, "catching up after a start") || len(a.Readings) == 0 {
			t.Errorf("the answer is %s, with %d readings and the part %+v", a.Label, len(a.Readings), p)
		}
	})
	if err != nil || w.controls[0].Ready() {
		t.Errorf("it has caught up, or gives no answer: %v", err)
	}
}

// withoutItsRecords has control 0 start alone on an empty disk, and get none of the records that its holders name.
func withoutItsRecords(t *testing.T) *world {
	t.Helper()
	w := newWorld(t, 0)
	w.runFor(settled)
	w.noRecords.Store(true)
	w.cut[1].Store(true)
	w.kill(1)
	w.wipe(0)
	w.unaudited.Store(true)
	w.restart(0)
	for !w.controls[0].LongStarted() {
		w.step(longestStep)
	}
	return w
}

func TestAProcessThatIsHalfwayThroughItsRecordsGivesThemToNoOtherShard(t *testing.T) {
	t.Parallel()
	w := withoutItsRecords(t)
	s, records := w.servers[0], route{path: shardPrefix + "records"}
	if !s.tooEarlyFor(records) || s.tooEarlyFor(route{path: "/v1/alarms"}) {
		t.Error("it serves another shard, or refuses an operator")
	}
	if own := api.Span(0, 3); !slices.Equal(s.bearingOn([]int{6}, own), own) {
		t.Error("a list of another shard's alarms is not marked")
	}
	w.noRecords.Store(false)
	if w.runFor(10 * time.Second); s.tooEarlyFor(records) {
		t.Error("it refuses another shard once it has its records")
	}
}

func TestKnownIssueAProcessWhoseRecordsStallCatchesUpWithoutThem(t *testing.T) {
	t.Parallel()
	w := withoutItsRecords(t)
	w.runFor(2 * time.Minute)
	known.IssueIf(t, w.controls[0].Ready() && w.controls[0].ReadingRecords(), "it judges, pages and serves other shards by a log that it has not read to the end")
}

func TestAProcessThatIsCatchingUpLeavesTheListToAReplicaThatIsReady(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	w.runFor(settled)
	w.startInFlood(0)
	w.eventually("it knows that its replica is ready", func() bool {
		return w.servers[0].peers.Check(t.Context(), 1) && w.servers[0].replicaIsReady()
	})
	if got, body := w.request("GET", "/v1/alarms", viewerToken, ""); got.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("%s %s", got.Status, body)
	}
}

func TestAProcessThatIsCatchingUpRefusesATokenThatWasRevokedWhileItWasAway(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	w.runFor(settled)
	stop := w.keepRunning()
	kept, revoked := w.operator("kept"), w.operator("revoked")
	w.cut[0].Store(true)
	w.kill(0)
	if got, body := w.requestAt(1, "POST", "/v1/tokens/revoked/revoke", operatorToken, `{"by": "duty", "comment": "lost"}`); got.StatusCode != http.StatusOK {
		t.Fatalf("the revocation: %s %s", got.Status, body)
	}
	stop()
	w.cut[0].Store(false)
	w.killed[0].Store(false)
	w.startInFlood(0, 1)
	for token, served := range map[string]bool{kept: true, revoked: false} {
		if got, body := w.request("GET", "/v1/alarms", token, ""); (got.StatusCode == http.StatusOK) != served {
			t.Errorf("served should be %v: %s %s", served, got.Status, body)
		}
	}
}
