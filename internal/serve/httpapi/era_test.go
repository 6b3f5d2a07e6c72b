package httpapi

import (
	"net/http"
	"strconv"
	"testing"

	"example.com/levee/api"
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

func TestACopyRestoredBeforeTheRealRestoreDoesNotPassForTheLostNetwork(t *testing.T) {
	t.Parallel()
	w, copied := newWorld(t, settled, certified), newBook()
	if err := copied.Revise(rootKey, nil, revision.NewRestore(copied.State(), 5000)); err != nil {
		t.Fatal(err)
	}
	book := w.controls[0].Revisions
	w.reviseAsRoot(revision.NewRestore(book.State(), 3000))
	w.reviseAsRoot(revision.NewRestore(book.State(), 9000))
	if err := book.Add(copied.State().Signed()...); err != nil { // to know of it is not to descend from it
		t.Fatal(err)
	}
	for era, want := range map[int]int{0: http.StatusOK, 3000: http.StatusOK, 5000: http.StatusPreconditionFailed, 9000: http.StatusOK} {
		if got := w.statusInEra(strconv.Itoa(era)); got != want {
			t.Errorf("era %d gets %d", era, got)
		}
	}
}
