package httpapi

import (
	"cmp"
	"context"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/query"
)

// relayPause passes before a stream at another shard is begun again.
const relayPause = 500 * time.Millisecond

// relayedNews is what another shard's stream has brought.
type relayedNews struct {
	api.Entries
	late query.Late
	// resumed has its subregions, if it has just begun again.
	resumed []int
}

// followOtherShards returns the news of the subregions that this process does
// not own. It is only news: each round asks those shards for itself.
func (f *feed) followOtherShards(ctx context.Context) <-chan relayedNews {
	s, relayed := f.feeds.server, make(chan relayedNews)
	for _, share := range query.Split(s.Plan, f.resolved.Subregions) {
		if share.Shard == s.shard {
			continue
		}
		q := api.StreamQuery{Query: f.query.Query}
		q.Subregions = share.Subregions
		go s.peers.relay(ctx, share.Shard, shardStreamPath+"?"+q.Values().Encode()+"&"+onBehalfOf(f.creator.client), relayed)
	}
	return relayed
}

// relay passes on a shard's new readings and pending entries until ctx ends.
// After any trouble it takes the current client, since keys and addresses change.
func (p *peers) relay(ctx context.Context, shard int, path string, relayed chan<- relayedNews) {
	for ctx.Err() == nil {
		for e, err := range p.clients().byShard[shard].client.EventsAt(ctx, path) {
			if err != nil {
				break
			}
			var news relayedNews
			switch {
			case e.Answer != nil:
				for _, part := range e.Answer.Subregions {
					news.resumed = append(news.resumed, part.Subregion)
				}
			case e.Change != nil:
				news.Pending, news.Readings = append(e.Change.Pending, api.BandsOf(e.Change.Gaps)...), e.Change.Readings
				news.late.Entries = *cmp.Or(e.Change.Late, new(api.Entries))
			case e.Label != nil && e.Label.Missed != nil:
				news.late.Missed = e.Label.Missed
			default:
				continue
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
