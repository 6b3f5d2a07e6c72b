package routing

import (
	"math"
	"time"

	"example.com/levee/internal/proto/roster"
)

// Resends keep a jam going after its cause has gone: they fill the air, so more
// is lost, so more is resent. The budget stops that only minutes later, and only
// at the busiest relays. A sensor sees a jam in how often its radio finds no gap to send in.
const (
	jamShare = 0.04
	// jamFrames keeps one unlucky frame of a quiet sensor from counting.
	jamFrames = 1.5
	jamMemory = 60 * time.Second
)

// jamGauge counts a sensor's latest unicasts, and those of them that never got on the air.
type jamGauge struct {
	sent, blocked float64
	at            roster.Time
}

func (g *jamGauge) left(now roster.Time) float64 {
	return math.Exp(-max(0, now.Sub(g.at)).Seconds() / jamMemory.Seconds())
}

func (g *jamGauge) note(now roster.Time, blocked bool) {
	left := g.left(now)
	g.sent, g.blocked, g.at = g.sent*left+1, g.blocked*left, now
	if blocked {
		g.blocked++
	}
}

// Jammed reports whether the air around the sensor is too full for all that is being sent.
func (r *Router) Jammed(now roster.Time) bool {
	g := &r.jam
	return g.blocked > jamShare*g.sent && g.blocked*g.left(now) > jamFrames
}
