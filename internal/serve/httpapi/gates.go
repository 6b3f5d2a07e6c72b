package httpapi

import (
	"net/http"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/serve/admit"
)

// Every request passes one gate before it is served. One that has shown no token counts against the strangers'
// budget. A route that reads the ledger has the main gate. Any other that needs a token has the side gate, so that
// scrapes, backups and revisions go on while queries fill the main one.

// maxHeaderFields is twice what common proxies pass on. Each field takes memory for as long as its request is open.
const maxHeaderFields = 200

func sideLimits(main admit.Limits) admit.Limits {
	side := DefaultLimits()
	side.Cores = func() int { return max(1, main.Cores()/4) }
	side.Bytes, side.Largest, side.MakeWay = side.Bytes/2, side.Largest/2, main.MakeWay
	return side
}

func (c *call) checkHeader() error {
	fields := 0
	for _, values := range c.Request.Header {
		fields += len(values)
	}
	if fields > maxHeaderFields {
		return problem(http.StatusRequestHeaderFieldsTooLarge, "the request has %d header fields, and the limit is %d", fields, maxHeaderFields)
	}
	return nil
}

// serveAside serves a call that does not read the ledger.
func (s *Server) serveAside(r route, c *call) (err error) {
	if r.needs == anyone {
		return r.serve(s, c)
	}
	c.client = c.clientOf(r.path)
	c.client.Duty = c.duty || c.root && !c.outdated
	if c.permit, err = s.sideGate.Enter(c.client); err != nil {
		return err
	}
	defer c.leave()
	return r.serve(s, c)
}

// admitSearch takes a core for a list that may have to look through many entries.
func (c *call) admitSearch(page *api.Page, entries int) error {
	if entries <= listPiece || page != nil && page.Limit <= listPiece {
		return nil
	}
	return c.takeCore()
}

// takeCore waits for one. It refuses only a client whose own requests wait too long, so the call goes on under others' load.
func (c *call) takeCore() error {
	if err := c.permit.Expect(0); err != nil {
		return err
	}
	return c.permit.Work(c.Context())
}

// A report or an export takes about this much for each alarm or action in it.
const recordBytes, recordCost = 2 << 10, 5 * time.Microsecond

// admitRecords admits a call that will copy all the alarms and actions of a window. It is charged for them as it finds them.
func (s *Server) admitRecords(c *call) error {
	if err := s.admit(c, queryCost+time.Duration(s.Node.Alarms().Len())*recordCost); err != nil {
		return err
	}
	return c.permit.Keep(writerBytes)
}

// writerBytes is about what a compressor or the writer of a table takes, however little it is given.
const writerBytes = 1 << 20
