package console

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"example.com/levee/internal/platform/known"
)

func TestKnownIssueThePolicyLetsThePageConnectToAnyHost(t *testing.T) {
	w := httptest.NewRecorder()
	Handler("https://127.0.0.1:7400").ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/", nil))
	known.IssueIf(t, slices.Contains(strings.Fields(w.Header().Get("Content-Security-Policy")), "https:"), "connect-src allows every https address")
}
