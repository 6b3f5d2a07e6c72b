package httpapi

import (
	"net/http"
	"strings"
	"testing"
)

func TestAReportFromTheEpochIsNotOfTheDefaultWindow(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	for query, fromTheEpoch := range map[string]bool{"": false, "?from=1970-01-01T00:00:00Z": true, "?last=600000h": true} {
		head, page := w.request("GET", "/v1/report"+query, viewerToken, "")
		if title, _, _ := strings.Cut(page, "</title>"); head.StatusCode != http.StatusOK || strings.Contains(title, "1970") != fromTheEpoch {
			t.Errorf("%q: %s: %s", query, head.Status, title)
		}
	}
}
