package httpapi

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/platform/known"
)

func TestKnownIssueARestartForgetsTheOpenAlarmsOfADeadShard(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	inBackground(t, w.servers[0].watchControls)
	w.dead[6].Store(true)
	down := func(a api.Alarm) bool {
		return a.Kind == api.NodeDown && a.Closed == nil && slices.Contains(a.Subregions, 6)
	}
	w.eventually("control 0 has heard of it", func() bool {
		return slices.ContainsFunc(w.servers[0].lastOpen.all()[1].matching(alarmsQuery{}), func(e alarmEntry) bool { return down(*e.Alarm) })
	})
	w.kill(2)
	w.kill(3)
	restarted := httptest.NewServer(must(New(w.servers[0].Options)))
	defer restarted.Close()
	list := must(must(client.New(client.Config{Servers: []string{restarted.URL}, Token: operatorToken})).Alarms(t.Context()))
	if !slices.Equal(list.Unreachable, api.Span(4, 7)) {
		t.Errorf("it may lack %v", list.Unreachable)
	}
	known.IssueIf(t, !slices.ContainsFunc(list.Alarms, down), "the list lacks an alarm that is open")
}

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
