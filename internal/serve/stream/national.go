package stream

import (
	"time"

	"example.com/levee/api"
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
//     Nor do other requests take the memory of its rounds, or of its first answer.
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
func (f *feed) dueAt(q *query.Query, allowed time.Duration) roster.Time {
	if !f.national {
		return 0
	}
	return q.To.Add(allowed)
}

// usualOverrun is how long after a round was due its label may leave, and still be believed by a reader that takes as long again.
const usualOverrun = 100 * time.Millisecond

// timeForShards returns how long a round may wait for them. While one is late in every round, every label leaves that late, and
// then some more. So a feed that needs long to make a label waits less. It always leaves a shard two deadlines, which
// is time to wait out a dead storage node at each replica in turn.
func (f *feed) timeForShards() time.Duration {
	s := f.feeds
	sooner := min(max(0, f.overrun-usualOverrun), max(0, s.Patience()-2*s.Plan.Deadline))
	return s.Patience() + peer.StorageTrips*s.Distance() - sooner
}

// noteOverrun follows the end of a round. The feed goes by the longest of the last few.
func (f *feed) noteOverrun(asked api.Time, allowed time.Duration) {
	f.overrun = max(f.overrun-f.overrun/8, min(f.feeds.Now().Sub(query.Instant(asked))-allowed, time.Second))
}

// takeRoom reports whether the reader's first answer is not to be charged to it. An outage's gaps take tens of
// megabytes, for which one long query can leave no room. So a vital feed has its own, for one reader at a time.
func (r *Reader) takeRoom() bool {
	r.hasRoom = r.feed.vital.Load() && r.feed.roomTaken.CompareAndSwap(false, true)
	return r.hasRoom
}

// leaveRoom may be repeated.
func (r *Reader) leaveRoom() {
	if r.hasRoom {
		r.hasRoom = false
		r.feed.roomTaken.Store(false)
	}
}

// IsVital reports whether the reader's feed is one of the few that nothing may hold back.
func (r *Reader) IsVital() bool { return r.feed.isEssential() }
