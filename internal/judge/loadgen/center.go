package loadgen

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/proto/roster"
)

// Route is what a Call asks for: the last part of its path.
type Route string

// The routes.
const (
	Overview Route = "overview"
	Latest   Route = "latest"
	Alarms   Route = "alarms"
	Status   Route = "status"
	Actions  Route = "actions"
)

// Call is a request of the national center about the whole levee, other than a range query, and how it went.
type Call struct {
	Route      Route
	Parameters string
	// Console says that it is one of a console's polls.
	Console bool

	Due, Sent, Received roster.Time
	Bytes               int
	Error               string
	// Overview, Brief or Latest is the reply to that route, once the Call has been played back.
	Overview *api.Overview
	Brief    *api.BriefOverview
	Latest   *api.Latest
}

// Short reports whether the call asks for its route's short form, which does not list every subregion.
func (call *Call) Short() bool {
	return strings.Contains(call.Parameters, byDistrict) || strings.Contains(call.Parameters, noParts)
}

// These parameters ask for short forms.
const byDistrict, noParts = "by=district", "parts=none"

// PlannedCall is a Call that has yet to be made, and how long after the start of the load it is due.
type PlannedCall struct {
	After time.Duration
	Call
}

// hasCenter reports whether the national center is this load's to play. Of loads that share the levee, that is the first.
func (g *Generator) hasCenter() bool { return g.scope.First == 0 }

func everythingAlarming(window time.Duration) Query {
	return Query{Class: Everywhere, Asker: Center, Query: api.Query{Kind: "pressure", Above: new(AlarmLimit), Last: window}}
}

// consolePolls are what the console's view of a nation asks, and how often.
var consolePolls = []struct {
	every      time.Duration
	route      Route
	parameters string
}{
	{time.Second / 2, Status, "only=own"},
	{time.Second, Alarms, "limit=20&" + byDistrict},
	{2 * time.Second, Overview, "kind=pressure&above=80&last=2m&" + byDistrict},
	{2 * time.Second, Status, "only=nodes&" + byDistrict},
	{5 * time.Second, Latest, "kind=pressure&top=5&gaps=count&by=place&" + noParts},
	{5 * time.Second, Latest, "kind=pressure&top=5&gaps=count&" + noParts},
	{10 * time.Second, Actions, "only=notes&limit=208"},
	{10 * time.Second, Actions, "only=actions&limit=208"},
}

// Calls yields the national center's in order, without end. It changes none of the other queries.
func (g *Generator) Calls() iter.Seq[PlannedCall] {
	// Only the helpers for drawing are used.
	own := &Generator{mix: g.mix, random: rand.New(rand.NewPCG(g.seed+2, 0))}
	center, ours := g.mix.Center, g.hasCenter()
	return func(yield func(PlannedCall) bool) {
		type caller struct {
			due  time.Duration
			draw func() (Call, time.Duration)
		}
		var callers []caller
		if center.Lists > 0 {
			callers = append(callers, caller{draw: func() (Call, time.Duration) {
				return own.list(), time.Duration(min(own.random.ExpFloat64()/center.Lists*float64(time.Second), float64(Never/4)))
			}})
		}
		for range center.Consoles {
			opened := time.Duration(own.random.Int64N(int64(5 * time.Second)))
			for _, poll := range consolePolls {
				callers = append(callers, caller{opened, func() (Call, time.Duration) {
					return Call{Route: poll.route, Parameters: poll.parameters, Console: true}, poll.every
				}})
			}
		}
		for ours && len(callers) > 0 {
			first := &callers[0]
			for i := range callers {
				if callers[i].due < first.due {
					first = &callers[i]
				}
			}
			call, wait := first.draw()
			if !yield(PlannedCall{first.due, call}) {
				return
			}
			first.due += wait
		}
	}
}

// inFull is the share of the center's lists that a program asks for with every subregion or alarm in them.
const inFull = 0.1

// list draws an overview, the latest values or the alarms, mostly in the short form.
func (g *Generator) list() Call {
	call, short := g.fullList(), byDistrict
	if call.Route == Latest {
		short = noParts
	}
	if !g.chance(inFull) {
		call.Parameters = strings.TrimPrefix(call.Parameters+"&"+short, "&")
	}
	return call
}

// fullList draws one in full. The share Example of them are the usual ones, and the rest vary.
func (g *Generator) fullList() Call {
	usual := g.chance(g.mix.Example)
	switch g.random.IntN(3) {
	case 0:
		q := everythingAlarming(watchWindow)
		if !usual {
			g.vary(&q)
			q.AllGaps = false
		}
		return Call{Route: Overview, Parameters: q.Values().Encode()}
	case 1:
		q := api.LatestQuery{Query: api.Query{Kind: "pressure"}, Top: 20, ByPlace: true, CountGaps: true}
		if !usual {
			q.Kind, q.Top, q.ByPlace = roster.Kind(g.random.IntN(roster.Kinds)).String(), int(g.logUniform(5, 200)), g.chance(0.5)
		}
		return Call{Route: Latest, Parameters: q.Values().Encode()}
	}
	if usual {
		return Call{Route: Alarms}
	}
	return Call{Route: Alarms, Parameters: url.Values{"limit": {fmt.Sprint(int(g.logUniform(5, 200)))}}.Encode()}
}

// call makes each call at its own time, until the load's time is up or ctx ends. It waits for those in flight.
func (r *runner) call(ctx context.Context, calls iter.Seq[PlannedCall], out chan<- arrival) {
	var flying sync.WaitGroup
	defer flying.Wait()
	var inFlight atomic.Int64
	start, n := time.Now(), 0
	for planned := range calls {
		due := start.Add(planned.After)
		if planned.After >= r.For || !sleepUntil(ctx, due) {
			return
		}
		call, c := &planned.Call, r.clients.of(Center, nil, n)
		call.Due, call.Sent, n = now().Add(-time.Since(due)), now(), n+1
		if inFlight.Load() >= mostInFlight {
			call.Received, call.Error = now(), "not sent: too many calls are waiting"
			out <- arrival{Entry: Entry{Call: call}}
			continue
		}
		inFlight.Add(1)
		flying.Go(func() {
			defer inFlight.Add(-1)
			ctx, cancel := context.WithDeadline(context.WithoutCancel(ctx), due.Add(timeout))
			defer cancel()
			r.hand(Entry{Call: call}, call.make(ctx, c), out)
		})
	}
}

// make returns the reply, if there is one to check.
func (call *Call) make(ctx context.Context, c *client.Client) *client.Reply {
	path := url.URL{Path: "/v1/" + string(call.Route), RawQuery: call.Parameters}
	reply, err := c.Do(ctx, http.MethodGet, path.String(), nil)
	if call.Received = now(); err != nil {
		call.Error = err.Error()
		return nil
	}
	if call.Bytes = len(reply.Body); call.Route == Overview || call.Route == Latest {
		return reply
	}
	reply.Release()
	return nil
}

// decode completes a call from its reply's body.
func (call *Call) decode(body []byte) {
	var err error
	switch {
	case call.Route == Latest:
		err = client.Decode(body, &call.Latest)
	case call.Short():
		err = client.Decode(body, &call.Brief)
	default:
		err = client.Decode(body, &call.Overview)
	}
	if err != nil {
		call.Overview, call.Brief, call.Latest, call.Error = nil, nil, nil, err.Error()
	}
}
