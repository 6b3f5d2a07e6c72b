package loadgen

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/scenario"
)

const (
	// timeout is how long after it was due a query counts as failed.
	timeout = 10 * time.Second
	// mostInFlight bounds sockets and memory. A query past it fails unsent.
	mostInFlight = 8192
)

// Options describe one run of the load.
type Options struct {
	Config client.Config
	// ViewerToken is for a crowd of viewers.
	ViewerToken string
	Mix         scenario.Mix
	Seed        uint64
	For         time.Duration
	// Askers are those whom this load plays. With none, it plays them all.
	Askers []Asker
	// Roll, if set, is called once the time is up.
	Roll *Roll
	// Scope, if set, keeps the queries to these subregions.
	Scope *roster.Span
	// Owned, if set, tells which subregions each of Config.Servers answers for.
	Owned func(control int) roster.Span
	// Dir is the cluster's directory. The recordings go in its Folder.
	Dir string
	// Each, if set, is shown every exchange, one at a time, with the number of its rows.
	// The answer lacks those, and Each must keep nothing of it.
	Each func(x *Exchange, rows int)
	// EachStreamed is the same for the events of every stream.
	EachStreamed func(*Streamed)
	// EachCall is the same for the national center's calls.
	EachCall func(*Call)
}

func (o *Options) plays(asker Asker) bool {
	return len(o.Askers) == 0 || slices.Contains(o.Askers, asker)
}

type runner struct {
	Options
	header             Header
	clients            *clients
	name               string
	each, eachStreamed sync.Mutex
	unrecordedBytes    atomic.Int64
}

// Run sends and records the queries, until the time is up or ctx ends. Either
// way it waits for those in flight.
func Run(ctx context.Context, o Options) error {
	clients, err := newClients(o)
	if err != nil {
		return err
	}
	defer clients.close()
	var own []int // a load on one stretch needs no other shard to start
	if o.Scope != nil {
		own = []int{o.Scope.First}
	}
	status, err := clients.of(Staff, nil, 0).Status(ctx, own...)
	if err != nil {
		return err
	}
	if err := o.Mix.Validate(status.Subregions); err != nil {
		return err
	}
	generator := NewGenerator(o.Mix, status.Subregions, o.Seed)
	if o.Scope != nil {
		if o.Scope.Last >= status.Subregions {
			return fmt.Errorf("there is no subregion %d, only 0 to %d", o.Scope.Last, status.Subregions-1)
		}
		generator = NewScopedGenerator(o.Mix, *o.Scope, o.Seed)
	} else {
		o.Scope = &roster.Span{Last: status.Subregions - 1}
	}
	if err := clients.openDesks(ctx, o, status); err != nil {
		return err
	}
	generator.Narrowing(Levee{Subregions: status.Subregions, Sensors: status.Sensors, Length: status.Length})
	if err := files.MakeCededDir(filepath.Join(o.Dir, Folder)); err != nil {
		return err
	}
	r := &runner{
		Options: o, clients: clients, name: fmt.Sprintf("%s-%d", time.Now().UTC().Format("20060102T150405.000"), os.Getpid()),
		header: Header{
			Subregions: status.Subregions, LongestWindow: o.Mix.LongestWindow(), Stretch: o.Scope.Len() < status.Subregions,
			Period: time.Duration(status.PeriodSeconds * float64(time.Second)).Round(time.Millisecond),
		},
	}

	group, ctx := errgroup.WithContext(ctx)
	exchanges, observations := make(chan arrival, 2*mostUnrecorded), make(chan arrival, 16)
	for i := range recordersFor(o.Mix.HighestRate(status.Subregions), len(o.Mix.Flooded) > 0) {
		group.Go(func() error { return r.record(fmt.Sprint("-", i, ExchangesSuffix), exchanges) })
	}
	group.Go(func() error { return r.record(ObservationsSuffix, observations) })
	sent := make(chan struct{})
	group.Go(func() error {
		defer close(observations)
		if !o.plays(Staff) {
			return nil
		}
		return r.observe(ctx, sent, observations)
	})
	streaming, endStreams := context.WithCancel(ctx)
	streams := slices.DeleteFunc(generator.Streams(), func(s Stream) bool { return !o.plays(s.Query.Asker) })
	for suffix, together := range byRecording(streams) {
		events := make(chan arrival, mostUnrecorded)
		group.Go(func() error { return r.record(suffix+ExchangesSuffix, events) })
		group.Go(func() error {
			defer close(events)
			r.hold(streaming, together, events)
			return nil
		})
	}
	var calling sync.WaitGroup
	if o.plays(Center) {
		calling.Go(func() { r.call(ctx, generator.Calls(), exchanges) })
	}
	r.send(ctx, generator, exchanges)
	calling.Wait()
	endStreams()
	if o.Roll != nil {
		r.callRoll(ctx, exchanges)
	}
	close(sent)
	close(exchanges)
	return group.Wait()
}

func now() roster.Time { return roster.TimeOf(time.Now()) }

func (r *runner) send(ctx context.Context, generator *Generator, out chan<- arrival) {
	var flying sync.WaitGroup
	defer flying.Wait()
	// A crowd that is kept waiting must not make the staff's queries fail unsent.
	waiting := map[Asker]*atomic.Int64{Staff: {}, Viewers: {}, Center: {}}
	start := time.Now()
	generator.Dated(roster.TimeOf(start))
	for n := 0; ; n++ {
		planned := generator.Next()
		if planned.After < r.For && !r.plays(planned.Query.Asker) {
			continue
		}
		due := start.Add(min(planned.After, r.For))
		if !sleepUntil(ctx, due) || planned.After >= r.For {
			return
		}
		// Due is by the wall clock as it is now, or a step of it would be added to every later wait.
		x := &Exchange{Query: planned.Query, Due: now().Add(-time.Since(due))}
		inFlight := waiting[x.Query.Asker]
		if inFlight.Load() >= mostInFlight {
			x.Error = "not sent: too many queries are waiting"
		} else if len(out) >= mostUnrecorded || r.unrecordedBytes.Load() >= mostUnrecordedBytes {
			x.Error = "not sent: the load is too far behind with its recording"
		}
		if x.Error != "" {
			x.Sent, x.Received = now(), now()
			r.hand(Entry{Exchange: x}, nil, out)
			continue
		}
		inFlight.Add(1)
		flying.Go(func() {
			defer inFlight.Add(-1)
			ctx, cancel := context.WithDeadline(context.WithoutCancel(ctx), due.Add(timeout))
			defer cancel()
			r.hand(Entry{Exchange: x}, ask(ctx, r.clients.of(x.Query.Asker, x.Query.Subregions, n), x), out)
		})
	}
}

// ask stops the clock at the answer's last byte. It returns nil if the query has failed.
func ask(ctx context.Context, c *client.Client, x *Exchange) *client.Reply {
	x.Sent = now()
	reply, err := c.Export(ctx, x.Query.Query, "json")
	if x.Received = now(); err != nil {
		x.Error = err.Error()
		return nil
	}
	x.Headers = &Headers{reply.Header.Get(api.LabelHeader), reply.Header.Get(api.WatermarkHeader), reply.Status}
	return reply
}

// sleepUntil reports whether ctx lasted until t.
func sleepUntil(ctx context.Context, t time.Time) bool {
	for ctx.Err() == nil {
		wait := time.Until(t)
		if wait <= 0 {
			return true
		}
		nap(min(wait, 100*time.Millisecond))
	}
	return false
}
