package admit

import (
	"sync"
	"sync/atomic"
	"time"
)

// Refusal says why a request is turned away.
type Refusal struct {
	// Greedy is set if the client's own requests are the cause, not everyone's.
	Greedy bool
	reason string
}

func (r *Refusal) Error() string { return r.reason }

// The refusals.
var (
	ErrSeats   = &Refusal{true, "this client has too many requests in progress"}
	ErrBacklog = &Refusal{true, "this client's requests are arriving faster than its share of the server can answer them"}
	ErrMemory  = &Refusal{true, "this client's unread answers fill its share of the server's memory"}
	ErrBusy    = &Refusal{false, "the server has more requests than it can answer"}
	ErrShort   = &Refusal{false, "the server is short of CPU, and keeps it for the readings"}
	ErrLeading = &Refusal{false, "the server probes storage for the other replicas, and leaves the queries to them"}
	ErrBehind  = &Refusal{false, "the server has been cut off from storage, and leaves the queries to a replica"}
	ErrFull    = &Refusal{false, "other clients' answers fill the server's memory"}
)

// Limits are what all clients share. One client may take no more seats or
// bytes than it leaves free: half if it is alone, a third each if two are greedy.
type Limits struct {
	// Cores is read as needed, since the process may be moved to fewer.
	// Clients on duty may use that many whatever the rest are doing, and while
	// they have a query in progress the rest get half.
	Cores func() int
	// Seats is for the clients on duty, and as many again for the rest.
	Seats int
	Bytes int64
	// Largest, unless it is zero, is the most that one answer counts for. It must leave a quarter of Bytes, for the margins.
	Largest int64
	// Backlog is how long a request may have waited for a core before new ones
	// are refused, and for its client to read before others may have its memory.
	Backlog time.Duration
	// MakeWay, if set, returns once the process has looked at its sockets.
	MakeWay func()
	// HeldUp, if set, returns how long the readings have waited in all for those who read the ledger.
	HeldUp func() time.Duration
}

// Client is whose share a request counts against.
type Client struct {
	Name string
	// Duty goes before all others, and is never refused on their account.
	Duty bool
	// Essential is never refused for want of CPU. It is for work that cannot be asked for later, such as the rest of an answer that has begun.
	Essential bool
}

// Gate admits requests. It is safe for concurrent use.
type Gate struct {
	limits Limits

	mu         sync.Mutex
	duty, rest fairQueue
	memory     memory
	hindrance  hindrance
	queued     atomic.Int64
}

// dutyPatience is how many times Backlog the clients on duty may queue, if there are too many even of them.
const dutyPatience = 8

// New returns a gate with everything free.
func New(l Limits) *Gate {
	if l.HeldUp == nil {
		l.HeldUp = func() time.Duration { return 0 }
	}
	return &Gate{limits: l, duty: newFairQueue(l, dutyPatience*l.Backlog), rest: newFairQueue(l, l.Backlog), memory: newMemory(l)}
}

// Enter admits a request or refuses it at once. Call Leave when it is done.
func (g *Gate) Enter(who Client) (*Permit, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	lane := &g.rest
	if who.Duty {
		lane = &g.duty
	}
	account, err := lane.enter(who)
	if err != nil {
		return nil, err
	}
	return &Permit{gate: g, lane: lane, account: account, essential: who.Essential}, nil
}

// Queued returns about how many requests wait for a core.
func (g *Gate) Queued() int { return int(g.queued.Load()) }

// Held returns the bytes that all requests are charged for.
func (g *Gate) Held() int64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.limits.Bytes - g.memory.free
}

// dispatch gives the free cores to the requests whose turn it is.
func (g *Gate) dispatch() {
	g.queued.Store(int64(g.duty.arrivals.Len() + g.rest.arrivals.Len()))
	if !g.duty.waiting() && !g.rest.waiting() {
		return
	}
	cores := g.limits.Cores()
	duty, rest := g.mayWork()
	for duty && g.duty.waiting() && g.duty.busy < cores {
		g.duty.next().start()
	}
	if g.duty.cost > 0 {
		// A query is woken several times, and with every core busy each time is a long wait.
		cores = max(1, cores/2)
	}
	for rest && g.rest.waiting() && !g.duty.waiting() && g.rest.busy < cores {
		g.rest.next().start()
	}
}
