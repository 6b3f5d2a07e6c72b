package httpapi

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers/legacy"

	"example.com/levee/api"
	"example.com/levee/client"
)

func TestAStrandedReplicaGivesItsAnswerWith503(t *testing.T) {
	t.Parallel()
	w, router := newWorld(t, settled), must(legacy.NewRouter(specification(t)))
	w.cut[0].Store(true)
	w.eventually("control 0 knows it", w.controls[0].Stranded)
	q := alarming(0, 0)
	params := "?" + q.Values().Encode()
	for _, path := range []string{"/v1/readings" + params, "/v1/overview" + params, "/v1/proof" + params, "/v1/series?kind=pressure&subregions=0&last=1m",
		"/v1/peaks?kind=pressure&subregions=0&last=1m"} {
		resp, body := w.request("GET", path, viewerToken, "")
		var a struct{ Label api.Label }
		if err := client.Decode([]byte(body), &a); err != nil || a.Label != api.Unavailable || resp.StatusCode != http.StatusServiceUnavailable ||
			resp.Header.Get(api.LabelHeader) != string(a.Label) || resp.Header.Get("Retry-After") == "" {
			t.Errorf("%s: %s %v %.200s", path, resp.Status, resp.Header, body)
		}
		in := &openapi3filter.RequestValidationInput{Request: httptest.NewRequestWithContext(t.Context(), "GET", path, http.NoBody)}
		in.Route, _, _ = router.FindRoute(in.Request)
		out := &openapi3filter.ResponseValidationInput{RequestValidationInput: in, Status: resp.StatusCode, Header: resp.Header}
		if err := openapi3filter.ValidateResponse(t.Context(), out.SetBodyBytes([]byte(body))); err != nil {
			t.Errorf("%s: %.600v", path, err)
		}
	}
	if resp, _ := w.request("GET", "/v1/alarms", viewerToken, ""); resp.StatusCode != http.StatusOK || resp.Header.Get(api.DegradedHeader) == "" {
		t.Errorf("its alarms pass for the latest: %s %v", resp.Status, resp.Header)
	} else if api.DoubtsIn(resp.Header) < api.CutOff {
		t.Errorf("its alarms may be preferred to those of a replica that is not cut off: %v", resp.Header)
	}
	if status := w.servers[0].mark(callWith(t.Context(), plenty), &api.Answer{Label: api.Complete}); status != http.StatusOK {
		t.Errorf("a complete answer has the status %d", status)
	}
	if a := must(w.client(0, 1).Query(t.Context(), q)); a.Label != api.Complete {
		t.Errorf("with a replica: %+v", a.Subregions)
	}
	if a := must(w.client(0).Query(t.Context(), q)); a.Label != api.Unavailable || len(a.Readings) == 0 {
		t.Errorf("alone: %+v", a)
	}
	q.RequireComplete = true
	if _, err := w.client(0).Query(t.Context(), q); !errors.Is(err, client.ErrNotComplete) {
		t.Errorf("a query that requires complete gives %v", err)
	}
	if o, err := w.client(0).Overview(t.Context(), q); !errors.Is(err, client.ErrNotComplete) || o.Label != api.Unavailable {
		t.Errorf("an overview that requires complete gives %v", err)
	}
}

func TestAReplicaThatHearsNobodyIsTheLastResortInAnOutage(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	for s := range 6 {
		w.dead[s].Store(true)
	}
	w.cut[0].Store(true)
	for _, path := range []string{"/v1/alarms", "/v1/readings?" + alarming(0, 0).Values().Encode()} {
		for _, order := range [][]int{{0, 1}, {1, 0}} {
			w.eventually("both mark "+path+", and the twin's reply is kept", func() bool {
				own, _ := w.request("GET", path, viewerToken, "")
				kept, err := w.client(order...).Do(t.Context(), http.MethodGet, path, nil)
				return api.DoubtsIn(own.Header) >= api.Alone && err == nil && kept.Header.Get(api.DegradedHeader) != "" && api.DoubtsIn(kept.Header) < api.Alone
			})
		}
	}
}
