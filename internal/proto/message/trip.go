package message

import "time"

// Trip is a link's round trip at its quickest. The control center measures it,
// and tells the storage node, so both ends treat the link alike.
type Trip time.Duration

// LongestTrip is the most that a link is allowed for. It bounds the time that
// a captured node can gain by being slow on purpose.
const LongestTrip = Trip(time.Second)

// LargestUnasked is the largest batch that is sent over a backhaul without a
// Fetch. Storage nodes keep theirs smaller, and a larger record goes in portions.
const LargestUnasked = 2 << 10

// Far reports whether the link is a backhaul: one that may be narrow, and on
// which a query cannot wait to learn that a packet was lost.
func (t Trip) Far() bool { return time.Duration(t) >= 20*time.Millisecond }

// Spacing returns the time from a datagram to its repeat. Three of them then
// take half a round trip, and go far enough apart to be lost independently.
func (t Trip) Spacing() time.Duration {
	return min(max(time.Duration(t)/4, 20*time.Millisecond), 100*time.Millisecond)
}

// Slack returns how much later than this a reply may come, by jitter or behind
// a packet or two, without showing that the link is overfull.
func (t Trip) Slack() time.Duration { return max(time.Duration(t)/2, 120*time.Millisecond) }

// Resend returns how long a lost packet holds up a stream: TCP waits a round trip and 200 ms at least.
func (t Trip) Resend() time.Duration { return time.Duration(t) + 200*time.Millisecond }
