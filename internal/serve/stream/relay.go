package stream

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/ledger/resume"
	"example.com/levee/internal/serve/problems"
)

const (
	// The pause before a stream at another shard is begun again grows by relayPause with each failure in a row. It is the longest after an overload.
	relayPause, longestRelayPause = 100 * time.Millisecond, 2 * time.Second
	// reviewSourceEvery is how often a relay asks whether another replica would be better.
	reviewSourceEvery = 250 * time.Millisecond
	// relayAskEvery is how often such a stream has a round. Its labels only move its id on, so they need not be as frequent as a reader's.
	relayAskEvery = 4 * query.AskEvery
	// relayWait is how long the first round for a reader who resumes may wait for those streams. It then has all that it missed before its first label.
	relayWait = 250 * time.Millisecond
	// relayedEdge is how much of the start of its window the first answer of such a stream has rows for.
	relayedEdge = 15 * time.Second
)

// LeftToRounds returns where rows are left out of the first answer of a stream at another shard, or nil. They would be most of a
// flood's, and the next round has them. The feed needs only the fresh ones, those that the window is about to pass, and
// those of an unavailable part, which another replica may lack.
func LeftToRounds(a *api.Answer) *api.Missed {
	left := &api.Missed{From: a.From + api.Time(relayedEdge.Milliseconds()), To: a.Watermark}
	for _, p := range a.Subregions {
		if p.Label != api.Unavailable {
			left.Subregions = append(left.Subregions, p.Subregion)
		}
	}
	if left.From >= left.To || left.Subregions == nil {
		return nil
	}
	return left
}

var errNotRelayed = errors.New("the shard's stream has yet to begin")

// relayedNews is what another shard's stream has brought.
type relayedNews struct {
	shard int
	api.Entries
	late query.Late
	// leftOut is where a first answer has left the rows to the rounds, or nil.
	leftOut *api.Missed
	// position is that of a label, or nil.
	position *resume.Position
	// untold says that the shard cannot tell what has been missed, since any reader began.
	untold bool
}

// followOtherShards returns the news of the subregions that this process does not own, and from
// how many shards it comes. It is only news: each round asks those shards for itself.
func (f *feed) followOtherShards(ctx context.Context) (_ <-chan relayedNews, shards int) {
	s, relayed := f.feeds, make(chan relayedNews)
	for _, share := range query.Split(s.Plan, f.resolved.Subregions) {
		if share.Shard != s.Shard {
			shards++
			go f.newRelay(share, relayed).run(ctx)
		}
	}
	return relayed, shards
}

// relay brings one shard's readings and pending entries to a feed, from its first window on.
type relay struct {
	feed  *feed
	shard int
	query api.StreamQuery
	out   chan<- relayedNews
	// origin is where the feed's readers may be owed readings from, and lastID is that of the latest label.
	origin api.Time
	lastID string
	// present has had a label, and next has yet to. Either may be nil.
	present, next *connection
	// failed is the source of the last connection to fail, and failures counts those in a row that had no label.
	failed, failures int
	// outdone says that another replica was better than the present one at the last look.
	outdone bool
}

func (f *feed) newRelay(share query.ShardSplit, out chan<- relayedNews) *relay {
	s := f.feeds
	r := &relay{feed: f, shard: share.Shard, query: api.StreamQuery{Query: f.query.Query}, out: out, failed: -1}
	r.query.Subregions = share.Subregions
	// A reader who has resumed is also owed what comes in time, but too late for a short window.
	r.origin = max(f.resolved.From.Add(-s.Plan.Lag).Stamp(), s.Plan.Start.Stamp()-1)
	r.lastID = resume.ID{Reader: resume.Reader{Stream: s.StreamOf(r.query.Query), Origin: r.origin, Floor: f.resolved.From.Stamp(), New: true}}.String()
	return r
}

// connection is one stream of a relay's, at one replica.
type connection struct {
	source int
	hangUp context.CancelFunc
}

// arrival is an event of a connection, or why that has ended.
type arrival struct {
	from  *connection
	event api.Event
	err   error
}

// run goes on across breaks, until ctx ends.
//
// An overloaded replica may take many seconds to begin a stream. So the relay goes on reading its present connection until the
// next has had a label. Meanwhile both bring news, which the feed passes on once.
func (r *relay) run(ctx context.Context) {
	arrivals, review := make(chan arrival), time.NewTimer(0)
	defer review.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-review.C:
			if r.callsForNext() {
				r.next = r.connect(ctx, arrivals)
			}
			review.Reset(reviewSourceEvery)
		case a := <-arrivals:
			switch {
			case a.from != r.present && a.from != r.next: // it has been hung up on
			case a.err != nil:
				r.lose(a)
				review.Reset(r.pauseAfter(a.err))
			default:
				r.take(ctx, a)
			}
		}
	}
}

// callsForNext reports whether another connection should be begun: there is none, or at two looks in a row another replica has been better.
func (r *relay) callsForNext() bool {
	switch {
	case r.next != nil:
		return false
	case r.present == nil:
		return true
	}
	outdoneBefore := r.outdone
	r.outdone = r.feed.feeds.Sources.HasBetterSource(r.shard, r.present.source)
	return r.outdone && outdoneBefore
}

// connect begins a stream at the best replica but the present one, or else but the last that failed.
func (r *relay) connect(ctx context.Context, arrivals chan<- arrival) *connection {
	s, avoid := r.feed.feeds, r.failed
	if r.present != nil {
		avoid = r.present.source
	}
	connected, hangUp := context.WithCancel(ctx)
	c := &connection{source: s.Sources.Source(r.shard, avoid), hangUp: hangUp}
	events := s.Follow(connected, r.feed.client(), c.source, r.query, r.lastID)
	go func() {
		for e, err := range events {
			select {
			case arrivals <- arrival{c, e, err}:
			case <-connected.Done():
				return
			}
		}
	}()
	return c
}

func (r *relay) lose(a arrival) {
	r.feed.feeds.Log.Debug("a relay's stream has ended", "at", a.from.source, "error", a.err)
	a.from.hangUp()
	r.failed = a.from.source
	if a.from == r.next {
		r.next = nil
		r.failures++
	} else {
		r.present = nil
	}
}

// pauseAfter returns how long to wait before the next connection. It is spread, so that relays do not all come back at once.
func (r *relay) pauseAfter(why error) time.Duration {
	pause := min(relayPause*time.Duration(1+r.failures), longestRelayPause)
	if problems.OverloadIn(why) != nil {
		pause = longestRelayPause
	}
	return pause/2 + rand.N(pause)
}

// take passes an event on. With its first label the next connection becomes the present one.
func (r *relay) take(ctx context.Context, a arrival) {
	if a.from == r.next && a.event.Label != nil {
		if r.present != nil {
			r.present.hangUp()
		}
		r.present, r.next, r.failures, r.outdone = r.next, nil, 0, false
	}
	select {
	case r.out <- r.newsOf(a.event):
	case <-ctx.Done():
	}
}

func (r *relay) newsOf(e api.Event) relayedNews {
	news := relayedNews{shard: r.shard}
	switch {
	case e.Answer != nil:
		news.Pending, news.Readings = append(e.Answer.Pending, api.BandsOf(e.Answer.Gaps)...), e.Answer.Readings
		news.leftOut = LeftToRounds(e.Answer)
	case e.Change != nil:
		news.Pending, news.Readings = append(e.Change.Pending, api.BandsOf(e.Change.Gaps)...), e.Change.Readings
		news.late.Entries = *cmp.Or(e.Change.Late, new(api.Entries))
		news.late.Gaps = nil // the rounds have listed those
	default:
		r.lastID, news.late.Missed = e.Label.ID, e.Label.Missed
		news.untold = e.Label.Missed != nil && e.Label.Missed.From <= r.origin
		if id, err := resume.Parse(r.lastID); err == nil && !e.Label.Resuming {
			news.position = &id.Position
		}
	}
	return news
}

// newsIn returns as much of a change as a relay reads, or nil if that is nothing. In a flood as many rows leave as come.
func newsIn(c *api.Change) *api.Change {
	if c == nil {
		return nil
	}
	news := &api.Change{Entries: api.Entries{Readings: c.Readings, Pending: c.Pending, Gaps: banded(c.Gaps)}, Late: c.Late}
	if news.Len() == 0 && news.Late == nil {
		return nil
	}
	return news
}

// banded returns a copy of the gaps that have a band.
func banded(gaps []api.Gap) []api.Gap {
	return slices.DeleteFunc(slices.Clone(gaps), func(g api.Gap) bool { return g.Band == nil })
}

// hearRelayed passes another shard's news on.
func (f *feed) hearRelayed(news relayedNews) error {
	if news.position != nil {
		f.relayed[news.shard] = *news.position
	}
	f.untold = f.untold || news.untold
	if news.leftOut != nil {
		f.events.Expect(news.leftOut)
	}
	return f.postNews(news.late, news.Entries)
}

// sources returns how far the feed has been told its news, given a level from before it last read the ledger's.
func (f *feed) sources(own resume.Level) resume.Sources {
	return resume.Sources{Own: own, Relayed: maps.Clone(f.relayed)}
}
