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
	ErrCrowd   = &Refusal{false, "the server has so many streams that those on duty are kept waiting"}
	ErrLeading = &Refusal{false, "the server probes storage for the other replicas, and leaves the queries to them"}
	ErrBehind  = &Refusal{false, "the server has been cut off from storage, and leaves the queries to a replica"}
	ErrFull    = &Refusal{false, "other clients' answers fill the server's memory"}
)

// Limits are what all clients share. One client may take no more seats or
// bytes than it leaves free: half if it is alone, a third each if two are greedy.
type Limits struct {
	// Cores is read as needed, since the process may be moved to fewer.
	// Each lane may use those that the lanes before it do not, and a quarter of them whatever those are doing.
	Cores func() int
	// Seats is for each lane.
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
	// District is the one that it asks from or about, if any. Districts share equally, and then the clients of each.
	District string
	// Duty goes before all others, and is never refused on their account.
	Duty bool
	// Round is set for a round of a stream that has begun.
	Round bool
	// Essential is never refused for want of CPU. It is for work that cannot be asked for later, such as the rest of an answer that has begun.
	Essential bool
}

// Gate admits requests. It is safe for concurrent use.
type Gate struct {
	limits Limits

	mu        sync.Mutex
	lanes     [lanes]fairQueue
	memory    memory
	hindrance hindrance
	queued    atomic.Int64
}

// dutyPatience is how many times Backlog the clients on duty may queue, if there are too many even of them.
const dutyPatience = 8

// New returns a gate with everything free.
func New(l Limits) *Gate {
	if l.HeldUp == nil {
		l.HeldUp = func() time.Duration { return 0 }
	}
	g := &Gate{limits: l, memory: newMemory(l)}
	for lane := range lanes {
		if g.lanes[lane] = newFairQueue(l); lane.onDuty() {
			g.lanes[lane].backlog *= dutyPatience
		}
	}
	return g
}

// Enter admits a request or refuses it at once. Call Leave when it is done.
func (g *Gate) Enter(who Client) (*Permit, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	lane := &g.lanes[who.lane()]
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

// totals counts the requests that wait for a core, and those that have one.
func (g *Gate) totals() (waiting, busy int) {
	for i := range g.lanes {
		waiting, busy = waiting+g.lanes[i].queued, busy+g.lanes[i].busy
	}
	return waiting, busy
}

// dispatch gives the free cores to the requests whose turn it is. A lane does not wait for a later one's turns to end.
func (g *Gate) dispatch() {
	waiting, _ := g.totals()
	if g.queued.Store(int64(waiting)); waiting == 0 {
		return
	}
	cores := g.limits.Cores()
	left, least := cores, max(1, cores/4)
	duty, others := g.mayWork()
	for lane := range lanes {
		l := &g.lanes[lane]
		if lane == otherQueries && g.lanes[dutyQueries].cost > 0 {
			// A query on duty is woken several times, and with every core busy each time is a long wait.
			left = min(left, cores/2)
		}
		allowed := max(left, least)
		switch {
		case others || duty && lane.onDuty():
		case duty && g.lanes[dutyRounds].busy+g.lanes[dutyQueries].busy > 0:
			allowed = least // or those on duty could keep the debt up for ever
		default:
			allowed = 0
		}
		for l.waiting() && l.busy < allowed {
			l.next().start()
		}
		left -= l.busy
	}
}
