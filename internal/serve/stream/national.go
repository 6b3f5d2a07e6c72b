package stream

import (
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/admit"
	"example.com/levee/internal/serve/peer"
)

// A national feed is how the center sees a flood, and it is about many shards, of which a surge overloads some. So:
//
//   - Its rounds are due in time for a label, whatever the shards do. One that is late or refuses is unavailable in that label alone.
//   - That shard's readings still come, by the relay, which leaves a replica only for a better one.
//   - If it is on duty it is vital: no shard sheds its relay or its rounds. A shard then sheds all its queries first.
//
// See journal/national-streams.md.

// mostVital bounds a server's vital feeds, since nothing else bounds what they cost the shards. Later ones are only on duty.
const mostVital = 8

// makeVitalIfDue does so for a national feed on duty, if there is room. The caller holds the lock of the feeds.
func (f *feed) makeVitalIfDue() {
	if fs := f.feeds; f.national && f.name.duty && f.err == nil && !f.vital.Load() && fs.vital < mostVital {
		fs.vital++
		f.vital.Store(true)
	}
}

// forgetVital makes room for another, if a feed that ends was vital. The caller holds the lock.
func (fs *Feeds) forgetVital(f *feed) {
	if f.vital.Swap(false) {
		fs.vital--
	}
}

// isEssential reports whether the feed is vital, or is a shard's end of a relay of one that is.
func (f *feed) isEssential() bool { return f.vital.Load() || f.name.essential }

// client returns whose work the feed's is.
func (f *feed) client() admit.Client {
	who := f.creator
	who.Essential = f.isEssential()
	return who
}

// dueAt returns when a round's answer is wanted, or 0 if it waits for its shards as any query does.
func (f *feed) dueAt(q *query.Query) roster.Time {
	if !f.national {
		return 0
	}
	return q.To.Add(f.feeds.Patience() + peer.StorageTrips*f.feeds.Distance())
}

// IsVital reports whether the reader's feed is one of the few that nothing may hold back.
func (r *Reader) IsVital() bool { return r.feed.isEssential() }
