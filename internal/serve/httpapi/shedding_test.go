package httpapi

import (
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/serve/admit"
)

func TestAShardThatShedsRefusesQueriesAndStillListsAlarms(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	observe := func(lag time.Duration) {
		for range 100 {
			w.servers[2].shedder.Observe(lag)
			w.servers[3].shedder.Observe(lag)
		}
	}
	observe(time.Second)
	for i := range 200 {
		_, _ = w.servers[2+i%2].shedder.Admit(admit.Client{Name: strconv.Itoa(i)})
	}
	params := "?" + alarming(0, 5).Values().Encode()
	for _, control := range []int{0, 2} {
		for _, path := range []string{"/v1/readings", "/v1/overview", "/v1/proof"} {
			if resp, body := w.requestAt(control, "GET", path+params, viewerToken, ""); resp.StatusCode != http.StatusServiceUnavailable || !strings.Contains(body, api.OverloadProblem) {
				t.Errorf("%s at control %d: %s: %.300s", path, control, resp.Status, body)
			}
		}
		if resp, body := w.requestAt(control, "GET", "/v1/alarms", viewerToken, ""); resp.StatusCode != http.StatusOK {
			t.Errorf("alarms at control %d: %s: %.300s", control, resp.Status, body)
		}
	}
	observe(0)
	if resp, body := w.request("GET", "/v1/readings"+params, viewerToken, ""); resp.Header.Get(api.LabelHeader) != string(api.Suspect) {
		t.Errorf("afterwards: %s: %.300s", resp.Status, body)
	}
}

func TestOnlyClientsThatIgnoreRetryAfterArePaced(t *testing.T) {
	p, now, rude := newRefusalPace(), time.Unix(1, 0), admit.Client{Name: "rude"}
	for range repeatsPerCore {
		p.delay(now, rude, 1)
	}
	if usual, lagging := p.delay(now, rude, 1), p.delay(now, rude, 1000); usual != retryAfter || lagging != longestDelay {
		t.Errorf("it waits %v, and %v in a process that lags", usual, lagging)
	}
	for i := range 30_000 {
		if delay := p.delay(now.Add(time.Duration(i)*retryAfter/10_000), admit.Client{Name: strconv.Itoa(i % 10_000)}, 1000); delay > 0 {
			t.Fatalf("refusal %d waits %v", i, delay)
		}
	}
}

func TestReadinessSaysBusyAfterARefusal(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	w.servers[0].refusals.delay(time.Now().Add(time.Hour), admit.Client{}, 1)
	for control, want := range []string{api.LoadBusy, ""} {
		if resp, _ := w.requestAt(control, "GET", "/readyz", "", ""); resp.Header.Get(api.LoadHeader) != want {
			t.Errorf("control %d: %s %v", control, resp.Status, resp.Header)
		}
	}
}

// crowd leaves a process short of CPU, with a long queue of viewers.
func (s *Server) crowd() {
	for range 100 {
		s.shedder.Observe(time.Second)
	}
	for i := range 100 {
		_, _ = s.shedder.Admit(admit.Client{Name: strconv.Itoa(i)})
	}
}

func TestACrowdBreaksOffNoLongSeriesOrExportOfAClientOnDuty(t *testing.T) {
	t.Parallel()
	w := inPieces(t)
	for _, s := range w.servers {
		s.crowd()
	}
	window := api.Query{Kind: "pressure", From: start.Add(time.Second).Stamp(), To: start.Add(2 * time.Minute).Stamp()}.Values().Encode()
	for _, path := range []string{"/v1/series?step=30s&", "/v1/export/readings?"} {
		req := httptest.NewRequestWithContext(t.Context(), http.MethodGet, path+window, nil)
		req.Header.Set("Authorization", "Bearer "+operatorToken)
		if text, whole := w.serveWhile(req, func() {}); !whole || strings.Contains(string(text), api.OverloadProblem) {
			t.Errorf("%s is whole: %v: %.200q", path, whole, text)
		}
	}
}
