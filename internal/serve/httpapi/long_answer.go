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
// the client for their pieces, and a head of so many bytes. The pieces are read from some subregions, or from none. More helpers than its share of the cores would only fill the memory.
//
// The rest may take hours, so it is not done ahead of anybody's live queries, even for a client on duty. But it has begun, so no piece is refused for their sake.
// Its reader may pause, as one does that loads a database. The gate takes the memory back if others need it.
func (s *Server) beginPieces(c *call, head int64, subregions []int) (helpers int, err error) {
	c.client.Duty, c.client.Essential, c.readerGrace = false, true, longReaderGrace
	// The helpers do the rest. If the gate still expected work on duty of this call, it would keep half the cores from them.
	_ = c.permit.Expect(0) // it has been admitted already
	helpers = s.helpers()
	if len(subregions) > 0 && !s.ownsAll(subregions) { // a helper needs no core while it waits for another shard
		helpers = mostHelpers
	}
	helpers = max(1, helpers/int(s.sending.Load()))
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
	helpers, err := s.beginPieces(c, footprint(head), counting.Subregions)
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
	helpers, err := s.beginPieces(c, footprint(a), nil)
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

// pieceRead is what has been made of a piece's rows.
type pieceRead[T any] struct {
	slices []query.Slice
	// read has an entry for each of the first slices. The last of those may not have been read to its end.
	read []sliceRead
	made T
}

// sliceRead counts a slice's rows up to a time.
type sliceRead struct {
	reached roster.Time
	rows    int
}

// eachRows reads the rows on several cores. convert is called on those, and must not keep its rows. use gets the results in order.
func eachRows[T any](s *Server, c *call, helpers int, rows *query.Rows, convert func([]api.Reading) (T, error), use func(T) error) error {
	return inOrder(s, c, helpers, func() job[pieceRead[T]] {
		slices := rows.Next()
		if slices == nil {
			return nil
		}
		return func(helper *call) (pieceRead[T], error) { return readPiece(s, helper, slices, convert) }
	}, func(r pieceRead[T]) error {
		for i, read := range r.read {
			if err := r.slices[i].Count(read.rows, read.reached); err != nil {
				return err
			}
		}
		if err := s.checkAgain(c); err != nil {
			return err
		}
		left, reached := r.slices[len(r.read)-1:], r.read[len(r.read)-1].reached
		if err := use(r.made); err != nil || len(left) == 1 && reached == left[0].To {
			return err
		}
		return eachRows(s, c, helpers, rows.Rest(left, reached), convert, use)
	})
}

func readPiece[T any](s *Server, c *call, slices []query.Slice, convert func([]api.Reading) (T, error)) (r pieceRead[T], err error) {
	found, kept := pieceAnswers.Get().(*api.Answer), pieceAnswers.Get().(*api.Answer)
	defer pieceAnswers.Put(found)
	defer pieceAnswers.Put(kept)
	r.slices, kept.Readings = slices, kept.Readings[:0]
	add := func(rows []api.Reading, reached roster.Time) {
		rows = slices[len(r.read)].Keep(rows, reached)
		kept.Readings, r.read = append(kept.Readings, rows...), append(r.read, sliceRead{reached, len(rows)})
	}
	addEmpty := func() {
		for len(r.read) < len(slices) && slices[len(r.read)].Empty() {
			add(nil, slices[len(r.read)].To)
		}
	}
	addFound := func(rows []api.Reading, reached roster.Time) {
		if add(rows, reached); reached == slices[len(r.read)-1].To {
			addEmpty()
		}
	}
	addEmpty()
	switch wanted := query.PieceOf(slices); {
	case len(wanted.Subregions) == 0:
	case s.ownsAll(wanted.Subregions):
		err = s.ownRows(c, &wanted, found, addFound)
	default:
		j := s.joiner(c, 0)
		j.Patience = writePatience
		err = j.Rows(&wanted, found, addFound)
	}
	if err == nil {
		err = c.permit.Work(c.Context())
	}
	if err == nil {
		r.made, err = convert(kept.Readings)
	}
	return r, err
}

// pieceAnswers are kept apart from the others, whose clients would be charged for their room.
var pieceAnswers = sync.Pool{New: func() any { return new(api.Answer) }}

// answerRows is the question for the first rows of a piece.
func answerRows(s *Server, c *call, body []byte) (reply []byte, _ error) {
	var wanted query.Piece
	if err := codec.DecodeOwn(body, &wanted); err != nil {
		return nil, badRequest(err)
	}
	room := pieceAnswers.Get().(*api.Answer)
	defer pieceAnswers.Put(room)
	err := s.ownRows(c, &wanted, room, func(rows []api.Reading, reached roster.Time) { reply = join.AppendSlice(reply, rows, reached) })
	return reply, err
}

// ownRows is join.Joiner.Rows for this shard's subregions. It vouches for nothing, so it needs no probe.
func (s *Server) ownRows(c *call, wanted *query.Piece, room *api.Answer, use func(rows []api.Reading, reached roster.Time)) error {
	if err := cmp.Or(s.checkShare(&wanted.Query, false), c.permit.Work(c.Context())); err != nil {
		return err
	}
	for i, left := 0, 2*s.pieceRows; i < len(wanted.Windows) && left > 0; i++ {
		q := wanted.Slice(i)
		rows, reached := s.Node.AppendRows(room.Readings[:0], q, left)
		room.Readings, left = rows, left-len(rows)
		if use(rows, reached); reached < q.To {
			break
		}
	}
	return nil
}
