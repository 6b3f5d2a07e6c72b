package httpapi

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestAHandlersPanicIsLoggedAsAnError(t *testing.T) {
	t.Parallel()
	for cause, logged := range map[any]bool{"index out of range": true, http.ErrAbortHandler: false} {
		var log strings.Builder
		s := &Server{Options: Options{Log: slog.New(slog.NewTextHandler(&log, nil))}, mux: http.NewServeMux()}
		s.mux.HandleFunc("/", func(http.ResponseWriter, *http.Request) { panic(cause) })
		web := httptest.NewServer(s)
		if resp, err := web.Client().Do(must(http.NewRequestWithContext(t.Context(), http.MethodGet, web.URL+"/v1/status", nil))); err == nil {
			t.Errorf("%v: the client got %s", cause, resp.Status)
			_ = resp.Body.Close()
		}
		web.Close()
		if text := log.String(); (strings.Contains(text, "level=ERROR") && strings.Contains(text, "/v1/status")) != logged {
			t.Errorf("%v: the log has %q", cause, text)
		}
	}
}
