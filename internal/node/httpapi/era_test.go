package httpapi

import (
	"fmt"
	"net/http"
	"strconv"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/revision"
)

// statusInEra returns how control 0 answers a client whose cluster.json names an era.
func (w *world) statusInEra(era string) int {
	req := must(http.NewRequestWithContext(w.Context(), http.MethodGet, w.web[0].URL+"/v1/settings", http.NoBody))
	req.Header.Set("Authorization", "Bearer "+operatorToken)
	req.Header.Set(api.EraHeader, era)
	resp, err := w.web[0].Client().Do(req)
	if err != nil {
		w.Fatal(err)
	}
	defer resp.Body.Close()
	return resp.StatusCode
}

func TestALaterEraIsRefusedAsOpenAPISays(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	for era, want := range map[string]int{"0": http.StatusOK, "5000": http.StatusPreconditionFailed, "soon": http.StatusBadRequest} {
		if got := w.statusInEra(era); got != want {
			t.Errorf("era %s gets %d", era, got)
		}
	}
	for path, item := range specification(t).Paths.Map() {
		for _, operation := range item.Operations() {
			if operation.Security == nil && item.Parameters.GetByInAndName("header", api.EraHeader) == nil {
				t.Errorf("%s does not describe %s", path, api.EraHeader)
			}
		}
	}
}

// Such a copy cannot be told from a network that was restored from the same backup, and then lost again.
func TestKnownIssueACopyRestoredBeforeTheRealRestorePassesForTheLostNetwork(t *testing.T) {
	t.Parallel()
	w, backup := newWorld(t, settled, certified), newBook().State()
	practice := revision.NewRestore(backup, 5000)
	w.reviseAsRoot(revision.NewRestore(backup, 9000))
	found := ""
	if status := w.statusInEra(strconv.Itoa(int(practice.Restore.Era))); status != http.StatusPreconditionFailed {
		found = fmt.Sprint("the copy's client gets ", status)
	}
	known.Issue(t, found)
}
