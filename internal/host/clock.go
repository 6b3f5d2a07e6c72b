package host

import (
	"sync"
	"time"

	"example.com/levee/internal/clock"
	"example.com/levee/internal/cluster"
	"example.com/levee/internal/network"
)

// controlClock is a control process's time, as its faults leave it.
type controlClock struct {
	process *cluster.Process

	mu     sync.Mutex
	steady clock.Steady
}

var processStart = time.Now()

func (c *controlClock) now() network.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	t := time.Now()
	return c.steady.Read(network.TimeOf(t).Add(c.process.Troubles().ClockOffset()), t.Sub(processStart))
}
