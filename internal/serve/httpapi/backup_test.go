package httpapi

import (
	"net/http"
	"testing"

	"example.com/levee/api"
)

func TestABackupIsUnsureOnlyIfNoDiskOfAFarShardCanBeAsked(t *testing.T) {
	t.Parallel()
	w := newNation(t, 5)
	withStoreOf(t, 1)(&w.servers[w.at].Options)
	unsure := func() string {
		resp, body := w.requestAt(w.at, http.MethodGet, "/v1/backup", operatorToken, "")
		if resp.StatusCode != http.StatusOK {
			t.Fatalf("the backup got %s %.200s", resp.Status, body)
		}
		return resp.Header.Get(api.UnsureHeader)
	}
	kill := func(control int) {
		w.kill(control)
		w.fronts[control].CloseClientConnections()
	}
	kill(0)
	if named := unsure(); named != "" {
		t.Errorf("with one far replica dead, the backup is unsure of %s", named)
	}
	kill(1)
	if unsure() == "" {
		t.Error("with a far shard dead, the backup is sure, though the two may have confirmed a revision")
	}
}
