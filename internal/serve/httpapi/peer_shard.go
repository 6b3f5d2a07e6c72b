package httpapi

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/serve/admit"
)

// All waits for another shard come from one patience. A call that has taken a quarter of it, beyond the round trip to storage, is slow,
// and the shard's replicas are then asked for signs of life. Those take no storage node, and tell the round trip and the load.
//
//   - If none comes in the rest of the patience, the shard is silent. Its calls fail at once until it is heard again.
//   - Otherwise a call has its own patience and three round trips.
//   - A call that fails counts as refused only if the shard, or this process, says that it is overloaded.

var (
	errSilent = errors.New("its replicas have stopped answering")
	errLate   = errors.New("its replicas took the query up too late")
)

// misdated reports whether a shard has refused a query for its dates. It cannot tell a slow clock from a slow journey, but the caller can.
func misdated(err error) bool {
	p := asProblem(err)
	return p != nil && p.Status == http.StatusUnprocessableEntity
}

// peerShard calls another shard's replicas.
type peerShard struct {
	// client asks whichever answers, and replicas has one for each.
	client   *client.Client
	replicas []*client.Client
	// spare is like client, with connections that a crowd cannot take. See clientFor.
	spare *client.Client
	// crowdedFrom is well under the connections that a client keeps to one server. Further calls wait for one, in order of arrival.
	crowdedFrom int
	patience    time.Duration
	// shortOfCPU, if set, reports whether this process is.
	shortOfCPU func() bool

	mu sync.Mutex
	// trip is the shard's longest round trip to a storage node.
	trip time.Duration
	// heardAt is when a replica last replied, and overloadedAt when one last said that it refuses requests.
	heardAt, overloadedAt time.Time
	// calls says of each that is under way whether it is slow.
	calls map[*peerCall]bool
	// watching is set while watch runs. silent is set only then, so something is always there to clear it.
	watching, silent bool
	// wanted says that a call has come since watch last looked.
	wanted bool
}

type peerCall struct {
	giveUp context.CancelCauseFunc
	// replied is set once a byte of a reply has come. On a narrow link, signs of life may wait behind the rest.
	replied atomic.Bool
}

func (p *peerShard) roundTrip() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.trip
}

// post fails with the cause of ctx's end, if it is given up.
func (p *peerShard) post(ctx context.Context, path string, body []byte) (*client.Reply, error) {
	ctx, giveUp := context.WithCancelCause(ctx)
	call, began := &peerCall{giveUp: giveUp}, time.Now()
	defer p.end(call)
	if !p.begin(call) {
		return nil, errSilent
	}
	defer time.AfterFunc(p.patience/4+p.roundTrip(), func() { p.noteSlow(ctx, call) }).Stop()
	via := p.clientFor(path)
	do := via.Do
	if slices.Contains(shardOrders, callName(path)) {
		do = via.DoAction
	}
	trace := &httptrace.ClientTrace{GotFirstResponseByte: func() { call.replied.Store(true) }}
	reply, err := do(httptrace.WithClientTrace(ctx, trace), http.MethodPost, path, body)
	switch {
	case err == nil:
		p.noteReply(reply)
		return reply, nil
	case overloadIn(err) != nil:
		return nil, err
	case misdated(err) && time.Since(began) > query.LongestJourney:
		err = errLate
	case ctx.Err() != nil:
		if asProblem(err) == nil {
			err = context.Cause(ctx)
		}
	case asProblem(err) == nil && call.replied.Load(): // the reply broke off, perhaps because others needed its memory
		p.askForLife(ctx, p.patience/4, true)
	default:
		return nil, err
	}
	if p.overloadedSince(began) {
		return nil, overloadProblem(admit.ErrBusy)
	}
	return nil, err
}

// clientFor keeps actions and the calls of those on duty out of that queue. Without a
// crowd all share one client, since that knows best which replica answers.
func (p *peerShard) clientFor(path string) *client.Client {
	p.mu.Lock()
	crowded := len(p.calls) > p.crowdedFrom
	p.mu.Unlock()
	if crowded && (forDuty(path) || slices.Contains(shardOrders, callName(path))) {
		return p.spare
	}
	return p.client
}

// begin reports false if the shard is silent.
func (p *peerShard) begin(call *peerCall) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.calls == nil {
		p.calls = map[*peerCall]bool{}
	}
	p.calls[call], p.wanted = false, true
	return !p.silent
}

func (p *peerShard) overloadedSince(t time.Time) bool {
	short := p.shortOfCPU != nil && p.shortOfCPU()
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.silent && (p.overloadedAt.After(t) || short && p.heardAt.After(t))
}

func (p *peerShard) noteReply(reply *client.Reply) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.heardAt, p.silent = time.Now(), false
	if reply.Header.Get(api.LabelHeader) != "" || reply.Header.Get(api.RoundTripHeader) != "" {
		p.trip = p.client.RoundTrip()
	}
}

func (p *peerShard) noteSlow(ctx context.Context, call *peerCall) {
	p.mu.Lock()
	if _, underWay := p.calls[call]; underWay {
		p.calls[call] = true
	}
	p.mu.Unlock()
	p.suspect(ctx)
}

func (p *peerShard) end(call *peerCall) {
	call.giveUp(nil)
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.calls, call)
}
