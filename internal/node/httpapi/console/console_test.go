package console

import (
	"io/fs"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// The page itself is tested in a browser, against a real cluster, in cmd/levee.

func TestEveryFileIsServedUnderThePolicy(t *testing.T) {
	names, _ := fs.Glob(files, "web/*")
	for _, name := range names {
		w := httptest.NewRecorder()
		Handler().ServeHTTP(w, httptest.NewRequest(http.MethodGet, strings.TrimSuffix(strings.TrimPrefix(name, "web"), "index.html"), nil))
		if w.Code != http.StatusOK || !strings.HasPrefix(w.Header().Get("Content-Security-Policy"), "default-src 'none'") {
			t.Errorf("%s: %d, %v", name, w.Code, w.Header())
		}
		if strings.HasSuffix(name, ".js") && !strings.HasPrefix(w.Body.String(), "// @ts-check\n") {
			t.Errorf("%s is not type-checked", name)
		}
	}
}
