package httpapi

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/ledger/sheet"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/admit"
)

const (
	// mostFeeds bounds the different queries. One client may ask half of them.
	mostFeeds = 8192
	// mostRoundCost keeps one feed to about a fifth of a core at each of its shards.
	mostRoundCost = 100 * time.Millisecond
	// A feed that has sent news gathers more for spacingPerFeed for each feed of its rank or above, within these bounds.
	// A flood has hundreds of batches a second, and to write each by itself would cost several times as much as its rows.
	leastSpacing, mostSpacing = 25 * time.Millisecond, 200 * time.Millisecond
	spacingPerFeed            = 100 * time.Microsecond
)

// feeds has one feed for each standing query that anyone is reading. Readers
// of the same query share its probes, its answers and the text of its events.
type feeds struct {
	server *Server
	// gate shares out the feeds' memory, and resent that for what readers missed in a break.
	gate, resent *admit.Gate
	borrowed     borrowedSheets
	// trips is of the round trips to storage.
	trips recentLeast
	// running counts the feeds, and onDuty those of them that are on duty.
	running, onDuty atomic.Int64

	mu      sync.Mutex
	byQuery map[feedName]*feed
	// bySubregion lists the feeds that ask about each.
	bySubregion map[int][]*feed
	places      streamSeats
	closed      bool
}

// feedName says which readers share a feed. Those on duty have their own, whose rounds go first.
type feedName struct {
	query string
	duty  bool
}

func newFeeds(s *Server, mostStreams int) *feeds {
	limits := s.Limits
	limits.Seats, limits.Bytes = mostFeeds, feedBytes
	fs := &feeds{server: s, gate: admit.New(limits), byQuery: map[feedName]*feed{}, bySubregion: map[int][]*feed{},
		places: streamSeats{limit: mostStreams, byClient: map[admit.Client]int{}, offDuty: map[string]int{}}}
	fs.borrowed = borrowedSheets{owned: s.owned(), feeds: map[sheet.Sheet]int{}}
	limits.Bytes = resentBytes
	fs.resent = admit.New(limits)
	s.own.Listen(func(news []query.News) { fs.hear(s.Now(), news) })
	return fs
}

// join adds a reader to the query's feed, which it starts if there is none.
func (fs *feeds) join(c *call, q api.StreamQuery) (*reader, error) {
	resolved, err := fs.server.resolve(q.Query)
	if err != nil {
		return nil, err
	}
	if fs.costsTooMuch(resolved) {
		return nil, problem(http.StatusBadRequest, "a stream's query is asked twice a second, and this one is too large for that: ask for a shorter window or fewer subregions")
	}
	place, err := fs.server.newPlace(q)
	if err != nil {
		return nil, err
	}
	q.Subregions = resolved.Subregions
	name := feedName{q.Values().Encode(), c.duty}

	fs.mu.Lock()
	defer fs.mu.Unlock()
	if err := fs.places.take(c.client); err != nil {
		return nil, err
	}
	f := fs.byQuery[name]
	if f == nil {
		if f, err = fs.start(c, name, q, resolved); err != nil {
			fs.places.free(c.client)
			return nil, err
		}
	}
	r := &reader{feed: f, client: c.client, place: place, opening: make(chan *opening, 1)}
	f.readers++
	f.joining = append(f.joining, r)
	f.wanted.raise()
	return r, nil
}

// costsTooMuch reports whether a round would be too much work for one of its shards. How many those are does not count.
func (fs *feeds) costsTooMuch(q query.Query) bool {
	return slices.ContainsFunc(query.Split(fs.server.Plan, q.Subregions), func(share query.ShardSplit) bool {
		q.Subregions = share.Subregions
		return fs.server.costOf(&q) > mostRoundCost
	})
}

// newsSpacing returns how long a feed that has just sent news waits before it sends more.
func (f *feed) newsSpacing() time.Duration {
	others := f.feeds.running.Load()
	if f.name.duty {
		others = f.feeds.onDuty.Load()
	}
	return min(mostSpacing, max(leastSpacing, spacingPerFeed*time.Duration(others)))
}

func (fs *feeds) count(f *feed, change int64) {
	if fs.running.Add(change); f.name.duty {
		fs.onDuty.Add(change)
	}
}

func (fs *feeds) start(c *call, name feedName, q api.StreamQuery, resolved query.Query) (*feed, error) {
	if fs.closed {
		return nil, errShuttingDown
	}
	if err := fs.server.shedder.AdmitStream(c.client); err != nil {
		return nil, err
	}
	memory, err := fs.gate.Enter(c.client)
	if err != nil {
		return nil, err
	}
	f := newFeed(fs, name, q, resolved, c.detached(), memory)
	fs.byQuery[name] = f
	fs.count(f, 1)
	for _, s := range resolved.Subregions {
		fs.bySubregion[s] = append(fs.bySubregion[s], f)
	}
	go f.run()
	return f, nil
}

var errShuttingDown = problem(http.StatusServiceUnavailable, "this control process is shutting down: ask another")

// leave gives up a reader's place. A feed ends with its last reader.
func (r *reader) leave() {
	f, fs := r.feed, r.feed.feeds
	fs.mu.Lock()
	defer fs.mu.Unlock()
	f.readers--
	fs.places.free(r.client)
	if f.readers == 0 {
		fs.end(f, context.Canceled)
	}
}

// end stops a feed, and lets nobody else join it. The caller holds the lock.
func (fs *feeds) end(f *feed, why error) {
	if fs.byQuery[f.name] != f {
		return
	}
	delete(fs.byQuery, f.name)
	fs.count(f, -1)
	for _, s := range f.resolved.Subregions {
		fs.bySubregion[s] = slices.DeleteFunc(fs.bySubregion[s], func(o *feed) bool { return o == f })
	}
	f.err = why
	close(f.ended)
}

// close ends every stream.
func (fs *feeds) close() {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.closed = true
	for _, f := range fs.byQuery {
		fs.end(f, errShuttingDown)
	}
}

// hear wakes the feeds that the ledger's news may concern. It runs under the
// control node's lock, so nothing that holds this lock may call the node.
func (fs *feeds) hear(now roster.Time, news []query.News) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for len(news) > 0 {
		s, n := news[0].Subregion, 1
		for n < len(news) && news[n].Subregion == s {
			n++
		}
		for _, f := range fs.bySubregion[s] {
			f.hear(now, news[:n])
		}
		news = news[n:]
	}
}

func (fs *feeds) streams() int {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.places.taken
}

func (fs *feeds) queries() int { return int(fs.running.Load()) }
