package httpapi

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/known"
)

func TestKnownIssueAProxyKeepsTheAnswerOfAProcessThatReachesNoOther(t *testing.T) {
	t.Parallel()
	broken := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	t.Cleanup(broken.Close)
	w := newWorld(t, settled, func(o *Options) {
		if o.Index == 0 {
			o.Controls = []string{o.Controls[0], broken.URL, broken.URL, broken.URL}
		}
	})
	w.servers[0].watchShardsNearby()
	w.eventually("the twin reaches the other shard", func() bool { return must(w.client(1).Query(t.Context(), alarming(7, 7))).Label != api.Unavailable })
	w.eventually("it marks its answer", func() bool { return api.DoubtsIn(w.headAt(2, 7).Header)&api.Severed != 0 })
	time.Sleep(w.servers[0].fan.Reach().NoticedWithin + 2*time.Second)
	known.IssueIf(t, w.headAt(2, 7).StatusCode == http.StatusOK, "an answer that lacks a shard has the status 200, though the twin would give it whole")
}
