package client

import (
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"example.com/levee/api"
)

const (
	// Queries are shared out for shareFor after a replica has said that it is busy.
	shareFor = time.Minute
	// A leader is left out for spareFor after it has asked for that.
	spareFor = time.Second
	// A replica that is starved is left out for starvedFor.
	starvedFor = 10 * time.Second
)

// load is what a client knows of how busy a server is.
type load struct {
	// open counts the client's own requests there.
	open atomic.Int64
	// sparedUntil is in Unix nanoseconds.
	sparedUntil atomic.Int64
}

func (c *Client) noteLoad(s *server, h http.Header) {
	switch h.Get(api.LoadHeader) {
	case api.LoadStarved:
		s.sparedUntil.Store(time.Now().Add(starvedFor).UnixNano())
		c.sharesUntil.Store(time.Now().Add(shareFor).UnixNano())
	case api.LoadLeading:
		s.sparedUntil.Store(time.Now().Add(spareFor).UnixNano())
		fallthrough
	case api.LoadBusy:
		c.sharesUntil.Store(time.Now().Add(shareFor).UnixNano())
	}
}

// balanced is forReading for a query. While the replicas are busy, it begins with the one that has the fewest of this
// client's requests. Ties go the same way each time, so a client that asks one thing at a time keeps to one replica.
func (c *Client) balanced(subregions []int) []*server {
	servers, now := c.forReading(subregions), time.Now().UnixNano()
	if now >= c.sharesUntil.Load() {
		return servers
	}
	best, replicas := -1, c.fleet.Load().replicas
	for n := range replicas {
		i := (c.favourite + n) % replicas % len(servers)
		c.checkIfStillStarved(servers[i], now)
		if s := servers[i]; s.shard == servers[0].shard && s.recheckAt.Load() == 0 && now >= s.sparedUntil.Load() &&
			(best < 0 || s.open.Load() < servers[best].open.Load()) {
			best = i
		}
	}
	if best > 0 {
		first := servers[best]
		servers = slices.Insert(slices.Delete(servers, best, best+1), 0, first)
	}
	return servers
}

// checkIfStillStarved asks a server that is left out for that reason before the time is up, so that no query has to find out.
func (c *Client) checkIfStillStarved(s *server, now int64) {
	if left := time.Duration(s.sparedUntil.Load() - now); spareFor < left && left < starvedFor*3/4 {
		c.check(s)
	}
}
