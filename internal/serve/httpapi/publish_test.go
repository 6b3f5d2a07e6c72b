package httpapi

import (
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/proto/revision"
)

// Both control disks may be lost a moment later.
func TestWhileStorageIsUpARevisionIsConfirmedOnlyOnceStorageHasIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	for w.now().Sub(start) < settled {
		w.step(settled / 1000)
	}
	// Nothing reaches a storage node until the world runs on, but the servers reach each other.
	if status, reply := w.post("/v1/rules/apply", operatorToken, `{"rules": []}`, nothing); status != http.StatusServiceUnavailable || !strings.Contains(reply, "only the control center has it") {
		t.Errorf("before storage has it: %d %s", status, reply)
	}
	w.keepRunning()
	must(w.client(0).AddToken(t.Context(), api.TokenRequest{Name: "dana", Role: api.RoleViewer}))
	kept := 0
	for _, n := range w.storage {
		kept += len(n.Revisions.State().Tokens)
	}
	if kept == 0 {
		t.Error("a token is confirmed, and no storage node has it")
	}
}

// One of the two may be wiped or rolled back while the other is down.
func TestWhileStorageIsOutRevocationsAndRulesAreInForceButNotConfirmed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	for s := range w.dead {
		w.dead[s].Store(true)
	}
	w.eventually("control 0 knows it", w.controls[0].Isolated)
	added := must(w.client(0).AddToken(t.Context(), api.TokenRequest{Name: "eve", Role: api.RoleViewer}))
	if !added.Unstored {
		t.Error("a new token is not marked as unstored")
	}
	changes := map[string]string{"/v1/rules/apply": `{"rules": [], "request_id": "a"}`, "/v1/tokens/eve/revoke": `{"request_id": "b"}`}
	for path, body := range changes {
		if status, reply := w.post(path, operatorToken, body, nothing); status != http.StatusServiceUnavailable || !strings.Contains(reply, api.UnstoredProblem) {
			t.Errorf("%s got %d %s", path, status, reply)
		}
	}
	if twin := w.controls[1]; twin.Rules().Applied == nil || len(twin.Revisions.State().Tokens) > 0 {
		t.Error("they are not in force at the other replica")
	}
	w.storageOut(false)
	for path, body := range changes {
		w.eventually("a repeat is confirmed", func() bool {
			status, _ := w.post(path, operatorToken, body, nothing)
			return status == http.StatusOK
		})
	}
	if logged := w.controls[0].Revisions.State().Actions; len(logged) != 3 {
		t.Errorf("the log has %v", logged)
	}
}

func TestAReplicaWithoutLinksConfirmsRulesThroughItsPeers(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	w.controls[0].Revisions.Watch(func(*revision.State) { w.cut[0].Store(true) })
	if status, reply := w.post("/v1/rules/apply", operatorToken, `{"rules": []}`, nothing); status != http.StatusOK {
		t.Errorf("got %d %s", status, reply)
	}
}

func TestAReplicaWhoseDiskHangsRefusesAChange(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	stolen := w.operator("eve")
	book := w.controls[0].Revisions
	book.SaveAside(func(save func()) { go save() })
	book.SaveBy(func(*revision.State) error {
		<-t.Context().Done()
		return nil
	})
	var status atomic.Int64
	go func() {
		got, _ := w.post("/v1/tokens/eve/revoke", operatorToken, `{}`, nothing)
		status.Store(int64(got))
	}()
	w.eventually("it is refused", func() bool { return status.Load() == http.StatusServiceUnavailable })
	w.expect("/v1/settings", stolen, http.StatusUnauthorized)
}

func TestAPeerMayVouchThatStorageHasARevision(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	w.cut[0].Store(true)
	w.reviseAt(0, "first")
	state, exchange := w.controls[0].Revisions.State(), w.servers[0].revisionSync
	if exchange.StoredByAny(t.Context(), state) {
		t.Error("a peer vouches for a revision that it lacks")
	}
	exchange.WithAll(t.Context())
	w.eventually("a peer vouches for it", func() bool { return exchange.StoredByAny(t.Context(), state) })
}

func TestAnActionThatOnlyReplicasHaveSaysSo(t *testing.T) {
	t.Parallel()
	const nearSensor, farSensor = 1, 40*subregions - 1
	w := newWorld(t, settled)
	w.silence(nearSensor, farSensor)
	for s := range w.dead {
		w.dead[s].Store(true)
	}
	for _, n := range w.controls {
		w.eventually("each control process knows it", n.Isolated)
	}
	c, ctx, id := w.client(0), t.Context(), ""
	w.eventually("an alarm", func() bool {
		for _, a := range must(c.FindAlarms(ctx, api.AlarmQuery{})).Alarms {
			id = a.ID
		}
		return id != ""
	})
	far, note := strconv.Itoa(subregions-1), api.Note{Comment: "patrol sent", RequestID: "a"}
	actions := map[string]func() (*api.Action, error){
		"an acknowledgement":            func() (*api.Action, error) { return c.ActOnAlarm(ctx, id, api.VerbAck, note) },
		"a note":                        func() (*api.Action, error) { return c.Note(ctx, api.PlacedNote{Note: note}) },
		"a note in another shard":       func() (*api.Action, error) { return c.Note(ctx, api.PlacedNote{Note: note, Subregions: far}) },
		"a retirement":                  func() (*api.Action, error) { return c.ActOnSensor(ctx, nearSensor, api.VerbRetire, note) },
		"a retirement in another shard": func() (*api.Action, error) { return c.ActOnSensor(ctx, farSensor, api.VerbRetire, note) },
	}
	for name, act := range actions {
		if a, err := act(); err != nil || !a.AwaitsStorage {
			t.Errorf("%s: %+v, %v", name, a, err)
		}
	}
	w.storageOut(false)
	for name, act := range actions {
		w.eventually("storage confirms the repeat of "+name, func() bool {
			a, err := act()
			return err == nil && !a.AwaitsStorage
		})
	}
}

// The operator log is whole while one replica of each shard is out, so their disks must not confirm an entry.
func TestAnotherShardsDiskConfirmsNoChange(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	w.paced.Store(true)
	w.takeAway(1)
	w.storageOut(true)
	resp, body := w.requestAt(0, "POST", "/v1/tokens/add", operatorToken, `{"name": "dana", "role": "viewer"}`)
	if resp.StatusCode != http.StatusServiceUnavailable || !strings.Contains(body, api.UnstoredProblem) {
		t.Errorf("%d: %s", resp.StatusCode, body)
	}
	if log := must(w.client(0).Actions(t.Context())).Actions; len(log) != 1 || !log[0].Pending {
		t.Errorf("the log is %+v", log)
	}
}
