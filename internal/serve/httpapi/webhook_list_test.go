package httpapi

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/serve/paging"
	"example.com/levee/internal/serve/peer"
)

// Only the disk that is lost knew what the receiver had been told.
func TestAReplicaOnANewDiskListsTheOpenAlarmsOnceAllAreInTouch(t *testing.T) {
	t.Parallel()
	bodies := make(chan []byte, 100)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if body := must(io.ReadAll(r.Body)); bytes.Contains(body, []byte(`"as_of"`)) {
			bodies <- body
		}
	}))
	t.Cleanup(receiver.Close)
	w := newWorld(t, settled, func(o *Options) { o.Webhook = receiver.URL })
	// It has posted nothing from this disk, long after the network's start.
	s := w.servers[0]
	inBackground(t, s.webhook.Run)
	inBackground(t, s.webhook.PostLists)
	if time.Sleep(paging.ListSettle + 2*peer.AskReplicaEvery); len(bodies) > 0 {
		t.Fatalf("before it has heard from the others, it posts %s", <-bodies)
	}
	inBackground(t, s.watchControls)
	w.eventually("a list", func() bool { return len(bodies) > 0 })

	var n api.Notice
	var generic any
	if body := <-bodies; json.Unmarshal(body, &n) != nil || json.Unmarshal(body, &generic) != nil || n.OpenInShard == nil || n.OpenAlarms != nil {
		t.Fatalf("got %s", body)
	}
	if !slices.Equal(n.OpenInShard.IDs, []string{cheatAlarm}) || n.OpenInShard.AsOf >= w.now().Stamp() {
		t.Errorf("the list is %+v", n.OpenInShard)
	}
	if err := specification(t).Components.Schemas["Notice"].Value.VisitJSON(generic); err != nil || n.Event != api.Closed || n.Alarm.Closed == nil {
		t.Errorf("to a receiver that knows no lists, it is %+v: %v", n, err)
	}
	w.eventually("it is not posted again", func() bool { return s.Node.Deliveries().Delivered("list" + s.webhook.Losses(time.Now())) })
}

// It would end the alarms that only the other replica and the storage nodes have.
func TestThereIsNoListWhileTheShardsRecordsAreOutOfReach(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	s := w.servers[0]
	whole := func() bool { _, whole := s.webhook.OpenAlarms(s.webhook.Desks()[0]); return whole }
	w.eventually("it has them all", whole)
	w.cut[0].Store(true)
	w.eventually("it may lack some", func() bool { return !whole() })
}
