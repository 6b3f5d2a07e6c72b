package stream

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/ledger/resume"
)

const (
	// relayPause passes before a stream at another shard is begun again.
	relayPause = 500 * time.Millisecond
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
			go f.relay(ctx, share, relayed)
		}
	}
	return relayed, shards
}

// relay passes on a shard's readings and pending entries from the feed's first window on, across breaks, until ctx ends.
func (f *feed) relay(ctx context.Context, share query.ShardSplit, relayed chan<- relayedNews) {
	s, q := f.feeds, api.StreamQuery{Query: f.query.Query}
	q.Subregions = share.Subregions
	// A reader who has resumed is also owed what comes in time, but too late for a short window.
	origin := max(f.resolved.From.Add(-s.Plan.Lag).Stamp(), s.Plan.Start.Stamp()-1)
	last := resume.ID{Reader: resume.Reader{Stream: s.StreamOf(q.Query), Origin: origin, Floor: f.resolved.From.Stamp(), New: true}}.String()
	for ctx.Err() == nil {
		for e, err := range s.Follow(ctx, f.creator, share.Shard, q, last) {
			if err != nil {
				break
			}
			news := relayedNews{shard: share.Shard}
			switch {
			case e.Answer != nil:
				news.Pending, news.Readings = append(e.Answer.Pending, api.BandsOf(e.Answer.Gaps)...), e.Answer.Readings
				news.leftOut = LeftToRounds(e.Answer)
			case e.Change != nil:
				news.Pending, news.Readings = append(e.Change.Pending, api.BandsOf(e.Change.Gaps)...), e.Change.Readings
				news.late.Entries = *cmp.Or(e.Change.Late, new(api.Entries))
				news.late.Gaps = nil // the rounds have listed those
			default:
				last, news.late.Missed = e.Label.ID, e.Label.Missed
				news.untold = e.Label.Missed != nil && e.Label.Missed.From <= origin
				if id, err := resume.Parse(last); err == nil && !e.Label.Resuming {
					news.position = &id.Position
				}
			}
			select {
			case relayed <- news:
			case <-ctx.Done():
			}
		}
		select {
		case <-time.After(relayPause):
		case <-ctx.Done():
		}
	}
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
