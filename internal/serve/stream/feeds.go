package stream

import (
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
	"example.com/levee/internal/serve/problems"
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

// Feeds has one feed for each standing query that anyone is reading. Readers
// of the same query share its probes, its answers and the text of its events.
type Feeds struct {
	Options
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
	// vital counts the feeds that are.
	vital  int
	places seats
}

// feedName says which readers share a feed. Those on duty have their own, whose rounds go first.
type feedName struct {
	query string
	duty  bool
	// relayed is set if its readers are other servers' relays, and essential if those are of vital feeds.
	relayed, essential bool
}

// New returns feeds of which none runs yet.
func New(o Options) *Feeds {
	limits := o.Limits
	limits.Seats, limits.Bytes = mostFeeds, feedBytes
	fs := &Feeds{Options: o, gate: admit.New(limits), byQuery: map[feedName]*feed{}, bySubregion: map[int][]*feed{},
		places: seats{limit: o.MostStreams, byClient: map[admit.Client]int{}, offDuty: map[string]int{}}}
	fs.borrowed = borrowedSheets{owned: o.Owned, feeds: map[sheet.Sheet]int{}}
	limits.Bytes = resentBytes
	fs.resent = admit.New(limits)
	o.Ledger.Listen(func(news []query.News) { fs.hear(o.Now(), news) })
	return fs
}

// Join adds a reader to the query's feed, which it starts if there is none.
func (fs *Feeds) Join(who admit.Client, q api.StreamQuery) (*Reader, error) {
	return fs.join(who, q, feedName{duty: who.Duty})
}

// JoinRelay is Join for another server's relay, which needs only the news and the labels' ids.
func (fs *Feeds) JoinRelay(who admit.Client, q api.StreamQuery) (*Reader, error) {
	return fs.join(who, q, feedName{duty: who.Duty, relayed: true, essential: who.Essential})
}

func (fs *Feeds) join(who admit.Client, q api.StreamQuery, name feedName) (*Reader, error) {
	resolved, err := fs.Resolve(q.Query)
	if err != nil {
		return nil, err
	}
	if fs.costsTooMuch(resolved) {
		return nil, problems.New(http.StatusBadRequest, "a stream's query is asked twice a second, and this one is too large for that: ask for a shorter window or fewer subregions")
	}
	place, err := fs.newPlace(q)
	if err != nil {
		return nil, err
	}
	q.Subregions = resolved.Subregions
	name.query = q.Values().Encode()

	fs.mu.Lock()
	defer fs.mu.Unlock()
	if err := fs.places.take(who); err != nil {
		return nil, err
	}
	f := fs.byQuery[name]
	if f == nil {
		if f, err = fs.start(who, name, q, resolved); err != nil {
			fs.places.free(who)
			return nil, err
		}
	}
	r := &Reader{feed: f, client: who, place: place, opening: make(chan *Opening, 1)}
	f.readers++
	f.joining = append(f.joining, r)
	f.wanted.raise()
	return r, nil
}

// costsTooMuch reports whether a round would be too much work for one of its shards. How many those are does not count.
func (fs *Feeds) costsTooMuch(q query.Query) bool {
	return slices.ContainsFunc(query.Split(fs.Plan, q.Subregions), func(share query.ShardSplit) bool {
		q.Subregions = share.Subregions
		return fs.Cost(&q) > mostRoundCost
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

func (fs *Feeds) count(f *feed, change int64) {
	if fs.running.Add(change); f.name.duty {
		fs.onDuty.Add(change)
	}
}

func (fs *Feeds) start(who admit.Client, name feedName, q api.StreamQuery, resolved query.Query) (*feed, error) {
	memory, err := fs.gate.Enter(who)
	if err != nil {
		return nil, err
	}
	f := newFeed(fs, name, q, resolved, who, memory)
	f.makeVitalIfDue()
	if err := fs.AdmitFeed(f.client()); err != nil {
		fs.forgetVital(f)
		memory.Leave()
		return nil, err
	}
	fs.byQuery[name] = f
	fs.count(f, 1)
	for _, s := range resolved.Subregions {
		fs.bySubregion[s] = append(fs.bySubregion[s], f)
	}
	go f.run()
	return f, nil
}

// end stops a feed, and lets nobody else join it. The caller holds the lock.
func (fs *Feeds) end(f *feed, why error) {
	if fs.byQuery[f.name] != f {
		return
	}
	delete(fs.byQuery, f.name)
	fs.count(f, -1)
	fs.forgetVital(f)
	for _, s := range f.resolved.Subregions {
		fs.bySubregion[s] = slices.DeleteFunc(fs.bySubregion[s], func(o *feed) bool { return o == f })
	}
	f.err = why
	close(f.ended)
}

// EndAll ends every stream.
func (fs *Feeds) EndAll(why error) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for _, f := range fs.byQuery {
		fs.end(f, why)
	}
}

// hear wakes the feeds that the ledger's news may concern. It runs under the
// control node's lock, so nothing that holds this lock may call the node.
func (fs *Feeds) hear(now roster.Time, news []query.News) {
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

// Streams counts the readers.
func (fs *Feeds) Streams() int {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.places.taken
}

// Queries counts the feeds.
func (fs *Feeds) Queries() int { return int(fs.running.Load()) }

// ownsAll reports whether the ascending subregions are all of the server's own shard.
func (fs *Feeds) ownsAll(subregions []int) bool {
	return fs.Owned.Contains(subregions[0]) && fs.Owned.Contains(subregions[len(subregions)-1])
}
