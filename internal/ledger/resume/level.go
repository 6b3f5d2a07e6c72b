package resume

import (
	"cmp"
	"sync/atomic"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// settling is how many reviews in a row must find a replica in touch, before this one counts on having had its news.
const settling = 5

// Level is how one process stands with the other replicas of its shard. It never changes.
type Level struct {
	// At is the latest date of its arrivals, or 0.
	At api.Time
	// Began is the time that sensors had proven when it first dated any, since it started.
	Began api.Time
	// Apart has the replicas that are out of touch, each since when. They may know of what it does not.
	// It also has the Unproven hold, if there is one.
	Apart []Hold
	// Behind has the subregions of which a backlog that it has yet to read may tell.
	Behind []roster.Span
}

// Gauge keeps a process's Level. Only Level may overlap another call.
type Gauge struct {
	replicas map[int]contact
	level    atomic.Pointer[Level]
}

type contact struct {
	reviews int
	at      api.Time
}

// Replica is another of the shard. It is InTouch if its words come promptly, and this process has caught up, with its carried digests too.
type Replica struct {
	Control int
	InTouch bool
}

// Review must follow each dating of the arrivals, about once a second. The sensors' reports show that proven has come.
func (g *Gauge) Review(dated, proven roster.Time, owned roster.Span, replicas []Replica, behind []roster.Span) {
	if g.replicas == nil {
		g.replicas = map[int]contact{}
	}
	sure := min(dated, proven).Stamp()
	l := &Level{At: dated.Stamp(), Began: cmp.Or(g.Level().Began, proven.Stamp()), Behind: behind}
	if sure < l.At {
		l.Apart = append(l.Apart, Hold{First: owned.First, Last: owned.Last, At: sure, For: Unproven})
	}
	for _, r := range replicas {
		c := g.replicas[r.Control]
		if c.reviews++; !r.InTouch {
			c.reviews = 0
		}
		if c.reviews >= settling {
			c.at = sure
		} else {
			l.Apart = append(l.Apart, Hold{First: owned.First, Last: owned.Last, At: c.at, For: Only, Control: r.Control})
		}
		g.replicas[r.Control] = c
	}
	g.level.Store(l)
}

// Level returns that of the latest review.
func (g *Gauge) Level() Level {
	if l := g.level.Load(); l != nil {
		return *l
	}
	return Level{}
}
