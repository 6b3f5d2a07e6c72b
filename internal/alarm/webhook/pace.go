package webhook

import (
	"time"

	"example.com/levee/api"
)

const (
	// callEvery is how often a busy desk is called about dangers that are no graver than it knows. Calls fall on its
	// multiples, so that the shards of a district call together without a word between them.
	callEvery = 90 * time.Second
	// quietAfter is how long a desk must have had no call for the next to go at once.
	quietAfter = 5 * time.Minute
)

// pace keeps water that hovers at a limit from calling a desk again and again. A call is the asks that are let go together.
type pace struct {
	// called is when the last call was, and round counts the multiples of callEvery up to the last look.
	called time.Time
	round  int64
}

// paced reports whether an event may wait for the next call.
func paced(c *change, a *api.Alarm, w *word) bool {
	return a.Kind == api.Danger && a.Closed == nil && (c.asks() || c.event == api.Eased) && !c.restates && gravityOf(a) <= w.Gravest
}

// open reports whether what has been paced may go at this look.
func (p *pace) open(now time.Time, date api.Time) bool {
	before := p.round
	p.round = int64(date) / callEvery.Milliseconds()
	return p.round != before || now.Sub(p.called) >= quietAfter
}
