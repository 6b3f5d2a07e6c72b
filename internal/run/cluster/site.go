package cluster

import (
	"bytes"
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/backhaul"
)

// site imitates the links of a control process's site, for as long as the process lives.
// It is in nothing's way until a scenario or a fault has given it one.
type site struct {
	// own is nil until the site is first degraded.
	own atomic.Pointer[backhaul.Imitation]
	// pipes has a channel of heldFrame for each pipeEnd.
	pipes sync.Map

	// These are set before the first frame is held.
	between *backhaul.Imitation
	plan    *roster.Plan
	rank    int
}

type pipeEnd struct {
	peer message.Addr
	sent bool
}

type heldFrame struct {
	until time.Time
	pass  func()
}

// mostHeld frames may be on their way to or from one peer. With more, the connection breaks.
const mostHeld = 1 << 15

// slowSite adds the site's links to a control process's conditions.
func (p *Process) slowSite(c *transport.Conditions) {
	s, link := &p.site, p.Troubles().SiteLink(p.Plan)
	if s.between == nil {
		s.between, s.plan, s.rank = backhaul.Imitate(p.Launch.Between.SharedBy(p.Plan.Shards())), p.Plan, p.Plan.Rank(p.Self.Index)
	}
	if s.own.Load() == nil && link != (backhaul.Link{}) {
		s.own.Store(backhaul.Imitate(link))
		go s.own.Load().Run(context.Background())
	}
	if own := s.own.Load(); own != nil {
		own.Change(link)
		c.Detour = own
	}
	if c.Detour != nil || p.Launch.Between != (backhaul.Link{}) {
		c.Hold = s.hold
	}
}

// hold is transport.Conditions.Hold. The way between two sites is up to the sender.
func (s *site) hold(peer message.Addr, sent bool, frame []byte, next func([]byte)) bool {
	own, way, until := s.own.Load(), backhaul.Down, time.Now()
	if s.plan.Rank(peer.Index) == s.rank || own == nil && !sent {
		next(frame)
		return true
	}
	lines := []*backhaul.Imitation{own}
	if sent {
		lines, way = append(lines, s.between), backhaul.Up
	}
	for _, line := range lines {
		if line == nil {
			continue
		}
		took, crosses := line.Stream(way, len(frame))
		if until = until.Add(took); !crosses {
			return false
		}
	}
	frame = bytes.Clone(frame)
	select {
	case s.pipe(pipeEnd{peer, sent}) <- heldFrame{until, func() { next(frame) }}:
		return true
	default:
		return false
	}
}

// pipe returns what passes on one way's frames in order.
func (s *site) pipe(end pipeEnd) chan heldFrame {
	if known, ok := s.pipes.Load(end); ok {
		return known.(chan heldFrame)
	}
	frames := make(chan heldFrame, mostHeld)
	if known, ok := s.pipes.LoadOrStore(end, frames); ok {
		return known.(chan heldFrame)
	}
	go func() {
		for f := range frames {
			time.Sleep(time.Until(f.until))
			f.pass()
		}
	}()
	return frames
}

// BehindSiteLink has all requests to a control process, and its responses, cross the link of a degraded site.
func (p *Process) BehindSiteLink(server http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if own := p.site.own.Load(); own != nil {
			const headers = 300
			slowed := slowedWriter{w, r.Context(), own}
			if slowed.cross(backhaul.Down, headers) != nil {
				panic(http.ErrAbortHandler)
			}
			w = slowed
		}
		server.ServeHTTP(w, r)
	})
}

// slowedWriter passes on each piece once it has crossed a link.
type slowedWriter struct {
	http.ResponseWriter
	ctx  context.Context
	link *backhaul.Imitation
}

func (w slowedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w slowedWriter) FlushError() error { return http.NewResponseController(w.ResponseWriter).Flush() }

func (w slowedWriter) Write(piece []byte) (int, error) {
	if err := w.cross(backhaul.Up, len(piece)); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(piece)
}

// cross waits for as long as the client does, if the link is too full to take the bytes.
func (w slowedWriter) cross(way backhaul.Direction, size int) error {
	for crossed := false; !crossed; {
		var took time.Duration
		if took, crossed = w.link.Stream(way, size); !crossed {
			took = max(took, time.Second)
		}
		select {
		case <-w.ctx.Done():
			return w.ctx.Err()
		case <-time.After(took):
		}
	}
	return nil
}
