package httpapi

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
)

// Only the disk that is lost knew what the receiver had been told.
func TestAReplicaOnANewDiskListsTheOpenAlarmsOnceAllAreInTouch(t *testing.T) {
	t.Parallel()
	bodies := make(chan []byte, 100)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { bodies <- must(io.ReadAll(r.Body)) }))
	t.Cleanup(receiver.Close)
	w := newWorld(t, settled, func(o *Options) { o.Webhook = receiver.URL })
	// It is of the other shard than the open alarm. It has posted nothing from this disk, long after the network's start.
	s := w.servers[2]
	inBackground(t, s.postLists)
	if time.Sleep(listSettle + 2*askReplicaEvery); len(bodies) > 0 {
		t.Fatalf("before it has heard from the others, it posts %s", <-bodies)
	}
	inBackground(t, s.watchControls)
	w.eventually("a list", func() bool { return len(bodies) > 0 })

	var n api.Notice
	var generic any
	if body := <-bodies; json.Unmarshal(body, &n) != nil || json.Unmarshal(body, &generic) != nil || n.OpenAlarms == nil {
		t.Fatalf("got %s", body)
	}
	if !slices.Equal(n.OpenAlarms.IDs, []string{cheatAlarm}) || n.OpenAlarms.AsOf >= w.now().Stamp() {
		t.Errorf("the list is %+v", n.OpenAlarms)
	}
	if err := specification(t).Components.Schemas["Notice"].Value.VisitJSON(generic); err != nil || n.Event != api.Closed || n.Alarm.Closed == nil {
		t.Errorf("to a receiver that knows no lists, it is %+v: %v", n, err)
	}
	w.eventually("it is not posted again", func() bool { return s.Node.Deliveries().Delivered("list" + s.losses(time.Now())) })
}

// It would end every open alarm of that shard.
func TestThereIsNoListWhileAShardsRecordsAreOutOfReach(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	w.kill(0)
	w.kill(1)
	if list, whole := w.servers[2].openAlarms(t.Context()); whole {
		t.Errorf("it would post %+v", list)
	}
}
