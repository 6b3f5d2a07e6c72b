package client

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"
)

// A starved server still sends keep-alives, but no label in time. So does one in a crowd, and streams that change
// places then only add their first answers to it. So a stream leaves early only for a server that has room, and not
// again within longestQuiet. See journal/leaving-a-poor-server.md.

// overdue moves a stream whose next label is overdue.
type overdue struct {
	client *Client
	timer  *time.Timer
	// from is when the stream may first leave, and labels counts those that its caller has taken.
	from   time.Time
	labels atomic.Int64
	// extra is how much later than usual a label may be.
	extra time.Duration
	// reading is set while the stream waits for the server, and not for its caller.
	reading atomic.Bool
}

func (f *follower) watchOverdue(ctx context.Context, s *server, leave func()) *overdue {
	o := &overdue{client: f.client, from: f.leftUnlabelled.Add(longestQuiet)}
	if s.shard == noShard { // it waits for a shard that has just hung, as every other gateway would
		o.extra = streamQuiet
	}
	o.timer = time.AfterFunc(math.MaxInt64, func() {
		for labels := o.labels.Load(); ctx.Err() == nil && o.labels.Load() == labels; {
			others := slices.DeleteFunc(f.client.forReading(f.subregions), func(other *server) bool { return other == s || other.shard != s.shard })
			if len(others) == 0 {
				return
			}
			if o.reading.Load() && since(&others[0].roomAt) < recheckEvery/2 {
				leave()
				return
			}
			f.client.check(others[0])
			select {
			case <-ctx.Done():
			case <-time.After(hedgePoll):
			}
		}
	})
	return o
}

// labelled allows the next label a round trip more, since it may have to wait for a storage node that has just died.
// It also waits for as long as a move would cost.
func (o *overdue) labelled(moveCosts time.Duration) {
	o.labels.Add(1)
	o.timer.Reset(max(streamQuiet+o.extra+moveCosts+o.client.RoundTrip(), time.Until(o.from)))
}
