package cli

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestSensorsThatAreGivenTwiceAddUpAndASecondKmIsRefused(t *testing.T) {
	t.Setenv("LEVEE_TOKEN", "x")
	for _, command := range []string{"query", "series"} {
		asked := make(chan string, 10)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			asked <- r.URL.Query().Get("sensors")
			http.Error(w, "no", http.StatusBadRequest)
		}))
		var out bytes.Buffer
		ask := []string{command, "pressure > 80", "--server", server.URL}
		Main(append(ask, "--sensors", "31", "--sensors", "13"), &out, &out)
		if server.Close(); len(asked) == 0 || <-asked != "13,31" {
			t.Errorf("%s does not ask for both sensors: %s", command, &out)
		}
		if status := Main(append(ask, "--km", "0.1-0.2", "--km", "0-0.05"), &out, &out); status != statusUsage || !strings.Contains(out.String(), "--km is given more than once") {
			t.Errorf("%s exits with %d: %s", command, status, &out)
		}
	}
}
