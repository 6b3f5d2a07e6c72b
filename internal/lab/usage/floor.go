package usage

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/levee/client"
	"example.com/levee/internal/judge/check"
)

const (
	roundEvery = 250 * time.Millisecond
	// A peer that has not answered after roundPatience never does.
	roundPatience = 2 * time.Second
)

// Floor is how long peers take to answer a request that needs no work, when all are asked at once beside the load.
type Floor struct {
	// One is of every reply. A request that needs one peer can be no quicker.
	One check.Spread `json:"one"`
	// Half, Most and Last are when half, 90% and all of the peers had answered, round by round.
	Half check.Spread `json:"half"`
	Most check.Spread `json:"most"`
	Last check.Spread `json:"last"`
	// Slowest counts the rounds in which each peer was the last.
	Slowest []int `json:"slowest"`
}

// Probe asks one peer, and returns once it has answered.
type Probe func(context.Context) error

// MeasureFloor asks the peers in rounds until ctx ends. A round does not wait for the one before.
func MeasureFloor(ctx context.Context, peers []Probe) *Floor {
	f := &Floor{Slowest: make([]int, len(peers))}
	var rounds sync.WaitGroup
	var adding sync.Mutex
	defer rounds.Wait()
	for next := time.Tick(roundEvery); len(peers) > 0; {
		select {
		case <-ctx.Done():
			return f
		case <-next:
		}
		rounds.Go(func() {
			waits := round(context.WithoutCancel(ctx), peers)
			adding.Lock()
			defer adding.Unlock()
			f.add(waits)
		})
	}
	return f
}

func round(ctx context.Context, peers []Probe) []time.Duration {
	ctx, cancel := context.WithTimeout(ctx, roundPatience)
	defer cancel()
	waits, began := make([]time.Duration, len(peers)), time.Now()
	var asking sync.WaitGroup
	for i, ask := range peers {
		asking.Go(func() {
			if waits[i] = check.Infinite; ask(ctx) == nil {
				waits[i] = time.Since(began)
			}
		})
	}
	asking.Wait()
	return waits
}

func (f *Floor) add(waits []time.Duration) {
	f.Slowest[slices.Index(waits, slices.Max(waits))]++
	slices.Sort(waits)
	for _, wait := range waits {
		f.One.Add(wait)
	}
	f.Half.Add(check.Quantile(waits, 0.5))
	f.Most.Add(check.Quantile(waits, 0.9))
	f.Last.Add(check.Quantile(waits, 1))
}

func (f *Floor) String() string {
	if f.Last.Count() == 0 {
		return "not measured"
	}
	at := func(s *check.Spread, q float64) check.Took { return check.Took(s.Quantile(q)) }
	most := slices.Max(f.Slowest)
	return fmt.Sprintf("one p50 %v, p99 %v; typical round of %d: half %v, 90%% %v, last %v (p99 %v); number %d was last in %d of %d",
		at(&f.One, 0.5), at(&f.One, 0.99), len(f.Slowest), at(&f.Half, 0.5), at(&f.Most, 0.5), at(&f.Last, 0.5), at(&f.Last, 0.99),
		slices.Index(f.Slowest, most), most, f.Last.Count())
}

// ControlFloor is MeasureFloor for the health checks of a network's control processes.
func ControlFloor(ctx context.Context, config client.Config) (*Floor, error) {
	var peers []Probe
	for _, server := range config.Servers {
		config.Servers = []string{server}
		c, err := client.New(config)
		if err != nil {
			return nil, err
		}
		defer c.Close()
		peers = append(peers, func(ctx context.Context) error {
			_, err := c.Do(ctx, http.MethodGet, "/healthz", nil)
			return err
		})
	}
	return MeasureFloor(ctx, peers), nil
}
