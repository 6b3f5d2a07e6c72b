package console

import (
	"io/fs"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// The page itself is tested in a browser, against a real cluster, in cmd/levee.

func TestEveryFileIsServedUnderThePolicy(t *testing.T) {
	names, _ := fs.Glob(files, "web/*.*")
	vendored, _ := fs.Glob(files, "web/vendor/*")
	for _, name := range append(names, vendored...) {
		w := httptest.NewRecorder()
		Handler().ServeHTTP(w, httptest.NewRequest(http.MethodGet, strings.TrimSuffix(strings.TrimPrefix(name, "web"), "index.html"), nil))
		if w.Code != http.StatusOK || !strings.HasPrefix(w.Header().Get("Content-Security-Policy"), "default-src 'none'") {
			t.Errorf("%s: %d, %v", name, w.Code, w.Header())
		}
		if strings.HasSuffix(name, ".js") && !slices.Contains(vendored, name) && !strings.HasPrefix(w.Body.String(), "// @ts-check\n") {
			t.Errorf("%s is not type-checked", name)
		}
	}
}

func TestNoModuleImportsItselfByWayOfOthers(t *testing.T) {
	imports, cleared := regexp.MustCompile(`(?m)^import .*'\./(.+)';$`), map[string]bool{}
	var visit func(path ...string)
	visit = func(path ...string) {
		name := path[len(path)-1]
		if slices.Index(path, name) < len(path)-1 {
			t.Fatalf("a circle of imports: %s", strings.Join(path, " > "))
		}
		text, err := files.ReadFile("web/" + name)
		if err != nil {
			t.Fatal(err)
		}
		for _, m := range imports.FindAllSubmatch(text, -1) {
			if !cleared[string(m[1])] {
				visit(append(path, string(m[1]))...)
			}
		}
		cleared[name] = true
	}
	if visit("main.js"); !cleared["dom.js"] {
		t.Error("no import was found")
	}
}
