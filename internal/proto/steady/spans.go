package steady

import "time"

// The waits between storage and control come from one ladder, on which each outlasts the one before.
// None suits a particular link: what depends on a link's round trip or rate is measured.
const (
	// Moment is how long one thing waits for others to share its packet, and the least pause before a retry.
	Moment = 200 * time.Millisecond
	// Lapse is three heartbeats. A peer that is silent for so long is taken to be out of reach.
	Lapse = 3 * time.Second
	// Patience lets one portion of a log cross a link of 256 kbit/s. A peer that brings nothing for
	// so long holds up no other. It is also how much of a ration can be saved up.
	Patience = 4 * time.Second
	// Stall is how long a link or a disk may get nothing done before it counts as broken.
	Stall = 2 * Patience
	// Timeout outlasts any queue, so a reply that has not come by then is lost. It is also the longest
	// that a link stays idle, which keeps its place in a carrier's NAT open.
	Timeout = 20 * time.Second
	// Seldom spaces out what is costly, and needed only after a fault.
	Seldom = time.Minute
)
