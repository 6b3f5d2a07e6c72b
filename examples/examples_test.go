package examples_test

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// replica streams a first event, and then another again and again.
func replica(t *testing.T, first func(*http.Request) string, repeated string) string {
	s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for text := first(r); r.Context().Err() == nil; text = repeated {
			fmt.Fprint(w, text)
			w.(http.Flusher).Flush()
			time.Sleep(100 * time.Millisecond)
		}
	}))
	t.Cleanup(s.Close)
	return s.URL
}

func TestFollowLeavesAReplicaThatStillSendsButKnowsNothing(t *testing.T) {
	const (
		calm = `event: answer
data: {"label":"complete","subregions":[],"readings":[]}

event: label
data: {"label":"complete","subregions":[]}
id: before

`
		degraded = `event: label
data: {"label":"unavailable","subregions":[{"subregion":2,"label":"unavailable"}],"degraded":true}

`
		flood = `event: change
data: {"pending":[{"sensor":9,"band":[80,85]}],"late":{"readings":[{"time":"after-%s","sensor":7,"value":95.5}]}}

`
	)
	for name, c := range map[string]struct{ sends, warning string }{
		"cut off":   {degraded, `LABEL unavailable {"2": "unavailable"}`},
		"no labels": {":\n\n", "have stopped"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, stop := context.WithTimeout(t.Context(), time.Minute)
			defer stop()
			program := exec.CommandContext(ctx, "python3", "follow.py", "token",
				replica(t, func(*http.Request) string { return calm }, c.sends),
				replica(t, func(r *http.Request) string { return fmt.Sprintf(flood, r.Header.Get("Last-Event-ID")) }, ":\n\n"))
			var warnings bytes.Buffer
			program.Stderr = &warnings
			out, err := program.StdoutPipe()
			if err == nil {
				err = program.Start()
			}
			if err != nil {
				t.Fatal(err)
			}
			line, _ := bufio.NewReader(out).ReadString('\n')
			stop()
			_ = program.Wait() // it was killed
			if said := warnings.String(); line != "after-before 7 95.5\n" || !strings.Contains(said, c.warning) || !strings.Contains(said, `BAND {"sensor": 9`) {
				t.Errorf("it printed %q, and warned %q", line, said)
			}
		})
	}
}

// nginx moves a timer only by 300 ms or more, so a reply may be cut off that much sooner after its last byte than the time-out says.
func TestTheNginxRecipeLetsAReplyPause(t *testing.T) {
	const lazy, pause = 300 * time.Millisecond, 700 * time.Millisecond
	recipe, err := os.ReadFile("nginx.conf")
	timeouts := regexp.MustCompile(`proxy_read_timeout (\w+);`).FindAllSubmatch(recipe, -1)
	if err != nil || timeouts == nil {
		t.Fatalf("no time-out is set: %v", err)
	}
	for _, m := range timeouts {
		if timeout, _ := time.ParseDuration(string(m[1])); timeout < lazy+pause {
			t.Errorf("%s cuts off a reply that is still being sent", m[0])
		}
	}
}
