package httpapi

import (
	"cmp"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/serve/admit"
	"example.com/levee/internal/serve/export"
)

const (
	// A new reader has caught up once its next event is no older than caughtUp. It has longestOpening
	// for that and the first answer, which bounds the events that it keeps in memory meanwhile.
	caughtUp       = time.Second
	longestOpening = 2 * api.FirstAnswerPatience
	// openingRowCost is about what it takes to write a row of a first answer, and openingRows are written at once.
	openingRowCost = 100 * time.Nanosecond
	openingRows    = 1024
)

// opening is a whole answer and its label, from which the feed's events go on. Readers who join together share one.
type opening struct {
	answer *query.Snapshot
	label  *feedChunk
	// stale is when it is too old to begin with.
	stale time.Time
	// The answer has what was taken after from. Nothing was taken until after started.
	from, started api.Time
	// unanswered are the shards that it lacks.
	unanswered []int

	mu sync.Mutex
	// missed has what its readers are owed, by their ids.
	missed map[string][]owed
}

// open gives their first answer to the readers who waited for a round that has just been confirmed.
func (f *feed) open(confirmed query.Round, label feedLabel, stale time.Time) {
	if len(f.waiting) == 0 || f.waiting[0].first > confirmed {
		return
	}
	f.events.Joined()
	o := f.newOpening(label, stale)
	for ; len(f.waiting) > 0 && f.waiting[0].first <= confirmed; f.waiting = f.waiting[1:] {
		for _, r := range f.waiting[0].readers {
			r.opening <- o
		}
	}
}

func (f *feed) newOpening(label feedLabel, stale time.Time) *opening {
	answer := f.events.Snapshot()
	a := answer.Head
	// The answer bears its label, so that follows it however long the answer has taken.
	label.stale = time.Time{}
	o := &opening{answer: answer, stale: stale, from: max(a.From, a.Started-1), started: a.Started - 1, missed: map[string][]owed{},
		label: &feedChunk{label: &label, made: f.posted, next: f.feedChunks.tail}}
	o.label.ready.Store(true)
	for _, p := range a.Subregions {
		if shard := f.feeds.server.Plan.ShardOf(p.Subregion); query.Unanswered(p) && !slices.Contains(o.unanswered, shard) {
			o.unanswered = append(o.unanswered, shard)
		}
	}
	return o
}

// begin sends the headers and the first answer and, if that was slow, the events that
// queued behind it. It returns no outlet if the stream ends there.
func (r *reader) begin(c *call, allowed func() bool) (outlet, *feedChunk, error) {
	c.permit.Vacate() // a crowd would otherwise leave no seat for the round that it waits for
	var o *opening
	select {
	case o = <-r.opening:
	case <-r.feed.ended:
		return nil, nil, r.feed.err
	case <-c.Context().Done():
		return nil, nil, c.Context().Err()
	}
	if err := o.admit(c); err != nil {
		return nil, nil, err
	}
	if c.Method == http.MethodHead {
		c.begin(http.StatusOK, api.StreamContentType)
		return nil, nil, nil
	}
	markRoundTrip(c, r.feed.feeds.server.distance())
	conn, err := c.openOutlet()
	if err != nil {
		return nil, nil, err
	}
	r.place.open(r.feed, o)
	next, latest := o.label, time.Now().Add(longestOpening)
	if err = o.writeAnswer(c, conn, latest); err == nil {
		err = c.whileRead(conn.SetWriteDeadline, latest, func() (err error) {
			next, err = r.catchUp(c, conn, o.label, allowed)
			return err
		})
	}
	if err != nil {
		next = nil // the reader has gone, and there is nobody to tell
	}
	return conn, next, nil
}

// admit returns once a reader has the memory and a core to be sent the answer, unless that is stale by then.
func (o *opening) admit(c *call) error {
	cost := queryCost + openingRowCost*time.Duration(o.answer.MostRows())
	if err := cmp.Or(c.mayGet(), c.permit.Expect(min(cost, longCost))); err != nil {
		return err
	}
	if err := c.permit.Work(c.Context()); err != nil {
		return err
	}
	if time.Now().After(o.stale) {
		return admit.ErrBusy
	}
	return hold(c, footprint(o.answer.Head))
}

// writeAnswer encodes the answer a piece at a time, so however many rows it has, they take no memory.
func (o *opening) writeAnswer(c *call, conn outlet, latest time.Time) error {
	buf := takeBuffer(2 * export.Piece)
	defer returnBuffer(buf)
	text := append(*buf, "event: "+api.AnswerEvent+"\ndata: "...)
	send := func() error {
		if time.Now().After(latest) {
			return os.ErrDeadlineExceeded
		}
		return c.whileRead(conn.SetWriteDeadline, latest, func() error {
			_, err := conn.Write(text)
			text = text[:0]
			return err
		})
	}
	answer, err := export.BeginLong("json", o.answer.Head, func(piece []byte) error {
		if text = append(text, piece...); len(text) < export.Piece {
			return nil
		}
		if err := send(); err != nil {
			return err
		}
		return c.permit.Work(c.Context())
	})
	if err != nil {
		return err
	}
	rows := make([]api.Reading, 0, min(openingRows, o.answer.MostRows()))
	var leftOut *api.Missed
	if c.URL.Path == shardStreamPath {
		leftOut = leftToRounds(o.answer.Head)
	}
	for r := range o.answer.Rows() {
		if leftOut.Covers(r) {
			continue
		}
		if rows = append(rows, r); len(rows) == openingRows {
			if err := answer.WriteRows(rows); err != nil {
				return err
			}
			rows = rows[:0]
		}
	}
	if err := cmp.Or(answer.WriteRows(rows), answer.End()); err != nil {
		return err
	}
	text = append(text, '\n')
	return send()
}

// catchUp sends what a reader missed in its break, its first label, and the events that have queued. It returns the next chunk.
func (r *reader) catchUp(c *call, conn outlet, first *feedChunk, allowed func() bool) (next *feedChunk, err error) {
	if len(r.place.owed) > 0 {
		_ = c.permit.Hold(0) // it fails only if the next write will
		r.place.await()
		if err := c.mayGet(); err != nil {
			return nil, err
		}
		err = r.place.writeOwed(conn, func(written int) bool { return written < bytesBeforeLabel })
	}
	for next = first; err == nil && (next == first || next.isReady() && time.Since(next.made) > caughtUp && allowed()); {
		next, err = writeReady(conn, next, &r.place)
	}
	return next, err
}
