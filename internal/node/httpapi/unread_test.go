package httpapi

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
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

func TestTheOperatorLogIsInDoubtWhileProcessesOfTwoShardsAreSilent(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	for _, step := range []struct {
		killed []int
		want   []int
	}{{[]int{1}, nil}, {[]int{1, 3}, []int{3, 4}}, {nil, nil}} {
		for control := 1; control < len(w.killed); control++ {
			w.killed[control].Store(slices.Contains(step.killed, control))
			w.servers[0].peers.check(t.Context(), control)
		}
		w.eventually(fmt.Sprint("the log may lack ", step.want), func() bool {
			return slices.Equal(must(w.client(0).Actions(t.Context(), 3, 4)).Unreachable, step.want)
		})
	}
}
