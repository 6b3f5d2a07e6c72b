package stream

import (
	"cmp"
	"os"
	"slices"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/serve/admit"
	"example.com/levee/internal/serve/buffers"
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

// Opening is a whole answer and its label, from which the feed's events go on. Readers who join together share one.
type Opening struct {
	answer *query.Snapshot
	// headBytes is the memory of the answer, but for its rows.
	headBytes int64
	label     *chunk
	// leftOut is where its rows are not sent, or nil.
	leftOut *api.Missed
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

func (f *feed) newOpening(label feedLabel, stale time.Time) *Opening {
	answer := f.events.Snapshot()
	a := answer.Head
	// The answer bears its label, so that follows it however long the answer has taken.
	label.stale = time.Time{}
	o := &Opening{answer: answer, headBytes: f.feeds.Footprint(a), stale: stale, from: max(a.From, a.Started-1), started: a.Started - 1, missed: map[string][]owed{},
		label: &chunk{label: &label, made: f.posted, next: f.chunks.tail}}
	o.label.ready.Store(true)
	if f.name.relayed {
		o.leftOut, a.Gaps = LeftToRounds(a), banded(a.Gaps)
	}
	for _, p := range a.Subregions {
		if shard := f.feeds.Plan.ShardOf(p.Subregion); query.Unanswered(p) && !slices.Contains(o.unanswered, shard) {
			o.unanswered = append(o.unanswered, shard)
		}
	}
	return o
}

// Await returns the reader's first answer, once that has come and the call may be sent it.
func (r *Reader) Await(c Call) (*Opening, error) {
	c.Permit.Vacate() // a crowd would otherwise leave no seat for the round that it waits for
	select {
	case o := <-r.opening:
		if r.takeRoom() {
			c.Permit.Exempt()
		}
		return o, o.admit(c)
	case <-r.feed.ended:
		return nil, r.feed.err
	case <-c.Context.Done():
		return nil, c.Context.Err()
	}
}

// Begin sends the first answer and, if that was slow, the events that queued behind it. Deliver sends the rest.
func (r *Reader) Begin(c Call, o *Opening, conn Outlet, allowed func() bool) {
	defer r.leaveRoom()
	r.place.open(r.feed, o)
	latest := time.Now().Add(longestOpening)
	err := o.writeAnswer(c, conn, latest)
	if err == nil {
		err = c.WhileRead(conn.SetWriteDeadline, latest, func() (err error) {
			r.next, err = r.catchUp(c, conn, o.label, allowed)
			return err
		})
	}
	if err != nil {
		r.next = nil // the reader has gone, and there is nobody to tell
	}
}

// admit returns once a reader has the memory and a core to be sent the answer, unless that is stale by then.
func (o *Opening) admit(c Call) error {
	if err := c.MayGet(); err != nil {
		return err
	}
	if err := c.Admit(openingRowCost * time.Duration(o.answer.MostRows())); err != nil {
		return err
	}
	if time.Now().After(o.stale) {
		return admit.ErrBusy
	}
	return c.Hold(o.headBytes)
}

// writeAnswer encodes the answer a piece at a time, so however many rows it has, they take no memory.
func (o *Opening) writeAnswer(c Call, conn Outlet, latest time.Time) error {
	buf := buffers.Take(2 * export.Piece)
	defer buffers.Return(buf)
	text := append(*buf, "event: "+api.AnswerEvent+"\ndata: "...)
	send := func() error {
		if time.Now().After(latest) {
			return os.ErrDeadlineExceeded
		}
		return c.WhileRead(conn.SetWriteDeadline, latest, func() error {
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
		return c.Permit.Work(c.Context)
	})
	if err != nil {
		return err
	}
	rows := make([]api.Reading, 0, min(openingRows, o.answer.MostRows()))
	for r := range o.answer.Rows() {
		if o.leftOut.Covers(r) {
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
func (r *Reader) catchUp(c Call, conn Outlet, first *chunk, allowed func() bool) (next *chunk, err error) {
	if len(r.place.owed) > 0 {
		_ = c.Permit.Hold(0) // it fails only if the next write will
		r.place.await()
		if err := c.MayGet(); err != nil {
			return nil, err
		}
		err = r.place.writeOwed(conn, func(written int) bool { return written < bytesBeforeLabel })
	}
	for next = first; err == nil && (next == first || next.isReady() && time.Since(next.made) > caughtUp && allowed()); {
		next, err = writeReady(conn, next, &r.place)
	}
	return next, err
}
