package httpapi

import (
	"cmp"
	"net/http"
	"strconv"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/gateway/join"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/buffers"
	"example.com/levee/internal/serve/export"
)

// An answer with too many rows to keep is made twice. The first time gives its head: the label,
// the gaps, and how many rows each part has. Then those rows are read again, and sent as they come.

const (
	// longFrom is the most readings and gaps of an answer that is made at once. Rows on a list count for less, so ten minutes of a flooded shard fit.
	longFrom = 200_000
	// A piece has about pieceRows rows, and up to about twice as many, whose text fits in pieceText bytes.
	pieceRows, pieceText = 8_000, 2 << 20
	// longReaderGrace is the readerGrace of an answer in pieces.
	longReaderGrace = 10 * time.Minute
)

// piece is the text of some rows.
type piece struct {
	rows int
	buf  *[]byte
	text []byte
}

// beginPieces returns how many helpers a call may have once it is counted in s.sending. It charges
// the client for their pieces, and a head of so many bytes. More helpers than its share of the cores would only fill the memory.
//
// The rest may take hours, so it is not done ahead of anybody's live queries, even for a client on duty. But it has begun, so no piece is refused for their sake.
// Its reader may pause, as one does that loads a database. The gate takes the memory back if others need it.
func (s *Server) beginPieces(c *call, head int64) (helpers int, err error) {
	c.client.Duty, c.client.Essential, c.readerGrace = false, true, longReaderGrace
	// The helpers do the rest. If the gate still expected work on duty of this call, it would keep half the cores from them.
	_ = c.permit.Expect(0) // it has been admitted already
	helpers = max(1, s.helpers()/int(s.sending.Load()))
	return helpers, c.permit.HoldAnswer(head + int64(ahead*helpers+1)*pieceText)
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
	rows, count := query.NewRows(s.Plan, counting, head, s.pieceRows)
	s.sending.Add(1)
	defer s.sending.Add(-1)
	helpers, err := s.beginPieces(c, footprint(head))
	if err := cmp.Or(err, checkWindow()); err != nil {
		return err
	}
	query.Conclude(s.Plan, q.Query, head)
	c.header().Set(api.ReadingsHeader, strconv.Itoa(count))
	c.gzip.expectAnswer(format, head, count)
	if c.begin(s.announce(c, &q, head), export.ContentTypes[format]); c.Method == http.MethodHead {
		return nil
	}
	out, err := export.BeginLocated(format, head, c.onMap, c.send)
	if err != nil {
		return err
	}
	if err := eachRows(s, c, helpers, rows, textOf(out), writeTo(out)); err != nil {
		return c.cutOff(out, err)
	}
	return c.cutOff(out, out.End())
}

// writeOnCores is writeAnswer for an answer of long work, whose rows are many.
func (s *Server) writeOnCores(c *call, status int, format string, a *api.Answer) error {
	s.sending.Add(1)
	defer s.sending.Add(-1)
	helpers, err := s.beginPieces(c, footprint(a))
	if err != nil {
		return err
	}
	c.gzip.expectAnswer(format, a, len(a.Readings))
	c.begin(status, export.ContentTypes[format])
	out, err := export.BeginLocated(format, a, c.onMap, c.send)
	if err != nil {
		return err
	}
	left := a.Readings
	err = inOrder(s, c, helpers, func() job[piece] {
		rows := left[:min(len(left), pieceRows/2)]
		if left = left[len(rows):]; len(rows) == 0 {
			return nil
		}
		return func(helper *call) (piece, error) {
			if err := helper.permit.Work(helper.Context()); err != nil {
				return piece{}, err
			}
			return textOf(out)(rows)
		}
	}, writeTo(out))
	if err != nil {
		return c.cutOff(out, err)
	}
	return c.cutOff(out, out.End())
}

// cutOff ends an answer that has failed, if it has, with words at which parsers fail. Those go even to a token that has been revoked.
func (c *call) cutOff(out *export.Long, why error) error {
	if why != nil {
		out.CutOffTo(why, c.sendUnchecked)
	}
	return why
}

// textOf returns the function that makes a piece of some rows, and writeTo the one that sends it.
func textOf(out *export.Long) func([]api.Reading) (piece, error) {
	return func(rows []api.Reading) (p piece, err error) {
		p = piece{rows: len(rows), buf: buffers.Take(pieceText)}
		p.text, err = out.AppendRows(*p.buf, rows)
		return p, err
	}
}

func writeTo(out *export.Long) func(piece) error {
	return func(p piece) error {
		defer buffers.Return(p.buf)
		return out.Write(p.text, p.rows)
	}
}

// sliceRead is what has been made of a slice's rows up to a time.
type sliceRead[T any] struct {
	query.Slice
	reached roster.Time
	rows    int
	made    T
}

// eachRows reads the rows on several cores. convert is called on those, and must not keep its rows. use gets the results in order.
func eachRows[T any](s *Server, c *call, helpers int, rows *query.Rows, convert func([]api.Reading) (T, error), use func(T) error) error {
	return inOrder(s, c, helpers, func() job[sliceRead[T]] {
		slice, more := rows.Next()
		if !more {
			return nil
		}
		return func(helper *call) (sliceRead[T], error) { return readSlice(s, helper, slice, convert) }
	}, func(r sliceRead[T]) error {
		if err := r.Count(r.rows, r.reached); err != nil {
			return err
		}
		if err := s.checkAgain(c); err != nil {
			return err
		}
		if err := use(r.made); err != nil || r.reached == r.To {
			return err
		}
		return eachRows(s, c, helpers, rows.Rest(r.Slice, r.reached), convert, use)
	})
}

func readSlice[T any](s *Server, c *call, slice query.Slice, convert func([]api.Reading) (T, error)) (r sliceRead[T], err error) {
	found := slice.EmptyAnswerIn(pieceAnswers.Get().(*api.Answer))
	defer pieceAnswers.Put(found)
	switch {
	case slice.Empty():
		found.Watermark = found.To
	case s.ownsAll(slice.Subregions):
		err = s.ownRows(c, slice.Query, found)
	default:
		j := s.joiner(c, 0)
		j.Patience = writePatience
		err = j.Rows(slice.Query, found)
	}
	if err == nil {
		err = c.permit.Work(c.Context())
	}
	if err != nil {
		return r, err
	}
	r = sliceRead[T]{Slice: slice, reached: query.Instant(found.Watermark)}
	rows := slice.Keep(found.Readings, r.reached)
	r.made, err = convert(rows)
	r.rows = len(rows)
	return r, err
}

// pieceAnswers are kept apart from the others, whose clients would be charged for their room.
var pieceAnswers = sync.Pool{New: func() any { return new(api.Answer) }}

// answerRows is the question for the first rows of one subregion.
func answerRows(s *Server, c *call, body []byte) ([]byte, error) {
	var q query.Query
	if err := codec.DecodeOwn(body, &q); err != nil {
		return nil, badRequest(err)
	}
	a := pieceAnswers.Get().(*api.Answer)
	defer pieceAnswers.Put(a)
	if err := s.ownRows(c, q, a); err != nil {
		return nil, err
	}
	return join.AppendPacked(nil, a, nil), nil
}

// ownRows is join.Joiner.Rows for one of this shard's subregions. It vouches for nothing, so it needs no probe.
func (s *Server) ownRows(c *call, q query.Query, a *api.Answer) error {
	if err := cmp.Or(s.checkShare(&q, false), c.permit.Work(c.Context())); err != nil {
		return err
	}
	rows, reached := s.Node.AppendRows(q.EmptyAnswerIn(a).Readings, q, 2*s.pieceRows)
	a.Label, a.Readings, a.Watermark = api.Unavailable, rows, reached.Stamp()
	return nil
}
