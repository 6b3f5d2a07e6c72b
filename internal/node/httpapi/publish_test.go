package httpapi

import (
	"net/http"
	"strings"
	"testing"

	"example.com/levee/api"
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

func TestWhileStorageIsOutTwoControlDisksConfirmARevision(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	for s := range w.dead {
		w.dead[s].Store(true)
	}
	w.eventually("control 0 knows it", w.controls[0].Isolated)
	if status, reply := w.post("/v1/rules/apply", operatorToken, `{"rules": []}`, nothing); status != http.StatusOK {
		t.Errorf("got %d %s", status, reply)
	}
}

func TestAPeerMayVouchThatStorageHasARevision(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	w.cut[0].Store(true)
	w.reviseAt(0, "first")
	state, exchange := w.controls[0].Revisions.State(), w.servers[0].revisionSync
	if exchange.storedByAny(t.Context(), state) {
		t.Error("a peer vouches for a revision that it lacks")
	}
	exchange.withAll(t.Context())
	w.eventually("a peer vouches for it", func() bool { return exchange.storedByAny(t.Context(), state) })
}
