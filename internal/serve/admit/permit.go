package admit

import (
	"cmp"
	"container/list"
	"context"
	"time"
)

// turnLength is how long a request keeps a core before it lets others have it.
const turnLength = 2 * time.Millisecond

// Permit is one admitted request. It belongs to one goroutine, though others may call Borrow.
type Permit struct {
	gate    *Gate
	lane    *fairQueue
	account *account
	// essential is the Client's. An account has requests of both kinds.
	essential bool
	// cost is how long it was expected to compute, and left how much of that it has yet to.
	// mostCost is the highest that cost has been.
	cost, left, mostCost time.Duration
	// unbroken is how long it has computed since it last made way for the sockets.
	unbroken time.Duration
	// bytes is the memory that it has, and wanted what it last asked for. It keeps at least setAside.
	bytes, wanted, setAside int64
	// kept is the part of those that Keep has added, and borrowed that of Borrow.
	kept, borrowed int64
	// began is set by Begin, and inLine is how long it has waited for memory.
	began  time.Time
	inLine time.Duration

	hasCore, worked, vacated bool
	// yielded is set while it waits for a core that it gave up only for others' sake.
	yielded bool
	// since is when it was queued, got its core, or began to send.
	since time.Time
	// arrival is set while it is queued, and turn is closed when it no longer is.
	arrival *list.Element
	turn    chan struct{}

	// interrupt is set while it sends, and sending is how long it did so before.
	interrupt func()
	sending   time.Duration
	// standing is set by Stand, and exempt by Exempt.
	standing, exempt bool
	// cut is set once its memory has gone to another. It can then only leave, or call AwaitMemory.
	cut bool
}

// Expect says about how long the request will compute from here on, and refuses it at once
// if there is a backlog. Call it before anything is spent on the request. A query that has been through the queue is not refused.
func (p *Permit) Expect(cost time.Duration) error {
	p.gate.mu.Lock()
	defer p.gate.mu.Unlock()
	p.lane.charge(p, 0)
	if err := p.lane.checkBacklog(p.account, cost); err != nil && !p.essential && (!p.worked || !p.owed()) {
		return err
	}
	p.lane.charge(p, cost)
	return nil
}

func (p *Permit) turnCost() time.Duration { return min(p.left, turnLength) }

// Work waits for a core, unless the request has one.
func (p *Permit) Work(ctx context.Context) error { return p.work(ctx, false) }

func (p *Permit) work(ctx context.Context, yield bool) error {
	p.gate.mu.Lock()
	defer p.gate.mu.Unlock()
	if yield {
		p.release()
	}
	p.awaitCore(ctx, yield)
	return p.endWait(ctx)
}

// awaitCore needs the gate's lock, and lets go of it while it waits.
func (p *Permit) awaitCore(ctx context.Context, yield bool) {
	g := p.gate
	// With an empty queue it would get the core straight back, though a request or a reply may lie unread.
	if waiting, _ := g.totals(); p.unbroken >= turnLength && !p.hasCore && waiting == 0 && g.limits.MakeWay != nil {
		p.unbroken = 0
		g.mu.Unlock()
		g.limits.MakeWay()
		g.mu.Lock()
	}
	if !p.hasCore && !p.cut {
		p.since, p.turn, p.yielded = time.Now(), nil, yield
		p.lane.push(p)
	}
	g.dispatch()
	if p.arrival != nil {
		turn := make(chan struct{})
		p.turn = turn
		g.mu.Unlock()
		select {
		case <-turn:
		case <-ctx.Done():
		}
		g.mu.Lock()
		p.since = time.Now()
	}
}

// endWait takes a request that has given up out of the queue. It fails unless the request may go on.
func (p *Permit) endWait(ctx context.Context) error {
	if p.arrival != nil {
		p.lane.remove(p)
	}
	if p.cut {
		return ErrFull
	}
	return ctx.Err()
}

// start gives the request a core.
func (p *Permit) start() {
	p.hasCore = true
	if p.turn != nil {
		close(p.turn)
	}
}

// Rest gives up the core, if the request has one.
func (p *Permit) Rest() {
	p.gate.mu.Lock()
	defer p.gate.mu.Unlock()
	p.rest()
}

func (p *Permit) rest() {
	p.release()
	p.gate.dispatch()
}

func (p *Permit) release() {
	if p.hasCore {
		p.hasCore, p.worked = false, true
		took := time.Since(p.since)
		p.lane.settle(p, took)
		p.gate.chargeHindrance()
		p.unbroken += took
	}
}

// TurnOver reports whether the request has had its turn at the core.
func (p *Permit) TurnOver() bool { return time.Since(p.since) >= turnLength }

// Yield lets others have the core once the request has had its turn.
func (p *Permit) Yield(ctx context.Context) error {
	if !p.TurnOver() {
		return nil
	}
	return p.work(ctx, true)
}

// Keep adds bytes that the request has until it ends, beside whatever it then holds. It is for what a client cannot ask
// for less of, so it counts for at most a third of all the memory: however large, the request can be served when it is alone.
func (p *Permit) Keep(bytes int64) error {
	p.gate.mu.Lock()
	defer p.gate.mu.Unlock()
	if p.cut {
		return ErrFull
	}
	bytes = min(bytes, p.gate.limits.Bytes/3-p.kept)
	if err := p.gate.memory.hold(p, p.bytes+bytes); err != nil {
		if p.account.bytes-p.bytes >= p.wanted { // one more of its own is in the way
			return ErrMemory
		}
		return err
	}
	p.kept += bytes
	return nil
}

// Exempt stops charging for the request's memory from here on, so that it is neither refused any nor cut off. It is for one that is limited in some other way.
func (p *Permit) Exempt() {
	p.gate.mu.Lock()
	defer p.gate.mu.Unlock()
	p.kept, p.exempt = 0, true
	p.gate.memory.set(p, 0)
}

// Hold sets the bytes that the request may have in memory, beyond those of Keep.
func (p *Permit) Hold(bytes int64) error {
	p.gate.mu.Lock()
	defer p.gate.mu.Unlock()
	if p.cut {
		return ErrFull
	}
	return p.gate.memory.hold(p, p.kept+bytes)
}

// Stand is Hold for a request that has been admitted for good, as a stream has. No other can cut it off, and it may take more
// than is free, which keeps new ones out. It fails only if twice all the memory is taken, and it has more than the average.
func (p *Permit) Stand(bytes int64) error {
	p.gate.mu.Lock()
	defer p.gate.mu.Unlock()
	m, all := &p.gate.memory, p.gate.limits.Bytes
	if p.cut || bytes-p.bytes > m.free+all && bytes*int64(len(m.holders)) >= 2*all {
		return ErrFull
	}
	p.standing = true
	m.set(p, bytes)
	return nil
}

// HoldAnswer is Hold for an answer, which has its own limit on entries. It counts for no more than Limits.Largest,
// so one within that limit can be served when it is alone, and a refusal is always due to other requests.
func (p *Permit) HoldAnswer(bytes int64) error {
	p.gate.mu.Lock()
	defer p.gate.mu.Unlock()
	return p.holdUpToLargest(p.kept + p.borrowed + bytes)
}

// Borrow adds to an answer's bytes. After giveBack, which may be repeated, the next HoldAnswer leaves them out.
func (p *Permit) Borrow(bytes int64) (giveBack func(), err error) {
	p.gate.mu.Lock()
	defer p.gate.mu.Unlock()
	if err := p.holdUpToLargest(p.bytes + bytes); err != nil {
		return nil, err
	}
	p.borrowed += bytes
	return func() {
		p.gate.mu.Lock()
		defer p.gate.mu.Unlock()
		p.borrowed, bytes = p.borrowed-bytes, 0
	}, nil
}

func (p *Permit) holdUpToLargest(bytes int64) error {
	if p.cut {
		return ErrFull
	}
	return p.gate.memory.hold(p, min(bytes, cmp.Or(p.gate.limits.Largest, bytes)))
}

// Send gives up the core and calls write, which waits for the client to read.
// If another request needs the memory meanwhile, interrupt must make write fail.
func (p *Permit) Send(write func() error, interrupt func()) error {
	g := p.gate
	g.mu.Lock()
	p.rest()
	if p.cut {
		g.mu.Unlock()
		return ErrFull
	}
	p.since, p.interrupt, p.setAside = time.Now(), interrupt, 0
	g.mu.Unlock()

	err := write()

	g.mu.Lock()
	defer g.mu.Unlock()
	p.sending, p.interrupt = p.unread(time.Now()), nil
	return err
}

// unread returns how long the request has waited for its client to read.
func (p *Permit) unread(now time.Time) time.Duration {
	if p.interrupt == nil {
		return p.sending
	}
	return p.sending + now.Sub(p.since)
}

// cutOff ends whatever the request is waiting for, so that it lets go of its memory.
func (p *Permit) cutOff() {
	p.cut = true
	switch {
	case p.interrupt != nil:
		p.interrupt()
	case p.arrival != nil:
		p.lane.remove(p)
		close(p.turn)
	}
}

// Vacate gives up the request's seat for good. It is for one that waits for other requests, and is limited in some other way.
func (p *Permit) Vacate() {
	p.gate.mu.Lock()
	defer p.gate.mu.Unlock()
	p.lane.vacate(p)
}

// Leave returns all that the request holds.
func (p *Permit) Leave() {
	p.gate.mu.Lock()
	defer p.gate.mu.Unlock()
	p.release()
	p.gate.memory.set(p, 0)
	p.lane.charge(p, 0)
	p.gate.dispatch()
	p.lane.leave(p)
}
