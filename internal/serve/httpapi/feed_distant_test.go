package httpapi

import (
	"context"
	"io"
	"net/http"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/gateway"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/serve/frames"
	"example.com/levee/internal/serve/peer"
)

// distantShard is a second from its storage nodes.
type distantShard struct{}

func (distantShard) Pulse() *message.Pulse { return &message.Pulse{RoundTrip: time.Second} }

func (distantShard) Answer(context.Context, *message.Question, func(message.Head, []byte)) *api.Problem {
	return problem(http.StatusNotFound, "it has nothing")
}

// standIn has a server's questions go to something else than the control processes.
func (w *world) standIn(s *Server, shardAt func(control int) frames.Shard) {
	s.fan = frames.NewGateway(gateway.Options{Replicas: s.replicasToAsk, Deadline: w.plan.Deadline}, func(ctx context.Context, control int, down io.Reader) (io.ReadCloser, error) {
		return frames.Loop(ctx, shardAt(control), down), nil
	}, s.Log)
}

func TestAStreamsRoundMayWaitForAnotherShardsDistantNode(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	s := w.servers[0]
	w.standIn(s, func(int) frames.Shard { return distantShard{} })
	collectNoting(s, callWith(t.Context(), plenty), shardMaintenance, []int{7})

	// Only after a slow call may a round take as long as a query waits for that shard.
	longest := s.peers.Patience + peer.StorageTrips*time.Second - w.plan.Deadline
	f, distant := &feed{feeds: s.feeds}, subregions-1
	for _, c := range []struct {
		subregion int
		beyond    time.Duration
		slow      bool
		fresh     bool
	}{
		{distant, 2 * time.Second, false, true}, {distant, 3 * time.Second, false, false}, {0, 2 * time.Second, false, false},
		{distant, longest, true, true}, {distant, longest + time.Second, true, false}, {0, 2 * time.Second, true, false},
	} {
		if c.slow {
			s.slowShards.note(1)
		}
		a := &api.Answer{To: s.Now().Add(-w.plan.Deadline - c.beyond).Stamp(), Subregions: []api.Part{{Subregion: c.subregion}}}
		if err := f.checkFresh(a); (err == nil) != c.fresh {
			t.Errorf("an answer about subregion %d that took %v beyond the deadline: %v", c.subregion, c.beyond, err)
		}
	}
}
