// Package join answers a query about several shards, or about another process's shard. It turns the query into
// questions for the gateway's core, and joins their replies. Overviews and `latest` are answers too, and a series is joined likewise.
//
// Invariants:
//   - All parts of an answer have one window and one watermark.
//   - It can only make a label worse, but for a silent slot that another shard has delivered: see query.Conclude.
//   - A shard that gives no reply makes its own subregions unavailable, and no others.
//   - Overload refuses the whole query and changes no label, unless it spans four shards or more and fewer than half have it.
//     It never refuses an answer that is Due.
//   - A query about all subregions is refused if a shard's plan has more of them than this process's.
package join

import (
	"fmt"
	"net/http"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/gateway"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// Front is the process that has taken a query.
type Front interface {
	// Now reads its clock. Unchecked is that of a control.Node.
	Now() roster.Time
	Unchecked(now roster.Time) roster.Time
	// Offer is that of the core.
	Offer(shards []int) roster.Time
	// Ask waits for the shards' replies. It fails if the client has gone.
	Ask(*gateway.Request) (*gateway.Result, error)
	// Hold says what memory the query now has: an answer, its rows and so many more bytes. It fails if there is no room.
	Hold(a *api.Answer, rows *excerpt.List, more int64) error
	// ShortOfCPU reports whether a reply may be late by this process's own fault.
	ShortOfCPU() bool
}

// Joiner answers one client's query. Its methods wait in Front.Ask, and read no clock but the front's.
type Joiner struct {
	Front
	Plan   *roster.Plan
	Places *Places
	Client message.Client
	// Patience is how long a shard may take to begin its reply.
	Patience time.Duration
	// Due, unless it is zero, is when the answer is wanted whatever the shards do. One that is late, is overloaded
	// or has too much to list then costs only its own parts. It is for the rounds of a national stream: see IsNational.
	Due roster.Time
}

// wide is the fewest shards of a query that loads them all alike.
const wide = 4

// IsNational reports whether a stream of some subregions, which are ascending, is about the whole levee or a wide part of it.
func IsNational(plan *roster.Plan, subregions []int, now roster.Time) bool {
	return len(subregions) >= plan.SubregionsAt(now) || len(query.Split(plan, subregions)) >= wide
}

// ask puts a question to the shards of some subregions. body returns it for one shard's.
func (j *Joiner) ask(r *gateway.Request, shares []query.ShardSplit, body func(subregions []int) []byte) (*gateway.Result, error) {
	r.Client = j.Client
	if j.Due != 0 {
		// A second round has some time even if a slow shard has used up the first's.
		r.Limit, r.Shape = max(j.Due.Sub(j.Now()), j.Plan.Deadline/2), ""
	}
	for _, share := range shares {
		r.Shares = append(r.Shares, gateway.Share{Shard: share.Shard, Body: body(share.Subregions)})
	}
	return j.Ask(r)
}

// checkPlan refuses a query about all subregions if the network has more than this process knows of.
func (j *Joiner) checkPlan(q *query.Query, result *gateway.Result) error {
	for i := range result.Replies {
		if r := &result.Replies[i]; q.All && r.Outcome == gateway.Answered && r.Head.Subregions > j.Plan.Subregions() {
			return problem(http.StatusServiceUnavailable, "the network has grown, and this process has yet to take up its new plan: ask another, or try again shortly")
		}
	}
	return nil
}

// These are details of a part's reason.
const (
	tooSlow = "they are too slow, or have too much to do"
	tooMuch = "they have more gaps than a stream can list, so ask about fewer subregions"
)

// failure is Failure, which an answer that is Due has for no fault but the query's own.
func (j *Joiner) failure(result *gateway.Result, reply *gateway.Reply) (detail string, err error) {
	refusedFor := func(kind string) bool { return reply.Outcome == gateway.Refused && reply.Problem.Type == kind }
	switch {
	case j.Due == 0:
	case reply.Outcome == gateway.Late, refusedFor(api.OverloadProblem):
		return tooSlow, nil
	case refusedFor(api.TooManyProblem):
		return tooMuch, nil
	}
	return Failure(result, reply, j.ShortOfCPU())
}

// Failure says why a shard has given no reply: in a detail for its parts' reason, or in an error that fails the whole request.
//
// A wide query loads all its shards alike. So if fewer than half of them are overloaded, the trouble is theirs, as when
// their machines are starved or their links return. They then cost their own parts, as dead ones do, and hide no flood elsewhere.
func Failure(result *gateway.Result, reply *gateway.Reply, shortOfCPU bool) (detail string, err error) {
	if refusal := Overload(reply, shortOfCPU); refusal != nil {
		switch {
		case len(result.Replies) < wide:
			return "", refusal
		case halfOverloaded(result, false):
			shared := *refusal // other queries may have the same reply
			shared.Everywhere = true
			return "", &shared
		case halfOverloaded(result, shortOfCPU):
			return "", refusal
		}
		return tooSlow, nil
	}
	switch {
	case reply.Outcome != gateway.Refused:
		return "", nil
	case reply.Problem.Status == http.StatusBadRequest:
		return "", reply.Problem
	}
	return reply.Problem.Detail, nil
}

func halfOverloaded(result *gateway.Result, shortOfCPU bool) bool {
	overloaded := 0
	for i := range result.Replies {
		if r := &result.Replies[i]; r.Overloaded || Overload(r, shortOfCPU) != nil {
			overloaded++
		}
	}
	return 2*overloaded >= len(result.Replies)
}

// Overload returns the refusal, if overload has kept a shard from replying. Silence is no overload, and nor is lateness unless a process says so.
func Overload(reply *gateway.Reply, shortOfCPU bool) *api.Problem {
	switch {
	case reply.Outcome == gateway.Refused && reply.Problem.Type == api.OverloadProblem:
		return reply.Problem
	case reply.Outcome == gateway.Late && (reply.Overloaded || shortOfCPU):
		p := problem(http.StatusServiceUnavailable, "the server has more requests than it can answer: ask another control process, or try again shortly")
		p.Type = api.OverloadProblem
		return p
	}
	return nil
}

// TooMany refuses an answer that has more gaps and readings than a limit.
func TooMany(limit int) *api.Problem {
	p := problem(http.StatusBadRequest, "the answer would have to keep more than %d gaps and readings in memory: ask for a narrower range of values, a shorter window or fewer subregions", limit)
	p.Type = api.TooManyProblem
	return p
}

func problem(status int, format string, args ...any) *api.Problem {
	return &api.Problem{Type: "about:blank", Title: http.StatusText(status), Status: status, Detail: fmt.Sprintf(format, args...)}
}
