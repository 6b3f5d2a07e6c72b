package client

import (
	"cmp"
	"math"
	"strings"
	"time"
)

// A server that is paused or cut off answers nobody, while one that is busy, or waits for a
// storage node, goes on answering others. So a query may leave a server well before its
// patience ends, if no other query has been answered there meanwhile. It does so only once, and
// only if the client knows how quick an answer can be: a distant server is not a stalled one.

// usualOver is about how many answers make up the usual time, so that the first slow ones hardly move it.
const usualOver = 128

// stallAfter returns how long a request's first server may answer nobody.
func (c *Client) stallAfter(r request, patience time.Duration) time.Duration {
	quickest, known := c.quickest.Load(r.kind())
	if !known || patience != c.patience {
		return math.MaxInt64
	}
	return quickest.(time.Duration) + patience*2/5 + c.RoundTrip()*3/2
}

// patientFor adds the wait for a backhaul, unless answers usually begin in half the time even so. A server whose own site
// has turned poor still answers some queries, so it never counts as stalled, and the others must leave it within a second.
func (c *Client) patientFor(patience time.Duration) time.Duration {
	longest, usual := patience+c.RoundTrip()*3/2, time.Duration(c.usualAnswer.Load())
	if usual == 0 || patience != c.patience {
		return longest
	}
	return min(longest, max(patience, 2*usual))
}

// noteAnswer takes the time until a server began to answer a query.
func (c *Client) noteAnswer(s *server, r request, took time.Duration) {
	s.answers.Add(1)
	usual := cmp.Or(c.usualAnswer.Load(), int64(took))
	c.usualAnswer.Store(usual + (int64(took)-usual)/usualOver)
	if quickest, known := c.quickest.Load(r.kind()); !known || took < quickest.(time.Duration) {
		c.quickest.Store(r.kind(), took)
	}
}

// kind is the request's path without its parameters.
func (r request) kind() string {
	path, _, _ := strings.Cut(r.path, "?")
	return path
}
