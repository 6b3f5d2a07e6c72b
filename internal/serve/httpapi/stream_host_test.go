package httpapi

import (
	"context"
	"errors"
	"io"
	"net/http"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/gateway"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/serve/admit"
	"example.com/levee/internal/serve/frames"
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

func TestAStreamKnowsOfAnotherShardsDistantNode(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	s := w.servers[0]
	w.standIn(s, func(int) frames.Shard { return distantShard{} })
	collectNoting(s, callWith(t.Context(), plenty), shardMaintenance, []int{7})
	if trip := (streamHost{s}).FarTrip(); trip != time.Second {
		t.Errorf("it takes the round trip to be %v", trip)
	}
	s.slowShards.note(1)
	if host := (streamHost{s}); host.WasSlow(0, time.Hour) || !host.WasSlow(1, time.Hour) {
		t.Error("it does not know which shard has been slow")
	}
}

// The gate has one seat for each client.
func TestARoundGivesItsSeatBackWhetherItFailsOrNot(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	for control, memory := range []int64{plenty, 1} {
		s := w.servers[control]
		s.gate = gateOf(2, memory)
		a, err := streamHost{s}.Ask(t.Context(), admit.Client{}, must(s.resolve(standing(0, 0).Query)), 0)
		if (err == nil) != (memory == plenty) {
			t.Fatalf("with %d bytes: %v", memory, err)
		}
		if err == nil {
			a.Release()
		}
		if _, err := s.gate.Enter(admit.Client{}); err != nil {
			t.Errorf("with %d bytes, the next round is refused: %v", memory, err)
		}
	}
}

// A feed sends a sign of life only once AwaitTurn has returned.
func TestAProcessThatHangsDoesNotGiveItsFeedsATurn(t *testing.T) {
	t.Parallel()
	s := newWorld(t, settled).servers[0]
	hangs, wakes, turn := make(chan struct{}), make(chan struct{}), make(chan struct{})
	go s.Node.ReadOrders(s.Now(), 0, func() { close(hangs); <-wakes }) // that is called under the lock
	<-hangs
	go func() {
		s.feeds.Ledger.AwaitTurn()
		close(turn)
	}()
	select {
	case <-turn:
		t.Error("a reader would be told to wait for a process that is stuck")
	case <-time.After(200 * time.Millisecond):
	}
	close(wakes)
	<-turn
}

func TestALabelSaysThatAnotherReplicaMayKnowBetter(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	w.cut[0].Store(true)
	host := streamHost{w.servers[0]}
	w.eventually("a label is marked", func() bool {
		q, err := host.Resolve(standing(0, 0).Query)
		if err != nil {
			return false
		}
		a, label := must(host.Ask(t.Context(), admit.Client{}, q, 0)), new(api.Labeling)
		defer a.Release()
		query.ConcludeRound(w.plan, standing(0, 0).Query, a.Answer, false)
		a.Mark(label)
		return label.Degraded
	})
}

// Control 1 refuses every round, and 2 has no memory.
func TestAStreamThatCannotRunIsRefused(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	w.servers[1].gate, w.servers[2].gate = gateOf(0, plenty), gateOf(8, 1)
	for control, want := range map[int]error{1: admit.ErrBusy, 2: admit.ErrFull} {
		s, c := w.servers[control], callWith(t.Context(), plenty)
		r := must(s.feeds.Join(c.client, standing(2*control, 2*control)))
		if _, err := s.beginStream(c, r, nil); !errors.Is(err, want) {
			t.Errorf("control %d: %v", control, err)
		}
		r.Leave()
	}
	w.servers[3].endStreams()
	if _, err := w.servers[3].feeds.Join(admit.Client{}, standing(4, 4)); !errors.Is(err, errShuttingDown) {
		t.Errorf("while it shuts down: %v", err)
	}
}

func TestAStreamOfYearsIsRefused(t *testing.T) {
	t.Parallel()
	s, q := newWorld(t, settled, longLived).servers[3], standing(4, 7)
	for _, q.Last = range []time.Duration{30 * 24 * time.Hour, 9 * 365 * 24 * time.Hour} {
		if _, err := s.feeds.Join(admit.Client{}, q); statusOf(err) != http.StatusBadRequest {
			t.Errorf("the last %v: %v", q.Last, err)
		}
	}
}
