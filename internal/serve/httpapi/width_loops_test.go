package httpapi

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// shardCost is what a network's width may not raise, for the first process of the middle shard.
type shardCost struct {
	// callsASecond are the HTTP requests that its shard gets, and questions those that a round of the national center's reads brings it.
	callsASecond float64
	questions    int
	// callers are the connections on which its shard has been called. links and clients are how it has called others.
	callers, links, clients int
}

// costWithAllLoops runs every process's background work, while the national center reads through a gateway.
func costWithAllLoops(t *testing.T, shards int) (cost shardCost) {
	w := newNation(t, shards)
	home := w.servers[w.at]
	ctx, stop := context.WithCancel(t.Context())
	var loops sync.WaitGroup
	defer loops.Wait()
	defer stop()
	for _, s := range w.servers {
		loops.Go(func() { s.own.run(ctx) })
	}
	w.eventually("it has met the processes nearby", func() bool {
		return len(home.lastOpen.all()) == 2 && len(home.peers.OthersThat(home.peers.States.IsUp)) == 5
	})
	before, began := w.callsAtHome(), time.Now()
	const rounds = 8
	national := w.viaGateway(0, viewerToken)
	for range rounds {
		must(national.StatusByDistrict(ctx))
		must(national.AlarmsByDistrict(ctx, 5))
		must(w.client(0).Overview(ctx, api.Query{Kind: "pressure", Last: time.Minute})) // which a control process passes on
		time.Sleep(time.Second)
	}
	cost.callsASecond, cost.questions = float64(w.callsAtHome()-before)/time.Since(began).Seconds(), questionsOf(home)/rounds
	cost.clients = home.peers.Dialled()
	w.mu.Lock()
	defer w.mu.Unlock()
	cost.callers, cost.links = len(w.callersOfHome), len(home.fan.Reach().States)
	return cost
}

// questionsOf counts those that a server has answered, but for the polls that come every second whatever is asked.
func questionsOf(s *Server) (count int) {
	for _, family := range must(s.metrics.registry.Gather()) {
		for _, metric := range family.GetMetric() {
			for _, label := range metric.GetLabel() {
				kind := strings.TrimPrefix(label.GetValue(), shardPrefix)
				if family.GetName() == "levee_http_requests_total" && s.questions[kind] != nil && kind != shardOpenAlarms.name {
					count += int(metric.GetCounter().GetValue())
				}
			}
		}
	}
	return count
}

func (w *wide) callsAtHome() (calls int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for call, count := range w.calls {
		if call[:3] == "+0 " {
			calls += count
		}
	}
	return calls
}

// The bounds are those of the loops' own pace, which a busy machine can only slow.
func TestAShardsCallsAndConnectionsDoNotGrowWithTheNetwork(t *testing.T) {
	t.Parallel()
	most := shardCost{callsASecond: 12, questions: 4, callers: 40, links: 6, clients: 8}
	for _, shards := range []int{8, 64} {
		t.Run(fmt.Sprint(shards, " shards"), func(t *testing.T) {
			cost := costWithAllLoops(t, shards)
			t.Logf("%+v", cost)
			if cost.callsASecond > most.callsASecond || cost.questions > most.questions || cost.callers > most.callers || cost.links > most.links || cost.clients > most.clients {
				t.Errorf("it costs %+v, and may cost %+v", cost, most)
			}
		})
	}
}

// serverBytes returns the memory of a server that has clients for the processes nearby. It goes by where each
// allocation was made, since the heap as a whole also changes with what earlier tests have left.
func serverBytes(t *testing.T, shards int) int64 {
	const copies = 5
	config := roster.DefaultConfig(start, shards*wideShardSize)
	config.ShardSize = wideShardSize
	w := newWorldWith(t, config, 0)
	defer func(usual int) { runtime.MemProfileRate = usual }(runtime.MemProfileRate)
	runtime.MemProfileRate = 1
	before := bytesFrom("httpapi.countedServer")
	for range copies {
		t.Cleanup(countedServer(w.servers[shards].Options).Close)
	}
	return (bytesFrom("httpapi.countedServer") - before) / copies
}

func countedServer(o Options) *Server {
	s := must(New(o))
	for _, index := range s.watch.Controls() {
		s.peers.Client(index)
	}
	return s
}

// bytesFrom returns how many of the bytes that a function and its callees have allocated are still in use.
func bytesFrom(function string) (bytes int64) {
	for range 3 { // the profile is up to two collections old
		runtime.GC()
	}
	count, _ := runtime.MemProfile(nil, false)
	records := make([]runtime.MemProfileRecord, 2*count+1000)
	count, _ = runtime.MemProfile(records, false)
	for _, record := range records[:count] {
		for frames, more := runtime.CallersFrames(record.Stack()), true; more; {
			var frame runtime.Frame
			if frame, more = frames.Next(); strings.HasSuffix(frame.Function, function) {
				bytes += record.InUseBytes()
				break
			}
		}
	}
	return bytes
}

// It keeps an address and a state for each process, as the plan has a number for each.
func TestAServersMemoryHardlyGrowsWithTheNetwork(t *testing.T) {
	narrow, wide := serverBytes(t, 8), serverBytes(t, 64)
	t.Logf("%d bytes at 8 shards, and %d at 64", narrow, wide)
	if narrow <= 0 || wide > narrow*12/10 {
		t.Errorf("it has %d bytes at 8 shards, and %d at 64", narrow, wide)
	}
}
