package httpapi

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
)

// postForm returns the status, and the body up to the end of its first line.
func (w *world) postForm(path, form string) (status int, text string) {
	req := must(http.NewRequestWithContext(w.Context(), http.MethodPost, w.web[0].URL+path, strings.NewReader(form)))
	req.Header.Set("Authorization", "Bearer "+viewerToken)
	req.Header.Set("Content-Type", api.FormContentType+"; charset=UTF-8")
	resp, err := w.web[0].Client().Do(req)
	if err != nil {
		w.Fatal(err)
	}
	defer resp.Body.Close()
	return resp.StatusCode, string(must(io.ReadAll(io.LimitReader(resp.Body, 400))))
}

func TestAQueryMayComeAsAForm(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	for _, path := range formPaths[:len(formPaths)-1] {
		if path == "/v1/rules/trial" {
			continue // it takes rules and no sensors, and TestATrialTakesTheMostRulesAndNamesAShardThatIsOut sends those
		}
		for form, want := range map[string]struct {
			status int
			says   string
		}{
			"last=1m&sensors=0-3%2C6\n":                 {http.StatusOK, ""},
			"last=1m&sensors=9999":                      {http.StatusBadRequest, "sensor 9999 is not in the roster"},
			"last=1m&kind=moisture":                     {http.StatusBadRequest, "kind"},
			"sensors=" + strings.Repeat("1,", 1<<20+10): {http.StatusRequestEntityTooLarge, "over the limit"},
		} {
			if status, text := w.postForm(path+"?kind=pressure", form); status != want.status || !strings.Contains(text, want.says) {
				t.Errorf("%s with %.40q: %d %s", path, form, status, text)
			}
		}
	}
}

func TestTheClientSendsALongListOfSensorsAsAForm(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	path := "/v1/readings?kind=pressure&last=1m&sensors=" + strings.Repeat("1,", 1<<18) + "3"
	var a api.Answer
	if err := client.Decode(must(w.client(0).Do(t.Context(), http.MethodGet, path, nil)).Body, &a); err != nil || a.Query.Sensors != "1,3" {
		t.Errorf("it asked about %q: %v", a.Query.Sensors, err)
	}
	began := time.Now()
	for e, err := range w.client(0).EventsAt(t.Context(), strings.Replace(path, "?", "/stream?", 1)) {
		if e.Answer != nil && e.Answer.Query.Sensors == "1,3" && !slices.ContainsFunc(e.Answer.Readings, func(r api.Reading) bool { return r.Sensor%2 == 0 }) {
			return
		}
		if e.Answer != nil || time.Since(began) > time.Minute {
			t.Fatalf("the stream gave %+v, %v", e.Answer, err)
		}
	}
	t.Error("the stream was refused")
}
