package httpapi

import (
	"net/http"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/revision"
)

func (w *world) storageOut(out bool) {
	for s := range w.dead {
		w.dead[s].Store(out)
	}
}

// takeAway cuts control processes off, by their links and by HTTP.
func (w *world) takeAway(controls ...int) {
	for _, c := range controls {
		w.cut[c].Store(true)
		w.kill(c)
	}
}

func (w *world) bringBack(control int) {
	w.cut[control].Store(false)
	w.killed[control].Store(false)
}

func (w *world) wipe(control int) {
	w.disks[control] = w.disk(func(pending uint64) { w.controls[control].Synced(w.clockOf(control), pending) })
}

func (w *world) restartWithRevisions(control int) {
	w.books[control] = w.controls[control].Revisions
	w.restart(control)
}

// expect makes a request of control 0.
func (w *world) expect(path, token string, status int) head {
	w.Helper()
	head, body := w.request("GET", path, token, "")
	if head.StatusCode != status {
		w.Errorf("%s with %s: %s, not %d: %.200s", path, token, head.Status, status, body)
	}
	return head
}

// lostWithADeadTwin has controls 0 and 1 alone revoke eve's token, and take another change, while storage
// is out. Control 1 then dies, control 0 comes to harm and restarts without its revisions, and storage is back.
func lostWithADeadTwin(t *testing.T, harm, change func(*world)) *world {
	w := newWorld(t, 0)
	w.grantAt(0, "eve", "stolen")
	w.grantAt(0, "dana", "her-secret")
	w.runFor(time.Minute)
	w.storageOut(true)
	w.cut[2].Store(true)
	w.cut[3].Store(true)
	w.revokeAt(0, "eve")
	change(w)
	w.runFor(2 * time.Second)
	w.expect("/v1/settings", "stolen", http.StatusUnauthorized)

	w.takeAway(1)
	harm(w)
	w.restart(0)
	w.storageOut(false)
	w.connect(0)
	w.runFor(time.Minute)
	return w
}

func wipeFirst(w *world) { w.wipe(0) }

func TestAReplicaThatHasLostItsRevisionsTakesNoNamedTokenUntilItHasMetItsTwin(t *testing.T) {
	for name, harm := range map[string]func(*world){
		"its disk is new":             wipeFirst,
		"only its revisions are lost": func(*world) {},
		"it restarts on the new disk": func(w *world) {
			w.wipe(0)
			w.restart(0)
			w.storageOut(false)
			w.connect(0)
			w.runFor(time.Minute)
			w.books[0] = w.controls[0].Revisions
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := lostWithADeadTwin(t, harm, func(w *world) { w.grantAt(0, "late", "new-secret") })
			w.keepRunning()
			for _, token := range []string{"stolen", "her-secret"} {
				w.expect("/v1/settings", token, http.StatusServiceUnavailable)
				if head, _ := w.request("POST", "/v1/notes", token, `{"comment": "hello"}`); head.StatusCode != http.StatusServiceUnavailable {
					t.Errorf("a note by %s: %s", token, head.Status)
				}
			}
			w.expect("/v1/readings?kind=pressure&last=30s&subregions=1", viewerToken, http.StatusOK)
			for _, path := range []string{"/v1/alarms", "/v1/rules", "/v1/settings", "/v1/tokens"} {
				if head := w.expect(path, operatorToken, http.StatusOK); api.DoubtsIn(head.Header)&api.MayLackRecords == 0 {
					t.Errorf("%s has no mark", path)
				}
			}
			w.expect("/v1/settings", w.operator("relief"), http.StatusOK)

			w.bringBack(1)
			w.expect("/v1/settings", "stolen", http.StatusUnauthorized)
			w.expect("/v1/settings", "new-secret", http.StatusOK)
			if head := w.expect("/v1/settings", "her-secret", http.StatusOK); api.DoubtsIn(head.Header)&api.MayLackRecords != 0 {
				t.Error("the mark stays")
			}
		})
	}
}

func TestOneFailureCostsNoNamedToken(t *testing.T) {
	for name, fail := range map[string]func(*world){
		"a wipe":                       func(w *world) { w.wipe(0); w.restart(0) },
		"a dead twin":                  func(w *world) { w.takeAway(1) },
		"a restart beside a dead twin": func(w *world) { w.takeAway(1); w.restartWithRevisions(0) },
		"a stall beside a dead twin":   func(w *world) { w.takeAway(1); w.servers[0].stalls = &stallDetector{absences: 1} },
		"a stall while storage is out": func(w *world) { w.storageOut(true); w.servers[0].stalls = &stallDetector{absences: 1} },
		"an upgrade beside a dead twin": func(w *world) {
			w.takeAway(1)
			w.disks[0].Write(disk.Delete([]byte("Met all")))
			w.restartWithRevisions(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 0)
			w.grantAt(0, "dana", "her-secret")
			w.runFor(time.Minute)
			fail(w)
			w.connect(0)
			w.runFor(time.Minute)
			w.keepRunning()
			w.eventually("it takes the token", func() bool {
				head, _ := w.request("GET", "/v1/settings", "her-secret", "")
				return head.StatusCode == http.StatusOK
			})
		})
	}
}

// The rules were never confirmed, since storage was out.
func TestAWipedReplicaMarksItsRulesUntilItHasThoseThatOnlyItsTwinHad(t *testing.T) {
	t.Parallel()
	w := lostWithADeadTwin(t, wipeFirst, func(w *world) {
		rules := &revision.Rules{List: []api.Rule{{Name: "stricter", Threshold: api.Threshold{Above: new(95.0)}}}}
		if err := w.controls[0].Revise(&api.Action{At: w.now().Stamp(), What: api.VerbRules}, revision.Change{Rules: rules}); err != nil {
			t.Fatal(err)
		}
	})
	w.keepRunning()
	if head := w.expect("/v1/rules", operatorToken, http.StatusOK); api.DoubtsIn(head.Header)&api.MayLackRecords == 0 {
		t.Error("its rules have no mark")
	}
	w.bringBack(1)
	w.eventually("it has the twin's rules", func() bool { return w.controls[0].Rules().Rules[0].Name == "stricter" })
}

func TestAReplicaThatWasAwayTakesNoNamedTokenUntilItHearsAnother(t *testing.T) {
	for name, comeBack := range map[string]func(*world){
		"it wakes": func(w *world) { w.servers[0].stalls = &stallDetector{ran: time.Now().Add(-time.Minute)} },
		"it starts": func(w *world) {
			w.restartWithRevisions(0)
			w.runFor(time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 0)
			w.grantAt(0, "eve", "stolen")
			w.grantAt(0, "dana", "her-secret")
			w.runFor(time.Minute)
			w.cut[0].Store(true)
			w.revokeAt(1, "eve")
			w.runFor(time.Second)
			w.takeAway(1, 2, 3)
			comeBack(w)
			w.keepRunning()
			w.expect("/v1/settings", "stolen", http.StatusServiceUnavailable)
			w.servers[0].absences.firstAsked = time.Now().Add(-2 * secretsWait)
			w.expect("/v1/settings", "stolen", http.StatusServiceUnavailable)
			w.expect("/v1/alarms", viewerToken, http.StatusOK)

			w.cut[0].Store(false)
			for token, status := range map[string]int{"stolen": http.StatusUnauthorized, "her-secret": http.StatusOK} {
				w.eventually("storage has told it about "+token, func() bool {
					head, _ := w.request("GET", "/v1/settings", token, "")
					return head.StatusCode == status
				})
			}
		})
	}
}

func TestAReplicaThatStartsTakesNoNamedTokenOnTheWordOfOneThatWasAwayToo(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	w.grantAt(0, "eve", "stolen")
	w.runFor(time.Minute)
	w.cut[0].Store(true)
	w.cut[1].Store(true)
	w.revokeAt(2, "eve")
	w.runFor(time.Second)
	w.takeAway(2, 3)
	w.storageOut(true)
	w.cut[0].Store(false)
	w.cut[1].Store(false)
	w.restartWithRevisions(0)
	w.connect(0)
	w.runFor(time.Minute)
	w.keepRunning()
	w.expect("/v1/settings", "stolen", http.StatusServiceUnavailable)
	w.expect("/v1/settings", operatorToken, http.StatusOK)
}
