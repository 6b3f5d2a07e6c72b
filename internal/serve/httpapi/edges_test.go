package httpapi

import (
	"net/http"
	"strings"
	"testing"
)

func TestAWindowMayBeginAtTheEpoch(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	for _, path := range []string{"/v1/readings", "/v1/series", "/v1/peaks", "/v1/overview", "/v1/proof"} {
		if resp, body := w.request(http.MethodGet, path+"?kind=pressure&subregions=0&from=1970-01-01T00:00:00Z", viewerToken, ""); resp.StatusCode != http.StatusOK {
			t.Errorf("%s: %s %s", path, resp.Status, body)
		}
	}
}

func TestANoteIsMeasuredInCharacters(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	for letters, want := range map[int]bool{1000: true, 1001: false} {
		// Python escapes each of these in 12 bytes.
		note := `{"by": "` + strings.Repeat("д", 100) + `", "comment": "` + strings.Repeat(`\ud83c\udf0a`, letters) + `"}`
		if resp, body := w.request(http.MethodPost, "/v1/notes", operatorToken, note); (resp.StatusCode < 300) != want {
			t.Errorf("%d letters: %s %.200s", letters, resp.Status, body)
		}
	}
}

func TestArrowIsOnlyForAClientThatPrefersIt(t *testing.T) {
	const arrow = "application/vnd.apache.arrow.stream"
	for accept, want := range map[string]bool{
		arrow: true, arrow + ", application/json": true, "application/json;q=0.5, " + arrow: true, "*/*;q=0.1, " + arrow + "; q=0.9": true,
		"": false, "*/*": false, arrow + ";q=0": false, arrow + "; Q=0.0, application/json": false, arrow + ";q=0.2, application/json": false, "application/json, " + arrow: false,
	} {
		if prefersArrow(accept) != want {
			t.Errorf("%q: %v", accept, !want)
		}
	}
}
