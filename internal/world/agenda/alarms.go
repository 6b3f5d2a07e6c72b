package agenda

import "example.com/levee/internal/proto/roster"

// Alarms is one alarm clock for each of a fixed number of sleepers. Setting
// one replaces its last setting.
type Alarms struct {
	queue  Queue[int32]
	clocks []clock
}

// A clock is queued for the earliest time that it has been set to, and queued
// again if it wants a later one by then. So postponing costs nothing.
type clock struct{ wanted, queued roster.Time }

// NewAlarms returns n clocks, none of them set.
func NewAlarms(n int) *Alarms {
	a := &Alarms{clocks: make([]clock, n)}
	for i := range a.clocks {
		a.clocks[i] = clock{roster.Never, roster.Never}
	}
	return a
}

// Set sets clock i. roster.Never turns it off.
func (a *Alarms) Set(i int, at roster.Time) {
	c := &a.clocks[i]
	c.wanted = at
	if at < c.queued {
		c.queued = at
		a.queue.Add(at, int32(i))
	}
}

// Due returns when to call Pop: no later than the earliest alarm.
func (a *Alarms) Due() roster.Time { return a.queue.Due() }

// Pop returns the clock that was due, and whether it rings: it may have been
// set to another time since. Due must not be roster.Never.
func (a *Alarms) Pop() (i int, rings bool) {
	at, index := a.queue.Pop()
	i = int(index)
	c := &a.clocks[i]
	if at != c.queued {
		return i, false
	}
	wanted := c.wanted
	*c = clock{roster.Never, roster.Never}
	if wanted > at {
		a.Set(i, wanted)
	}
	return i, wanted <= at
}
