package httpapi

import (
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/levee/api"
)

func TestAListAsksOnlyTheShardsThatTheHubFindsChangedAfterItCame(t *testing.T) {
	t.Parallel()
	w := newTapped(t, 4)
	for _, s := range w.servers {
		s.lists.tallying.from, s.lists.tallying.patience, s.batches.longestWait = 4, 30*time.Second, longestWait
	}
	w.meet()
	records := endpoint{3, shardPrefix + shardRecords.name}
	list := func(control int) *api.Actions { return must(w.client(control).Actions(t.Context())) }
	w.eventually("only the hub asks the far shard", func() bool {
		before := w.count(records)
		return len(list(1).Unreachable)+len(list(2).Unreachable) == 0 && w.count(records) == before+2
	})

	before, release := w.count(records), w.hold(records)
	var asking sync.WaitGroup
	asking.Go(func() { list(1) })
	w.eventually("the shard has replied", func() bool { return w.count(records) > before })
	must(w.client(3).ActOnSensor(t.Context(), deadSensor, "retire", api.Note{By: "ann"}))
	// With a request id, a note would first ask the far shard whether it is a repeat.
	if resp, body := w.requestAt(0, "POST", "/v1/notes", operatorToken, `{"by": "ann", "comment": "at the hub"}`); resp.StatusCode != 200 {
		t.Fatal(body)
	}
	asking.Go(func() {
		if got := list(2); len(got.Actions) != 2 || got.Actions[0].Pending || got.Actions[1].Pending {
			t.Errorf("a list that was asked for after two actions has %+v", got)
		}
	})
	w.eventually("another round has begun", func() bool { return w.count(records) > before+1 })
	release()
	asking.Wait()

	for _, dead := range []int{3, 0} {
		w.killed[dead].Store(true)
		if got := list(2); len(got.Actions) != 2 || !slices.Contains(got.Unreachable, w.servers[dead].Plan.Owned(dead).First) {
			t.Errorf("without control %d: %+v", dead, got)
		}
	}
}
