package httpapi

import (
	"net/http"
	"net/url"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/latest"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/ledger/rate"
	"example.com/levee/internal/serve/export"
)

// latestGrowth is about how many bytes the reply takes, until it is sent, for each that the shards have packed.
const latestGrowth = 10

func (s *Server) latestReadings(c *call) error {
	checkWindow := s.watchWindow()
	params, err := c.params()
	if err != nil {
		return err
	}
	noParts, err := takeNoParts(params)
	if err != nil {
		return err
	}
	format := "json"
	if given := params["format"]; given != nil {
		if format = given[0]; len(given) > 1 || export.LocatedLatest(format, nil) == nil {
			return problem(http.StatusBadRequest, "format=%s: use json, csv or geojson, once", format)
		}
		params.Del("format")
	}
	if c.onMap, err = s.takeMap(params, format); err != nil {
		return err
	}
	wanted, q, err := s.parseLatest(params)
	if err != nil {
		return err
	}
	a, err := s.answer(c, sharedLatest(q.sliding()))
	if err != nil {
		return err
	}
	defer recycle(a)
	q.resolved.EndAt(query.Instant(a.To))
	if err := checkWindow(); err != nil {
		return err
	}
	bytes := footprint(a)
	for _, share := range a.Latest {
		bytes += latestGrowth * int64(len(share))
	}
	if err := hold(c, bytes); err != nil {
		return err
	}
	query.Conclude(s.Plan, q.Query, a)
	reply, err := latest.Merge(s.Plan, &q.resolved, a)
	if err != nil {
		return err
	}
	if wanted.CountGaps {
		reply.Gaps, reply.Pending = reply.Gaps[:0], reply.Pending[:0]
	}
	if noParts {
		reply.Subregions = reply.Subregions[:0]
	}
	c.gzip.expectText()
	return c.writePieces(s.announce(c, &q, a), format, func(buf []byte, flush export.Flush) ([]byte, error) {
		return export.LocatedLatest(format, c.onMap)(buf, reply, flush)
	})
}

// sharedLatest has a query ask for more of the highest readings than it lists, so that more queries are alike, and leave a gateway as one.
func sharedLatest(q query.Query) query.Query {
	const usualTop = 20
	if len(q.Bordering) > 0 && q.Latest.Top > 0 {
		q.Latest = &query.Latest{Top: max(q.Latest.Top, usualTop), ByPlace: q.Latest.ByPlace}
	}
	return q
}

// parseLatest also returns the query whose answer gives the label, and carries the readings.
func (s *Server) parseLatest(params url.Values) (wanted api.LatestQuery, q asked, err error) {
	if err := s.resolveStretches(params); err != nil {
		return wanted, q, err
	}
	if wanted, err = api.ParseLatestQuery(params); err != nil {
		return wanted, q, badRequest(err)
	}
	q.Query = wanted.Query
	if q.To >= s.Now().Stamp() {
		q.To = 0 // ages count up to it
	}
	// In a shorter window a silent sensor might owe no slot, and the label would not speak for the list.
	least := s.Plan.Period + s.Plan.Lag
	switch usual := max(rate.Window, rate.Periods*s.Plan.Period, least); {
	case q.Last != 0 || q.From != 0:
	case q.To == 0:
		q.Last = usual
	default:
		q.From = max(0, q.To-api.Time(usual/time.Millisecond))
	}
	if q.resolved, err = s.resolve(q.Query); err != nil {
		return wanted, q, err
	}
	r := &q.resolved
	if r.To.Sub(r.From) < least {
		return wanted, q, earlyRefusal{problem(http.StatusBadRequest, "a window of %v is too short to hear every sensor: use %v or more, or give none", r.To.Sub(r.From), least)}
	}
	r.CountUpTo, r.Latest = r.To, &query.Latest{Top: wanted.Top, ByPlace: wanted.ByPlace}
	r.CountGaps = wanted.CountGaps
	return wanted, q, nil
}
