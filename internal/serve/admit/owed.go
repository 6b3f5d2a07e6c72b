package admit

import (
	"context"
	"time"
)

// A query's size is known only once it has a core, and in a crowd that may be seconds after it came. A refusal
// then would have wasted the wait. So such a query is owed its memory: it lets go of all that it has, waits in
// line until enough is set aside for it, and begins again. New ones like it are refused in its stead.
// Those in line hold nothing, so they cannot wait for each other.

const (
	// promptRefusal is how long after Begin a query may still be refused for others' memory.
	promptRefusal = 25 * time.Millisecond
	// These are in times Backlog. Once no holder has wanted a core for firstInLine, every download has ended or
	// can be cut off, so a longer wait would not help. mostOwed bounds all of a query's waits in line.
	firstInLine, mostOwed = 2, 40
	// The first in line looks for room this often, since no event marks a download's becoming slow.
	lookForRoom = 2 * time.Millisecond
)

// memoryLine is the queries of one priority and district that wait for memory.
type memoryLine struct {
	// These are sums. The line is long once its bytes are over long.
	queries, bytes, long int64
	cost                 time.Duration
	// The query whose turn it is fills first.
	first      chan struct{}
	firstNeeds int64
}

// count adds a query to the sums, or with -1 takes it off.
func (l *memoryLine) count(sign int64, p *Permit, bytes int64) {
	l.queries, l.bytes, l.cost = l.queries+sign, l.bytes+sign*bytes, l.cost+time.Duration(sign)*p.mostCost
}

// turnsAway reports whether the line is long, and a new query asks for over half as much as the average one in it.
func (l *memoryLine) turnsAway(cost time.Duration) bool {
	return l.bytes > l.long && 2*cost > l.cost/time.Duration(l.queries)
}

// Begin marks the arrival of a query that can be answered again from the start.
func (p *Permit) Begin() { p.began = time.Now() }

func (p *Permit) owed() bool { return !p.began.IsZero() && time.Since(p.began) > promptRefusal }

// AwaitMemory is for a query that has failed with ErrFull, and has sent nothing. It reports whether the query
// should begin again. It then has more memory than it lacked, until its first Send.
func (p *Permit) AwaitMemory(ctx context.Context) bool {
	if !p.owed() {
		return false
	}
	g, line := p.gate, &p.account.district.owed
	g.mu.Lock()
	p.rest()
	g.memory.set(p, 0)
	bytes := g.memory.withMargin(p.wanted) // it may have been only partly read
	p.cut, p.setAside = false, 0
	line.count(1, p, bytes)
	g.mu.Unlock()
	defer func(since time.Time) {
		g.mu.Lock()
		defer g.mu.Unlock()
		line.count(-1, p, bytes)
		p.inLine += time.Since(since)
	}(time.Now())

	ctx, cancel := context.WithTimeout(ctx, mostOwed*g.limits.Backlog-p.inLine)
	defer cancel()
	select {
	case line.first <- struct{}{}:
		defer func() { <-line.first }()
		return p.awaitRoom(ctx, bytes)
	case <-ctx.Done():
		return false
	}
}

func (p *Permit) awaitRoom(ctx context.Context, bytes int64) (found bool) {
	g, since := p.gate, time.Now()
	g.mu.Lock()
	defer g.mu.Unlock()
	p.setAside, p.account.district.owed.firstNeeds = bytes, g.memory.withMargin(bytes)
	for found = g.memory.grow(p, bytes); !found && ctx.Err() == nil && time.Since(since) <= firstInLine*g.limits.Backlog; found = g.memory.grow(p, bytes) {
		if g.memory.atWork() {
			since = time.Now()
		}
		g.mu.Unlock()
		time.Sleep(lookForRoom)
		g.mu.Lock()
	}
	p.account.district.owed.firstNeeds = 0
	return found
}

// atWork reports whether a query that has memory is still at work on its answer.
func (m *memory) atWork() bool {
	for p := range m.holders {
		if !p.began.IsZero() && (p.hasCore || p.arrival != nil || p.setAside > 0) {
			return true
		}
	}
	return false
}
