package httpapi

import (
	"net/http"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/oplog"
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

// reserveRecords admits a call that will copy all the alarms and actions of a window, and charges it for them until it ends.
func (s *Server) reserveRecords(c *call, subregions []int, window api.Window) error {
	if err := s.admit(c, queryCost+time.Duration(s.records.alarms.Len())*recordCost); err != nil {
		return err
	}
	s.collectRecords(c.Context(), c.client) // or other shards' might not be counted
	defer c.permit.Rest()
	if err := c.permit.Work(c.Context()); err != nil {
		return err
	}
	// Neither query has a cursor, so neither can fail.
	alarms, _, _ := s.alarmIndex().Select(alarm.Query{Subregions: subregions, Window: window})
	actions, _, _ := s.operatorLog().Select(oplog.Query{Shards: func(int) bool { return true }, Window: window})
	return c.permit.Keep(writerBytes + int64(len(alarms)+len(actions))*recordBytes)
}

// writerBytes is about what a compressor or the writer of a table takes, however little it is given.
const writerBytes = 1 << 20
