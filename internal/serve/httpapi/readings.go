package httpapi

import (
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/munnerz/goautoneg"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/buffers"
	"example.com/levee/internal/serve/export"
	"example.com/levee/internal/shard/view"
)

var excerptLists = sync.Pool{New: func() any { return new(excerpt.List) }}

func recycleList(l *excerpt.List) {
	l.Reset()
	l.TakesSilences = false
	excerptLists.Put(l)
}

const (
	// mostWhole bounds the text of an answer that is made in one piece, and so has a length.
	mostWhole = 2 * export.Piece
	// Each piece wakes the client, so those of a large answer are longer. More than mostPieceRoom would not stay in a core's cache.
	mostPieceRoom = 4 * export.Piece
)

// asked is a request's query, as it was put and as the control center takes it.
type asked struct {
	api.Query
	resolved query.Query
}

// sliding returns the query for a caller that takes the window from the answer.
func (q *asked) sliding() query.Query {
	resolved := q.resolved
	resolved.Sliding = q.Last != 0
	return resolved
}

func (s *Server) parseQuery(params url.Values) (q asked, err error) {
	if err := s.resolveStretches(params); err != nil {
		return q, err
	}
	q.Query, err = api.ParseQuery(params)
	if err != nil {
		return q, badRequest(err)
	}
	q.resolved, err = s.resolve(q.Query)
	return q, err
}

// resolve fixes a query's window by the clock.
func (s *Server) resolve(q api.Query) (query.Query, error) {
	now, err := s.checkedNow()
	if err != nil {
		return query.Query{}, err
	}
	resolved, err := query.Resolve(s.Plan, q, now, view.WatermarkAt(s.Plan, now))
	if err == nil {
		return resolved, nil
	}
	if _, ever := query.Resolve(s.Plan, q, roster.Never, roster.Never); ever == nil {
		return resolved, earlyRefusal{badRequest(err)}
	}
	return resolved, badRequest(err)
}

// queryOf is parseQuery for a request with no other parameter.
func (s *Server) queryOf(c *call) (asked, error) {
	params, err := c.params()
	if err != nil {
		return asked{}, err
	}
	return s.parseQuery(params)
}

// announce sets the headers that go with any form of an answer, and returns its status.
func (s *Server) announce(c *call, q *asked, a *api.Answer) (status int) {
	c.header().Set(api.LabelHeader, string(a.Label))
	c.header().Set(api.WatermarkHeader, a.Watermark.String())
	s.metrics.answers[a.Label].Inc()
	status = s.mark(c, a)
	if q.RequireComplete && a.Label != api.Complete {
		c.header().Del("Retry-After")
		return http.StatusConflict // even if stranded: clients tell by this alone that their requirement failed
	}
	return status
}

// takeFormat removes the parameter of that name. Without one, a client that prefers Arrow gets it.
func (c *call) takeFormat(params url.Values) (string, error) {
	given := params["format"]
	delete(params, "format")
	switch {
	case given == nil && prefersArrow(c.Request.Header.Get("Accept")):
		return "arrow", nil
	case given == nil:
		return "json", nil
	case len(given) > 1 || export.ContentTypes[given[0]] == "":
		return "", problem(http.StatusBadRequest, "format=%s: use json, csv, arrow or geojson, once", given[0])
	}
	return given[0], nil
}

func prefersArrow(accept string) bool {
	types := goautoneg.ParseAccept(strings.ToLower(accept)) // the most wanted first
	return len(types) > 0 && types[0].Q > 0 && types[0].Type+"/"+types[0].SubType == export.ContentTypes["arrow"]
}

func (s *Server) readings(c *call) error {
	checkWindow := s.watchWindow()
	params, err := c.params()
	if err != nil {
		return err
	}
	format, err := c.takeFormat(params)
	if err != nil {
		return err
	}
	if params.Has("keepable") {
		return s.keepableReadings(c, params, format, checkWindow)
	}
	if c.onMap, err = s.takeMap(params, format); err != nil {
		return err
	}
	q, err := s.parseQuery(params)
	if err != nil {
		return err
	}
	shared := excerptLists.Get().(*excerpt.List)
	shared.TakesSilences = export.SharingFormats[format].TakesSilences && c.onMap == nil
	defer recycleList(shared)
	a, err := s.answerSharing(c, q.sliding(), shared, s.longFrom)
	if err != nil {
		if p := asProblem(err); p != nil && p.Type == api.TooManyProblem {
			shared.Reset()
			return s.longAnswer(c, q, format, checkWindow)
		}
		return err
	}
	defer recycle(a)
	if err := checkWindow(); err != nil {
		return err
	}
	query.ConcludeSharing(s.Plan, q.Query, a, shared)
	status := s.announce(c, &q, a)

	if len(a.Readings) > 2*pieceRows && s.costOf(&q.resolved) >= longCost {
		shared.MoveAllTo(a)
		return s.writeOnCores(c, status, format, a)
	}
	if c.onMap != nil {
		shared.MoveAllTo(a)
		return c.writeLocated(status, format, a)
	}
	return s.writeAnswer(c, status, format, a, shared)
}

// writeAnswer gives a length to a short answer, and sends a longer one in chunks.
func (s *Server) writeAnswer(c *call, status int, format string, a *api.Answer, shared *excerpt.List) error {
	sharing := export.SharingFormats[format]
	switch size := sharing.Size(a, shared); {
	case size <= mostWhole:
		return c.writeShortAnswer(size, status, format, a, shared)
	case c.gzip != nil && sharing.Text:
		if err := hold(c, footprint(a)+shared.Bytes()+export.GzipBytes); err != nil {
			return err
		}
		c.gzip = nil // the pieces come compressed
		return c.writePieces(status, format, func(buf []byte, flush export.Flush) ([]byte, error) {
			c.markCompressed()
			return sharing.AppendGzip(buf, a, shared, &s.compression.blocks, flush)
		})
	default:
		room := min(buffers.Size(size/2), mostPieceRoom)
		if err := hold(c, footprint(a)+shared.Bytes()+int64(room)); err != nil {
			return err
		}
		c.gzip.expectAnswer(format, a, len(a.Readings)+shared.Len())
		return c.writePiecesIn(room, status, format, func(buf []byte, flush export.Flush) ([]byte, error) { return sharing.Append(buf, a, shared, flush) })
	}
}

// writeShortAnswer is for one of about so many bytes.
func (c *call) writeShortAnswer(size, status int, format string, a *api.Answer, shared *excerpt.List) error {
	if err := c.permit.Hold(footprint(a) + int64(buffers.Size(size))); err != nil {
		return err
	}
	buf := buffers.Take(size)
	defer buffers.Return(buf)
	text, err := export.SharingFormats[format].Append(*buf, a, shared, nil)
	if err != nil {
		return err
	}
	shared.Reset()
	return c.writeWhole(status, export.ContentTypes[format], text)
}

func (c *call) writePieces(status int, format string, write func([]byte, export.Flush) ([]byte, error)) error {
	return c.writePiecesIn(2*export.Piece, status, format, write)
}

// writePiecesIn gives write a buffer of so many bytes. A text that comes in one piece gets a length.
func (c *call) writePiecesIn(room, status int, format string, write func([]byte, export.Flush) ([]byte, error)) error {
	buf := buffers.Take(room)
	defer buffers.Return(buf)
	last, err := write(*buf, func(piece []byte) error {
		if c.status == 0 {
			c.begin(status, export.ContentTypes[format])
		}
		if err := c.send(piece); err != nil {
			return err
		}
		return c.permit.Work(c.Context())
	})
	switch {
	case err != nil:
		return err
	case c.status == 0:
		return c.writeWhole(status, export.ContentTypes[format], last)
	}
	return c.send(last)
}

func (s *Server) overview(c *call) error {
	checkWindow := s.watchWindow()
	q, brief, err := s.briefQueryOf(c)
	if err != nil {
		return err
	}
	q.resolved.CountUpTo, q.resolved.CountGaps = q.resolved.To, true
	a, err := s.answer(c, q.sliding())
	if err != nil {
		return err
	}
	defer recycle(a)
	if err := checkWindow(); err != nil {
		return err
	}
	query.Conclude(s.Plan, q.Query, a)
	if brief {
		return c.writeJSON(s.announce(c, &q, a), s.briefOverview(summarise(a)))
	}
	c.gzip.expectText()
	return c.writePieces(s.announce(c, &q, a), "json", func(buf []byte, flush export.Flush) ([]byte, error) {
		return export.OverviewJSON(buf, summarise(a), flush)
	})
}

func summarise(a *api.Answer) *api.Overview {
	o := &api.Overview{Label: a.Label, Watermark: a.Watermark, From: a.From, To: a.To, Started: a.Started, Heading: a.Heading,
		Subregions: make([]api.Summary, len(a.Subregions))}
	for i, counts := range query.EntryCounts(a) {
		sum, part := &o.Subregions[i], a.Subregions[i]
		sum.Part, sum.Gaps, sum.BandedGaps, sum.Recovered, sum.Pending = part, counts.Gaps, counts.Banded, counts.Recovered, counts.Pending
		if t := a.TallyOf(part.Subregion); t.Readings > 0 {
			sum.Readings, sum.Highest, sum.Lowest, sum.Newest = t.Readings, &t.Highest, &t.Lowest, &t.Newest
		}
	}
	return o
}

// markRoundTrip tells the caller the round trip to storage, so that it knows how long to wait. Another
// shard is told only of this shard's own nodes. Otherwise two shards would repeat a long round trip to
// each other for ever.
func markRoundTrip(c *call, trip time.Duration) {
	const worthTelling = 20 * time.Millisecond
	if trip >= worthTelling {
		c.header().Set(api.RoundTripHeader, strconv.FormatInt(trip.Milliseconds(), 10))
	}
}
