package httpapi

import (
	"cmp"
	"net/http"
	"reflect"
	"strconv"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/export"
	"example.com/levee/internal/node/query"
)

// An answer with too many rows to keep is made twice. The first time gives its head: the label,
// the gaps, and how many rows each part has. Then those rows are read again, and sent as they come.

const (
	// longFrom is the most readings and gaps of an answer that is made at once.
	longFrom = 200_000
	// A piece has about pieceRows rows, and their text takes at most pieceText bytes.
	pieceRows, pieceText = 8_000, 2 << 20
)

// piece is the text of some of an answer's rows or steps.
type piece struct {
	buf   *[]byte
	text  []byte
	count int
}

// beginPieces counts against the client's memory a head of so many bytes, and all the pieces that can be under way.
// The rest may take hours, so it is not done ahead of anybody's live queries, even for a client on duty.
func (s *Server) beginPieces(c *call, head int64) error {
	c.client.Duty = false
	return hold(c, head+int64(s.helpers()+1)*(pieceText+2*pieceRows*int64(reflect.TypeFor[api.Reading]().Size())))
}

// longAnswer is readings for a query with more than longFrom entries.
func (s *Server) longAnswer(c *call, q asked, format string, checkWindow func() error) error {
	c.permit.Rest()
	counting := q.resolved
	counting.CountUpTo = max(1, counting.Watermark) // the oldest that the answer's can be
	head, err := s.answer(c, counting)
	if err != nil {
		return err
	}
	defer recycle(head)
	rows := query.NewRows(counting, head)
	if err := cmp.Or(checkWindow(), s.beginPieces(c, footprint(head))); err != nil {
		return err
	}
	query.Conclude(s.Plan, q.Query, head)
	c.header().Set(api.ReadingsHeader, strconv.Itoa(rows.Count()))
	if c.begin(s.announce(c, &q, head), export.ContentTypes[format]); c.Method == http.MethodHead {
		return nil
	}
	out, err := export.BeginLong(format, head, c.send)
	if err != nil {
		return err
	}
	err = inOrder(s, c, func(helper *call) (job[piece], error) {
		found, err := s.nextRows(helper, rows)
		if found == nil {
			return nil, err
		}
		return func() (p piece, err error) {
			defer answers.Put(found)
			if err := helper.permit.Work(helper.Context()); err != nil {
				return p, err
			}
			p.buf, p.count = takeBuffer(pieceText), len(found.Readings)
			p.text, err = out.AppendRows(*p.buf, found.Readings)
			return p, err
		}, nil
	}, func(p piece) error {
		defer returnBuffer(p.buf)
		if err := s.checkAgain(c); err != nil {
			return err
		}
		return out.Write(p.text, p.count)
	})
	if err != nil {
		s.Log.Debug("long answer cut off", "from", c.RemoteAddr, "error", err)
		out.CutOff(err)
		return err
	}
	return out.End()
}

// nextRows returns an answer that has only the next piece's rows, or nil after the last.
func (s *Server) nextRows(c *call, rows *query.Rows) (*api.Answer, error) {
	q, more := rows.Next()
	if !more {
		return nil, nil
	}
	found, err := shardRows.on(s, c, s.Plan.ShardOf(q.Subregions[0]), writePatience, q)
	if err == nil {
		found.Readings, err = rows.Take(found.Readings, query.Instant(found.To))
	}
	if err != nil {
		return nil, err
	}
	return found, nil
}

// shardRows returns the first rows of one subregion, and in To how far they go. It vouches for nothing, so it needs no probe.
var shardRows = shardCall[query.Query, *api.Answer]{"rows", func(s *Server, c *call, q query.Query) (*api.Answer, error) {
	// Where rows are rare, it reads so many intervals between pauses, and replies after so long with what it has.
	const atOnce, longest = 128, 100 * time.Millisecond
	if err := cmp.Or(s.checkShare(&q, false), c.permit.Work(c.Context())); err != nil {
		return nil, err
	}
	a, end, began := emptyAnswer(&q), q.To, time.Now()
	for q.From = max(q.From, s.Plan.Start.Add(-time.Millisecond)); q.From < end && len(a.Readings) < s.pieceRows && time.Since(began) < longest; {
		q.To = min(end, q.From.Add(atOnce*time.Duration(s.Plan.IntervalPeriods())*s.Plan.Period))
		a.Readings, q.From = s.Node.AppendRows(a.Readings, q, s.pieceRows-len(a.Readings))
		if err := c.pause(); err != nil {
			return nil, err
		}
	}
	a.Label, a.To = api.Unavailable, q.From.Stamp()
	return a, nil
}}
