package console

import (
	"embed"
	"io/fs"
	"net/http"
	"path"
	"slices"
	"strings"
)

//go:embed web/*.html web/*.css web/*.js web/*.svg web/vendor
var files embed.FS

// policy lets the page load nothing but its own files, and makes the browser refuse any attempt to turn a string into markup.
// The two Trusted Types policies are in web/offline.js and web/markup.js.
const policy = "default-src 'none'; script-src 'self'; worker-src 'self'; style-src 'self'; img-src 'self'; base-uri 'none'; form-action 'none'; " +
	"frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types worker default; connect-src 'self' "

// types is explicit because the system's table can be wrong, and a browser
// runs no module of the wrong type.
var types = map[string]string{".js": "text/javascript; charset=utf-8", ".css": "text/css; charset=utf-8", ".svg": "image/svg+xml"}

// Handler serves the console at the root of a server that also has the API. The page may call any
// address of the same scheme as a control process's: it stays open for weeks, while processes are added and moved.
func Handler(controls ...string) http.Handler {
	var schemes []string
	for _, address := range controls {
		if scheme, _, found := strings.Cut(address, "//"); found && !slices.Contains(schemes, scheme) {
			schemes = append(schemes, scheme)
		}
	}
	web, _ := fs.Sub(files, "web") // fails only for a malformed name
	static := http.FileServerFS(web)
	mux := http.NewServeMux()
	mux.HandleFunc("GET /", func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Content-Security-Policy", policy+strings.Join(schemes, " "))
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Referrer-Policy", "no-referrer")
		h.Set("Cache-Control", "no-cache")
		if t, ok := types[path.Ext(r.URL.Path)]; ok {
			h.Set("Content-Type", t)
		}
		static.ServeHTTP(w, r)
	})
	return mux
}
