package httpapi

import (
	"strconv"
	"time"

	"example.com/levee/api"
)

// roundTrip returns the longest to a storage node, of this shard or of any that has said.
func (s *Server) roundTrip() time.Duration {
	longest := s.Node.RoundTrip()
	for _, other := range s.clients().byShard {
		if other != nil {
			longest = max(longest, other.client.RoundTrip())
		}
	}
	return longest
}

// markRoundTrip tells the client how long to wait for an answer. Another shard
// is told of this one's nodes alone, or a long round trip would pass to and fro for ever.
func markRoundTrip(c *call, trip time.Duration) {
	const worthTelling = 20 * time.Millisecond
	if trip >= worthTelling {
		c.header().Set(api.RoundTripHeader, strconv.FormatInt(trip.Milliseconds(), 10))
	}
}
