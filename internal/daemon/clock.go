package daemon

import (
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
)

// Now reads the wall clock.
func Now() roster.Time { return roster.TimeOf(time.Now()) }

var started = time.Now()

// steadyNow reads the monotonic clock.
func steadyNow() steady.Time { return steady.Start.Add(time.Since(started)) }
