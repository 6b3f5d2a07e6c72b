package httpapi

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"example.com/levee/internal/node/httpapi/console"
)

// deadlineRecorder counts the writes that a client could hold up for ever.
type deadlineRecorder struct {
	*httptest.ResponseRecorder
	bounded   bool
	unbounded int
}

func (r *deadlineRecorder) SetWriteDeadline(at time.Time) error {
	r.bounded = !at.IsZero()
	return nil
}

func (r *deadlineRecorder) Write(piece []byte) (int, error) {
	// net/http keeps so little in its buffer until the handler has returned.
	if !r.bounded && r.Body.Len()+len(piece) > 1024 {
		r.unbounded++
	}
	return r.ResponseRecorder.Write(piece)
}

func (r *deadlineRecorder) WriteString(text string) (int, error) { return r.Write([]byte(text)) }

func TestNoResponseWaitsForEverForACallerWithNoToken(t *testing.T) {
	w := newWorld(t, time.Minute, func(o *Options) { o.Console = console.Handler() })
	for path, status := range map[string]int{
		"/": http.StatusOK, "/form.js": http.StatusOK, "/openapi.yaml": http.StatusOK, "/healthz": http.StatusOK,
		"/nothing": http.StatusNotFound, "/v1/alarms": http.StatusUnauthorized, "/a/../b": http.StatusTemporaryRedirect,
	} {
		r := &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}
		w.servers[0].ServeHTTP(r, httptest.NewRequest(http.MethodGet, path, nil))
		if r.Code != status || r.Body.Len() == 0 || !r.bounded || r.unbounded > 0 {
			t.Errorf("%s gives %d with %d bytes; %d writes have no deadline, and the last has one: %v", path, r.Code, r.Body.Len(), r.unbounded, r.bounded)
		}
	}
}
