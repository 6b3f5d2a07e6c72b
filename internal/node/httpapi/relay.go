package httpapi

import (
	"context"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/query"
)

// relayPause passes before a stream at another shard is begun again.
const relayPause = 500 * time.Millisecond

// followOtherShards returns the news of the subregions that this process does
// not own. It is only news: each round asks those shards for itself.
func (f *feed) followOtherShards(ctx context.Context) <-chan api.Entries {
	s, relayed := f.feeds.server, make(chan api.Entries)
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
func (p *peers) relay(ctx context.Context, shard int, path string, relayed chan<- api.Entries) {
	for ctx.Err() == nil {
		for e, err := range p.clients().byShard[shard].client.EventsAt(ctx, path) {
			if err != nil {
				break
			}
			if e.Change == nil {
				continue
			}
			select {
			case relayed <- api.Entries{Pending: e.Change.Pending, Readings: e.Change.Readings}:
			case <-ctx.Done():
			}
		}
		select {
		case <-time.After(relayPause):
		case <-ctx.Done():
		}
	}
}
