package client

import (
	"cmp"
	"net/http"
	"strconv"
	"time"

	"example.com/levee/api"
)

// longestRoundTrip bounds the patience that a server can ask for.
const longestRoundTrip = 2 * time.Second

// RoundTrip returns the time that the control center last said it needs to hear
// from its furthest storage node. It is 0 on a LAN, and before the first answer.
func (c *Client) RoundTrip() time.Duration { return time.Duration(c.roundTrip.Load()) }

func (c *Client) noteRoundTrip(h http.Header) {
	if h.Get(api.LabelHeader) == "" && h.Get(api.RoundTripHeader) == "" {
		return // not an answer
	}
	c.roundTrip.Store(int64(roundTripIn(h)))
}

func roundTripIn(h http.Header) time.Duration {
	milliseconds, _ := strconv.ParseUint(cmp.Or(h.Get(api.RoundTripHeader), "0"), 10, 16)
	return min(time.Duration(milliseconds)*time.Millisecond, longestRoundTrip)
}
