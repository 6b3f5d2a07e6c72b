package sim

import (
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/budget"
)

// thread is one of the goroutines that share a process's core.
type thread uint8

const (
	// mainThread reads the backhauls. It also does all that has no thread of its own.
	mainThread thread = iota
	// peersThread reads the links between control processes.
	peersThread
	timerThread
	// freshThread and backlogThread take a control node's waiting messages.
	freshThread
	backlogThread
	queryThread
	backgroundThread
	threads
)

// weight returns how many turns a busy thread gets for one of another's. The others make way for the readers of the links.
func (t thread) weight() time.Duration {
	if t == mainThread || t == peersThread {
		return budget.ReaderTurns
	}
	return 1
}

// processor is the core of a process that the scenario gives a share of one. Each job takes the time that its
// price needs, and the threads that have jobs get equal time. A job is never interrupted, so there is no lock to wait for.
type processor struct {
	share float64
	jobs  [threads][]job
	// used is each thread's time so far. One that has been idle is moved up to level, so that it saves nothing.
	used  [threads]time.Duration
	level time.Duration
	// price is that of the job under way, and spent that of all that have ended.
	price, spent time.Duration
	// busy is set from the start of a job until its time has passed.
	busy bool
	// lag is how long the latest marks waited, as it fades. markedAt is when the one that waits was due, or 0.
	lag      time.Duration
	markedAt roster.Time
	// digests has the carried ones that have been paid for.
	digests report.Repeats
}

type job struct {
	work func()
	at   roster.Time
}

// charge adds to the price of the job under way.
func (p *process) charge(price time.Duration) {
	if p.core != nil {
		p.core.price += price
	}
}

// doOn is do, for one of a process's threads. Each keeps its jobs in order.
func (p *process) doOn(t thread, work func()) {
	c := p.core
	if c == nil {
		p.doInOrder(work)
		return
	}
	if len(c.jobs[t]) == 0 {
		c.used[t] = max(c.used[t], c.level)
	}
	c.jobs[t] = append(c.jobs[t], job{work, p.now})
	p.runNextJob()
}

// runNextJob does nothing while the core is busy, or the process is stopped.
func (p *process) runNextJob() {
	c := p.core
	t, found := c.next()
	if c.busy || !found || !p.running || p.crashed || p.faults.Paused() {
		return
	}
	next := c.jobs[t][0]
	c.jobs[t][0], c.jobs[t] = job{}, c.jobs[t][1:]
	c.busy, c.level, c.price = true, c.used[t], priceOfJob
	life := p.life
	p.run(next.work)
	c.used[t], c.spent = c.used[t]+c.price/t.weight(), c.spent+c.price
	p.later(time.Duration(float64(c.price)/(c.share*p.cpu)), life, func() {
		c.busy = false
		p.runNextJob()
	})
}

// next returns the thread with a job that has had the least time.
func (c *processor) next() (first thread, found bool) {
	for t := range threads {
		if len(c.jobs[t]) > 0 && (!found || c.used[t] < c.used[first]) {
			first, found = t, true
		}
	}
	return first, found
}

// unread returns for how long the oldest packet has been waiting.
func (c *processor) unread(now roster.Time) time.Duration {
	if len(c.jobs[mainThread]) == 0 {
		return 0
	}
	return now.Sub(c.jobs[mainThread][0].at)
}

// mark measures the process's lag again and again, as the daemon does.
func (p *process) mark() {
	p.later(budget.MarkEvery, p.life, func() {
		c := p.core
		c.markedAt = p.now
		p.doOn(timerThread, func() {
			c.lag, c.markedAt = budget.Faded(max(c.lag, p.now.Sub(c.markedAt))), 0
			p.mark()
		})
	})
}

// grace is the daemon's.
func (c *processor) grace(now roster.Time) time.Duration {
	var overdue time.Duration
	if c.markedAt != 0 {
		overdue = now.Sub(c.markedAt)
	}
	return overdue + budget.Grace(max(c.lag, overdue), c.unread(now))
}

// ControlCPU returns the time of a core that a control process has used since it started. It is 0 unless the scenario limits that.
func (s *Simulation) ControlCPU(index int) time.Duration {
	if c := s.controls[index].core; c != nil {
		return c.spent
	}
	return 0
}
