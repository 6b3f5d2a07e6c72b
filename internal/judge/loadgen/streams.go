package loadgen

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/proto/roster"
)

const (
	// recordedStreams are recorded for the checker. The others read the same
	// feeds, and are only measured.
	recordedStreams = 16
	// openEvery spreads the streams' beginnings.
	openEvery = 500 * time.Microsecond
)

// Stream is a standing query of the load.
type Stream struct {
	// Name differs between all the streams of a run.
	Name     string
	Query    Query
	AllParts bool
}

// Streamed is what a stream's client got at one moment: an Event or an Error.
type Streamed struct {
	Stream
	Received roster.Time
	Event    api.Event
	// Server is the control process that sent it, if that is known.
	Server *int
	// Error says that the stream was refused, or has had no label for too long.
	Error string
}

// Streams returns the Mix's standing queries: the watcher's, and then those of
// the example query. It changes none of the other queries.
func (g *Generator) Streams() (streams []Stream) {
	if g.mix.Watch > 0 {
		streams = append(streams, Stream{Name: "watch", Query: g.watch()})
	}
	examples := Generator{mix: g.mix, scope: g.scope, random: rand.New(rand.NewPCG(g.seed, ^uint64(g.scope.First)))}
	examples.mix.Example, examples.mix.Flood, examples.mix.Everywhere = 1, 0, 0
	for n := range g.mix.Streams {
		// Some of those that are checked ask for every part's counts, so that those are checked too.
		streams = append(streams, Stream{fmt.Sprint("example ", n), examples.engineer(examples.place()), n < recordedStreams && n%2 == 1})
	}
	return streams
}

// hold keeps the streams open until ctx ends.
func (r *runner) hold(ctx context.Context, streams []Stream, pool []*client.Client, out chan<- arrival) {
	var held sync.WaitGroup
	defer held.Wait()
	start := time.Now()
	for n, s := range streams {
		if !sleepUntil(ctx, start.Add(time.Duration(n)*openEvery)) {
			return
		}
		s.Name = r.name + " " + s.Name
		held.Go(func() {
			for e, err := range pool[n%len(pool)].Events(ctx, api.StreamQuery{Query: s.Query.Query, AllParts: s.AllParts}) {
				got := &Streamed{Stream: s, Received: now(), Event: e}
				if err != nil {
					got.Error = err.Error()
				}
				if r.EachStreamed != nil {
					r.eachStreamed.Lock()
					r.EachStreamed(got)
					r.eachStreamed.Unlock()
				}
				if n < recordedStreams {
					out <- arrival{Entry: Entry{Streamed: got}}
				}
			}
		})
	}
}
