package loadgen

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/scenario"
)

const (
	// So many streams of each sort are recorded for the checker. The others are only measured.
	recordedStreams = 16
	// openEvery spreads the streams' beginnings.
	openEvery = 500 * time.Microsecond
	// reopenAfter is the pause before a stream that was refused is asked for again.
	reopenAfter = time.Second
)

// Stream is a standing query of the load.
type Stream struct {
	// Name differs between all the streams of a run.
	Name     string
	Query    Query
	AllParts bool
	// It is held from At after the load's start, For so long, or to the end if that is 0.
	At, For time.Duration `json:"-"`
	// Recorded says that its events go to the checker.
	Recorded bool `json:"-"`
	// nth is its place among the load's streams, and chooses its client.
	nth int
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
	// Closed, with no Event or Error, says that the load has let go of the stream.
	Closed bool `json:",omitempty"`
}

// Streams returns the Mix's standing queries, in the order in which they begin. It changes none of the other queries.
func (g *Generator) Streams() (streams []Stream) {
	if g.mix.Watch > 0 || g.mix.Center.WideStreams > 0 {
		watch := g.watch()
		if g.mix.Center.WideStreams > 0 && g.watched == nil { // the stream of a part of the levee is its staff's
			watch.Asker = Center
		}
		streams = append(streams, Stream{Name: "watch", Query: watch, Recorded: true})
	}
	for n := 1; n < g.mix.Center.WideStreams && g.hasCenter(); n++ {
		window := watchWindow + (scenario.ExampleWindow-watchWindow)*time.Duration(n)/time.Duration(g.mix.Center.WideStreams-1)
		streams = append(streams, Stream{Name: fmt.Sprint("center ", n), Query: everythingAlarming(window.Round(time.Millisecond)), Recorded: n < recordedStreams})
	}
	add := func(sort string, count int, at, lasting time.Duration, query func() Query) {
		for n := range count {
			// Some of those that are checked ask for every part's counts, so that those are checked too.
			recorded := n < recordedStreams
			streams = append(streams, Stream{Name: fmt.Sprint(sort, " ", n), Query: query(), AllParts: recorded && n%2 == 1, At: at, For: lasting, Recorded: recorded})
		}
	}
	own := Generator{mix: g.mix, scope: g.scope, random: rand.New(rand.NewPCG(g.seed, ^uint64(g.scope.First)))}
	own.mix.Example, own.mix.Flood, own.mix.Everywhere = 1, 0, 0
	add("example", g.mix.Streams, 0, 0, func() Query { return own.engineer(own.place()) })

	own.mix.Example, own.mix.Flood = g.mix.Example, g.mix.Flood
	staff := math.Ceil(float64(g.mix.Staff.FloodedStreams*len(g.flooded.all)) / scenario.StandardShard)
	add("staff", int(staff), 0, 0, func() Query { return own.engineer(own.placeIn(g.flooded)) })
	for i, c := range g.mix.Crowds {
		if c.Viewers {
			add(fmt.Sprint("crowd ", i, " viewer"), int(staff*(c.Times-1)), c.At, c.For, func() Query {
				q := own.engineer(own.placeIn(g.flooded))
				q.Asker = Viewers
				return q
			})
		}
	}
	slices.SortStableFunc(streams, func(a, b Stream) int { return cmp.Compare(a.At, b.At) })
	return streams
}

// byRecording groups streams by the ends of their recordings' names. A stream's events must stay in order, so they share none with
// the queries. A nation's first answer takes seconds to record, and must not keep other streams from being read. So each of those has its own.
func byRecording(streams []Stream) map[string][]Stream {
	groups := map[string][]Stream{}
	for n, s := range streams {
		suffix := "-streams"
		if s.Query.Asker == Center && s.Recorded {
			suffix = fmt.Sprint("-center-", n, suffix)
		}
		s.nth = n
		groups[suffix] = append(groups[suffix], s)
	}
	return groups
}

// hold keeps the streams open until their time is up or ctx ends.
func (r *runner) hold(ctx context.Context, streams []Stream, out chan<- arrival) {
	var held sync.WaitGroup
	defer held.Wait()
	start, opens := time.Now(), time.Duration(0)
	for _, s := range streams {
		opens = max(s.At, opens+openEvery)
		if !sleepUntil(ctx, start.Add(opens)) {
			return
		}
		s.Name = r.name + " " + s.Name
		held.Go(func() {
			ctx := ctx
			if s.For > 0 {
				var cancel func()
				ctx, cancel = context.WithDeadline(ctx, start.Add(s.At+s.For))
				defer cancel()
			}
			r.follow(ctx, r.clients.of(s.Query.Asker, s.Query.Subregions, s.nth), s, out)
		})
	}
}

// follow passes on a stream's events until ctx ends. As a user would, it asks again after a refusal.
func (r *runner) follow(ctx context.Context, c *client.Client, s Stream, out chan<- arrival) {
	pass := func(got *Streamed) {
		got.Stream, got.Received = s, now()
		if r.EachStreamed != nil {
			r.eachStreamed.Lock()
			r.EachStreamed(got)
			r.eachStreamed.Unlock()
		}
		if s.Recorded {
			out <- arrival{Entry: Entry{Streamed: got}}
		}
	}
	for ctx.Err() == nil {
		for e, err := range c.Events(ctx, api.StreamQuery{Query: s.Query.Query, AllParts: s.AllParts}) {
			got := &Streamed{Event: e}
			if err != nil {
				got.Error = err.Error()
			}
			pass(got)
		}
		select {
		case <-ctx.Done():
		case <-time.After(reopenAfter):
		}
	}
	pass(&Streamed{Closed: true})
}
